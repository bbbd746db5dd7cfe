package io.weir.runtime.combine;

import static java.util.Objects.requireNonNull;

import io.weir.api.NoKey;
import io.weir.api.graph.MergeException;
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
      Object merged = mergeEntry(stored, accumulator);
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
    if (accumulatorSizeEstimator.applyAsLong(requireNonNull(stored)) > maxBytes) {
      evictEntries();
    }
  }

  @Override
  void evictEntries() {
    if (stored != null) {
      writeEntry(NoKey.INSTANCE, stored, firstTimestamp, firstTimestamp, origin, offset);
      stored = null;
    }
  }

  /** Each copy of this class has its own call of the merge function. */
  private Object mergeEntry(Object left, Object right) {
    try {
      return requireNonNull(mergeAccumulators.apply(left, right), "accumulator is null");
    } catch (RuntimeException | AssertionError failure) {
      throw new MergeException(failure);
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
