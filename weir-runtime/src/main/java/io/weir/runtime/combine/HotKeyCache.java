package io.weir.runtime.combine;

import static java.util.Objects.requireNonNull;

import io.weir.api.Aggregation;
import io.weir.codec.Codecs;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.window.PaneAssigner;
import io.weir.runtime.record.CurrentRecord;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges the accumulators of recent keys as objects, in a direct-mapped cache, so that a hit
 * encodes nothing. It turns itself off for a while if hits are rare or entries are large.
 */
public abstract class HotKeyCache {
  private static final ClassCopies COPIES =
      new ClassCopies(MethodHandles.lookup(), InlinedKeyCache.class);

  private static final int SLOT_COUNT = 2048;
  private static final int SAMPLE_RECORD_COUNT = 8192;
  private static final int MAX_MISS_COUNT = SAMPLE_RECORD_COUNT * 3 / 4;
  private static final int BYPASSED_RECORD_COUNT = 128 * SAMPLE_RECORD_COUNT;

  /** Applies to one entry of each sample. */
  private static final int MAX_ENTRY_BYTES = 512;

  /** Receives an entry that leaves the cache, with the range of its records' timestamps. */
  public interface Output {
    void writeEntry(Object key, Object accumulator, long firstTimestamp, long lastTimestamp);
  }

  /** What a cache aggregates, and where its entries go. */
  public record Setup(
      Class<Object> keyType,
      Function<Object, Object> keyFunction,
      Aggregation<Object, Object> aggregation,
      CurrentRecord record,
      long paneMillis,
      Output output) {}

  // The fields of a slot in the array of numbers.
  private static final int HASH = 0;
  private static final int PANE = 1;
  private static final int FIRST_TIMESTAMP = 2;
  private static final int LAST_TIMESTAMP = 3;
  private static final int FIELD_COUNT = 4;

  private final Class<Object> keyType;
  private final Class<Object> accumulatorType;
  private final PaneAssigner assigner;
  private final Output output;

  // Parallel arrays, since an object for each slot would add a dependent cache miss to a lookup.
  private final long[] numbers = new long[SLOT_COUNT * FIELD_COUNT];
  final @Nullable Object[] keys = new Object[SLOT_COUNT];
  final @Nullable Object[] accumulators = new Object[SLOT_COUNT];

  /** The indexes of the slots that have an entry. */
  private final short[] usedIndexes = new short[SLOT_COUNT];

  private int usedCount;
  private boolean enabled = true;

  /** The records until the sample or the bypass ends. */
  private long remainingCount = 1;

  private int missCount;

  HotKeyCache(Setup setup) {
    this.keyType = setup.keyType();
    this.accumulatorType = setup.aggregation().type();
    this.assigner = new PaneAssigner(setup.paneMillis());
    this.output = setup.output();
  }

  public static HotKeyCache createCache(Setup setup) {
    return (HotKeyCache)
        COPIES.createInstance(
            List.of(setup.keyFunction().getClass(), setup.aggregation().type()), setup);
  }

  /** Returns true if objects of these types can be held and compared in place of their bytes. */
  public static boolean supportsTypes(Class<?> keyType, Class<?> accumulatorType) {
    return Codecs.hasValueEquality(keyType) && Codecs.isImmutable(accumulatorType);
  }

  /** Counts a record. Returns true if it is for {@link #addRecord}, and false if it bypasses. */
  public final boolean admitRecord() {
    remainingCount--;
    return enabled;
  }

  /** Adds the current record to its key's accumulator. */
  public abstract void addRecord(Object value);

  /** Writes all entries. Returns true if the cache can hold entries again before the next call. */
  public final boolean flushEntries() {
    for (int position = 0; position < usedCount; position++) {
      evictEntry(usedIndexes[position]);
    }
    usedCount = 0;
    if (!enabled && remainingCount <= 0) {
      enabled = true;
      remainingCount = 1;
    }
    return enabled;
  }

  static int selectSlot(int hash) {
    return (hash ^ hash >>> 16) & (SLOT_COUNT - 1);
  }

  /** Returns false if the slot's entry is of another pane or certainly of another key. */
  final boolean mayMatch(int index, int hash, long timestamp) {
    return numbers[index * FIELD_COUNT + HASH] == hash
        && numbers[index * FIELD_COUNT + PANE] == assigner.findPane(timestamp);
  }

  final void addTimestamp(int index, long timestamp) {
    int base = index * FIELD_COUNT;
    numbers[base + FIRST_TIMESTAMP] = Math.min(numbers[base + FIRST_TIMESTAMP], timestamp);
    numbers[base + LAST_TIMESTAMP] = Math.max(numbers[base + LAST_TIMESTAMP], timestamp);
  }

  final boolean isSampleComplete() {
    return remainingCount == 0;
  }

  final void replaceEntry(int index, int hash, Object key, Object accumulator, long timestamp) {
    if (keys[index] == null) {
      usedIndexes[usedCount++] = (short) index;
    } else {
      evictEntry(index);
    }
    missCount++;
    keys[index] = key;
    accumulators[index] = accumulator;
    int base = index * FIELD_COUNT;
    numbers[base + HASH] = hash;
    numbers[base + PANE] = assigner.findPane(timestamp);
    numbers[base + FIRST_TIMESTAMP] = timestamp;
    numbers[base + LAST_TIMESTAMP] = timestamp;
  }

  private void evictEntry(int index) {
    output.writeEntry(
        requireNonNull(keys[index]),
        requireNonNull(accumulators[index]),
        numbers[index * FIELD_COUNT + FIRST_TIMESTAMP],
        numbers[index * FIELD_COUNT + LAST_TIMESTAMP]);
    keys[index] = null;
    accumulators[index] = null;
  }

  final void finishSample(Object key, Object accumulator) {
    int entryBytes =
        Codecs.forType(keyType).toBytes(key).length
            + Codecs.forType(accumulatorType).toBytes(accumulator).length;
    enabled = missCount <= MAX_MISS_COUNT && entryBytes <= MAX_ENTRY_BYTES;
    remainingCount = enabled ? SAMPLE_RECORD_COUNT : BYPASSED_RECORD_COUNT;
    missCount = 0;
  }
}
