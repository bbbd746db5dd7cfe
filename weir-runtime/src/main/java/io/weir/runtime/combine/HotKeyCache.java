package io.weir.runtime.combine;

import io.weir.api.Aggregation;
import io.weir.api.NoKey;
import io.weir.api.Windows;
import io.weir.api.function.RecordContext;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.codec.HeapSizes;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.operator.window.PaneAssigner;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Merges the accumulators of recent keys as objects, so that a hit encodes nothing. It turns itself
 * off for a while if hits are rare or entries are large, and is emptied whenever its objects exceed
 * {@link Setup#maxBytes}. Its subclasses are templates for {@link ClassCopies}, and have every call
 * of user code for a record.
 *
 * <p>An entry of one record keeps that record's position for a failure report. A merged entry has
 * none, since any of its records can be the cause.
 */
public abstract class HotKeyCache implements Consumer<Object> {
  private static final ClassCopies DIRECT_MAPPED_CACHES =
      new ClassCopies(MethodHandles.lookup(), DirectMappedKeyCache.class);
  private static final ClassCopies SINGLE_KEY_CACHES =
      new ClassCopies(MethodHandles.lookup(), SingleKeyCache.class);

  private static final int SAMPLE_RECORD_COUNT = 8192;
  private static final int MAX_MISS_COUNT = SAMPLE_RECORD_COUNT * 3 / 4;
  private static final int BYPASSED_RECORD_COUNT = 128 * SAMPLE_RECORD_COUNT;

  /** Applies to one entry of each sample. */
  private static final int MAX_ENTRY_BYTES = 512;

  /** Receives an entry that leaves the cache, with the range of its records' timestamps. */
  public interface Output {
    /** For aligned windows, the timestamps may be any of the records' pane. */
    void writeEntry(Object key, Object accumulator, long firstTimestamp, long lastTimestamp);
  }

  /**
   * What a cache aggregates, and where its entries go.
   *
   * @param maxBytes the heap of all keys and accumulators
   * @param bypass takes the records while the cache is off
   */
  public record Setup(
      String operatorName,
      Class<Object> keyType,
      Function<Object, Object> keyFunction,
      Aggregation<Object, Object> aggregation,
      Windows windows,
      PaneAssigner assigner,
      long maxBytes,
      CurrentRecord record,
      Output output,
      Consumer<Object> bypass) {}

  final BiFunction<Object, RecordContext, Object> createAccumulator;
  final BinaryOperator<Object> mergeAccumulators;
  final CurrentRecord record;
  final PaneAssigner assigner;
  final ToLongFunction<Object> keySizeEstimator;
  final ToLongFunction<Object> accumulatorSizeEstimator;
  final long maxBytes;
  private final Output output;
  private final Consumer<Object> bypass;
  private final Setup setup;
  private final Codec<Object> keyCodec;
  private final ByteWriter keyBytes = new ByteWriter();
  private boolean enabled = true;

  /** The records that have not bypassed the cache. */
  private long recordCount;

  private long sampleEndCount = 1;
  private long remainingBypassCount;
  int missCount;

  HotKeyCache(Setup setup) {
    this.setup = setup;
    createAccumulator = setup.aggregation().createAccumulator();
    mergeAccumulators = setup.aggregation().mergeAccumulators();
    record = setup.record();
    assigner = setup.assigner();
    keySizeEstimator = HeapSizes.getEstimator(setup.keyType());
    accumulatorSizeEstimator = HeapSizes.getEstimator(setup.aggregation().type());
    maxBytes = setup.maxBytes();
    output = setup.output();
    bypass = setup.bypass();
    keyCodec = Codecs.forType(setup.keyType());
  }

  public static HotKeyCache createCache(Setup setup) {
    boolean singleKey =
        NoKey.class.equals(setup.keyType()) && setup.windows() instanceof Windows.Aligned;
    Aggregation<Object, Object> aggregation = setup.aggregation();
    List<Class<?>> calledClasses =
        List.of(
            setup.keyFunction().getClass(),
            aggregation.type(),
            aggregation.createAccumulator().getClass(),
            aggregation.mergeAccumulators().getClass());
    return (HotKeyCache)
        (singleKey ? SINGLE_KEY_CACHES : DIRECT_MAPPED_CACHES).createInstance(calledClasses, setup);
  }

  /** Returns true if objects of these types can be held and compared in place of their bytes. */
  public static boolean supportsTypes(Class<?> keyType, Class<?> accumulatorType) {
    return Codecs.hasValueEquality(keyType) && Codecs.isImmutable(accumulatorType);
  }

  @Override
  public final void accept(Object value) {
    if (!enabled) {
      remainingBypassCount--;
      bypass.accept(value);
      return;
    }
    recordCount++;
    try {
      addRecord(value);
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(setup.operatorName(), failure);
    }
  }

  public final long getRecordCount() {
    return recordCount;
  }

  /** Writes all entries. Returns true if the cache can hold entries again before the next call. */
  public final boolean flushEntries() {
    evictEntries();
    if (!enabled && remainingBypassCount <= 0) {
      enabled = true;
      sampleEndCount = recordCount + 1;
    }
    return enabled;
  }

  /** Adds the current record to its key's accumulator. */
  abstract void addRecord(Object value);

  abstract void evictEntries();

  /** Passes an entry to the output, with {@code origin} and {@code offset} as its position. */
  final void writeEntry(
      Object key,
      Object accumulator,
      long firstTimestamp,
      long lastTimestamp,
      int origin,
      long offset) {
    int currentOrigin = record.origin;
    long currentOffset = record.offset;
    record.origin = origin;
    record.offset = offset;
    output.writeEntry(key, accumulator, firstTimestamp, lastTimestamp);
    record.origin = currentOrigin;
    record.offset = currentOffset;
  }

  /** Checks the current record's key, before an entry with that key loses its position. */
  final void checkKey(Object key) {
    // A character takes at most two bytes, after a short header.
    if (!(key instanceof String text && text.length() <= Records.MAX_KEY_BYTES / 4)) {
      keyBytes.setPosition(0);
      keyCodec.writeValue(key, keyBytes);
      Records.checkKeyLength(keyBytes.getPosition());
    }
  }

  final boolean isSampleComplete() {
    return recordCount == sampleEndCount;
  }

  final void finishSample(Object key, Object accumulator) {
    int entryBytes =
        keyCodec.toBytes(key).length
            + Codecs.forType(setup.aggregation().type()).toBytes(accumulator).length;
    enabled = missCount <= MAX_MISS_COUNT && entryBytes <= MAX_ENTRY_BYTES;
    sampleEndCount += SAMPLE_RECORD_COUNT;
    remainingBypassCount = BYPASSED_RECORD_COUNT;
    missCount = 0;
  }
}
