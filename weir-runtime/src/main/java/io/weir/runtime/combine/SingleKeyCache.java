package io.weir.runtime.combine;

import static java.util.Objects.requireNonNull;

import io.weir.api.NoKey;
import org.jspecify.annotations.Nullable;

/** A {@link HotKeyCache} for aligned windows without a key. It holds one pane's accumulator. */
final class SingleKeyCache extends HotKeyCache {
  private @Nullable Object stored;
  private long firstTimestamp;
  private long paneStart;
  private long paneEnd;

  SingleKeyCache(Setup setup) {
    super(setup);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  void addRecord(Object value) {
    Object accumulator = createAccumulator.apply(value, record);
    long timestamp = record.timestamp;
    if (stored != null && timestamp >= paneStart && timestamp < paneEnd) {
      Object merged =
          requireNonNull(mergeAccumulators.apply(stored, accumulator), "accumulator is null");
      if (merged != stored) {
        stored = merged;
      }
    } else {
      replaceEntry(accumulator, timestamp);
    }
    if (isSampleComplete()) {
      finishSample(NoKey.INSTANCE, accumulator);
    }
  }

  @Override
  void evictEntries() {
    if (stored != null) {
      output.writeEntry(NoKey.INSTANCE, stored, firstTimestamp, firstTimestamp);
      stored = null;
    }
  }

  private void replaceEntry(Object accumulator, long timestamp) {
    evictEntries();
    missCount++;
    stored = requireNonNull(accumulator, "accumulator is null");
    firstTimestamp = timestamp;
    paneStart = assigner.findPane(timestamp);
    paneEnd = assigner.findPaneEnd(paneStart);
  }
}
