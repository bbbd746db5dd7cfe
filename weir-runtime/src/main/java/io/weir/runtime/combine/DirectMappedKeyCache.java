package io.weir.runtime.combine;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.MergeException;
import io.weir.runtime.record.Origins;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link HotKeyCache} in which a key's hash code selects its only slot. */
final class DirectMappedKeyCache extends HotKeyCache {
  private static final int SLOT_COUNT = 2048;

  // The fields of a slot in the array of numbers.
  private static final int HASH = 0;
  private static final int PANE = 1;
  private static final int FIRST_TIMESTAMP = 2;
  private static final int LAST_TIMESTAMP = 3;
  private static final int FIELD_COUNT = 4;

  private final Function<Object, Object> keyFunction;

  // Parallel arrays, since an object for each slot would add a dependent cache miss to a lookup.
  private final long[] numbers = new long[SLOT_COUNT * FIELD_COUNT];
  private final @Nullable Object[] keys = new Object[SLOT_COUNT];
  private final @Nullable Object[] accumulators = new Object[SLOT_COUNT];

  // The position of an entry's only record.
  private final int[] origins = new int[SLOT_COUNT];
  private final long[] offsets = new long[SLOT_COUNT];

  /** The indexes of the slots that have an entry. */
  private final short[] usedIndexes = new short[SLOT_COUNT];

  private int usedCount;

  /** The heap of the keys and accumulators. */
  private long heldBytes;

  DirectMappedKeyCache(Setup setup) {
    super(setup);
    keyFunction = setup.keyFunction();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  void addRecord(Object value) {
    Object key = requireNonNull(keyFunction.apply(value), "key is null");
    Object accumulator = createAccumulator.apply(value, record);
    if (isSampleComplete()) {
      finishSample(key, accumulator);
    }
    long timestamp = record.timestamp;
    int hash = key.hashCode();
    int index = (hash ^ hash >>> 16) & (SLOT_COUNT - 1);
    int base = index * FIELD_COUNT;
    if (numbers[base + HASH] == hash
        && numbers[base + PANE] == assigner.findPane(timestamp)
        && key.equals(keys[index])) {
      if (origins[index] != Origins.NONE) {
        checkKey(key);
        origins[index] = Origins.NONE;
      }
      Object stored = requireNonNull(accumulators[index]);
      Object merged = mergeEntry(stored, accumulator);
      // A minimum or maximum rarely changes, which spares the collector's write barrier.
      if (merged != stored) {
        accumulators[index] = merged;
        heldBytes +=
            accumulatorSizeEstimator.applyAsLong(merged)
                - accumulatorSizeEstimator.applyAsLong(stored);
      }
      numbers[base + FIRST_TIMESTAMP] = Math.min(numbers[base + FIRST_TIMESTAMP], timestamp);
      numbers[base + LAST_TIMESTAMP] = Math.max(numbers[base + LAST_TIMESTAMP], timestamp);
    } else {
      replaceEntry(index, hash, key, accumulator, timestamp);
    }
    if (heldBytes > maxBytes) {
      evictEntries();
    }
  }

  @Override
  void evictEntries() {
    for (int position = 0; position < usedCount; position++) {
      evictEntry(usedIndexes[position]);
    }
    usedCount = 0;
  }

  /** Each copy of this class has its own call of the merge function. */
  private Object mergeEntry(Object left, Object right) {
    try {
      return requireNonNull(mergeAccumulators.apply(left, right), "accumulator is null");
    } catch (RuntimeException | AssertionError failure) {
      throw new MergeException(failure);
    }
  }

  private void replaceEntry(int index, int hash, Object key, Object accumulator, long timestamp) {
    if (keys[index] == null) {
      usedIndexes[usedCount++] = (short) index;
    } else {
      evictEntry(index);
    }
    missCount++;
    heldBytes += estimateEntryBytes(key, accumulator);
    keys[index] = key;
    accumulators[index] = accumulator;
    origins[index] = record.origin;
    offsets[index] = record.offset;
    int base = index * FIELD_COUNT;
    numbers[base + HASH] = hash;
    numbers[base + PANE] = assigner.findPane(timestamp);
    numbers[base + FIRST_TIMESTAMP] = timestamp;
    numbers[base + LAST_TIMESTAMP] = timestamp;
  }

  private long estimateEntryBytes(Object key, Object accumulator) {
    return keySizeEstimator.applyAsLong(key) + accumulatorSizeEstimator.applyAsLong(accumulator);
  }

  private void evictEntry(int index) {
    Object key = requireNonNull(keys[index]);
    Object accumulator = requireNonNull(accumulators[index]);
    heldBytes -= estimateEntryBytes(key, accumulator);
    writeEntry(
        key,
        accumulator,
        numbers[index * FIELD_COUNT + FIRST_TIMESTAMP],
        numbers[index * FIELD_COUNT + LAST_TIMESTAMP],
        origins[index],
        offsets[index]);
    keys[index] = null;
    accumulators[index] = null;
  }
}
