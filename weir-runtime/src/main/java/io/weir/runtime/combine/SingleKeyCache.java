package io.weir.runtime.combine;

import static java.util.Objects.requireNonNull;

import io.weir.api.NoKey;
import io.weir.runtime.record.Origins;
import org.jspecify.annotations.Nullable;

/** A {@link HotKeyCache} for aligned windows without a key. It holds one pane's accumulator. */
final class SingleKeyCache extends HotKeyCache {
  private @Nullable Object stored;
  private long firstTimestamp;
  private int origin;
  private long offset;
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
      origin = Origins.NONE;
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
      writeEntry(NoKey.INSTANCE, stored, firstTimestamp, firstTimestamp, origin, offset);
      stored = null;
    }
  }

  private void replaceEntry(Object accumulator, long timestamp) {
    evictEntries();
    missCount++;
    stored = requireNonNull(accumulator, "accumulator is null");
    firstTimestamp = timestamp;
    origin = record.origin;
    offset = record.offset;
    paneStart = assigner.findPane(timestamp);
    paneEnd = assigner.findPaneEnd(paneStart);
  }
}
