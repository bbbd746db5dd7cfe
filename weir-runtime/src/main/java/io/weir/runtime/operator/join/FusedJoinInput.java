package io.weir.runtime.operator.join;

import static java.util.Objects.requireNonNull;

import io.weir.api.function.TemporalJoinFunction;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.record.CurrentRecord;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records that a broadcast join takes by direct call, so that the cache misses of
 * their lookups overlap. It is a template for {@link ClassCopies}.
 */
final class FusedJoinInput extends Emitter implements Consumer<Object>, Runnable {
  private final TemporalJoinOperator join;
  private final CurrentRecord current;
  private final RecordEncoder encoder;
  private final Function<Object, Object> keyFunction;
  private final TemporalJoinFunction<Object, Object, Object> function;
  private final Consumer<Object> next;
  private final ToLongFunction<Object> keySizeEstimator;
  private final ToLongFunction<Object> valueSizeEstimator;
  private final KeyBatch keys;
  private final CurrentRecord[] records = new CurrentRecord[KeyBatch.MAX_SIZE];
  private final Object[] values = new Object[KeyBatch.MAX_SIZE];
  private final long[] times = new long[KeyBatch.MAX_SIZE];
  private final @Nullable Object[] versions = new Object[KeyBatch.MAX_SIZE];
  private final CurrentRecord interrupted = new CurrentRecord(0);

  FusedJoinInput(TemporalJoinOperator join, RecordEncoder encoder, KeyBatch keys, Targets targets) {
    super(join.current, targets);
    this.join = join;
    this.encoder = encoder;
    this.keys = keys;
    current = join.current;
    keyFunction = encoder.getKeyFunction();
    keySizeEstimator = encoder.getKeySizeEstimator();
    valueSizeEstimator = encoder.getValueSizeEstimator();
    function = join.function;
    next = targets.main();
    for (int index = 0; index < records.length; index++) {
      records[index] = new CurrentRecord(0);
    }
  }

  @Override
  public void accept(Object value) {
    try {
      if (join.mustHoldRecord()) {
        join.holdRecord(value, encoder);
        return;
      }
      int index = keys.getCount();
      records[index].copyFrom(current);
      times[index] = TemporalJoinOperator.getLookupTime(current);
      values[index] = value;
      Object key = requireNonNull(keyFunction.apply(value), "key is null");
      if (keys.addKey(
          key, keySizeEstimator.applyAsLong(key) + valueSizeEstimator.applyAsLong(value))) {
        joinRecords();
      }
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(getOperatorName(), failure);
    }
  }

  /** Joins the collected records. */
  @Override
  public void run() {
    try {
      if (keys.getCount() > 0) {
        joinRecords();
      }
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(getOperatorName(), failure);
    }
  }

  /** Overridden so that each copy has this call site of its own. */
  @Override
  public void emit(Object result) {
    requireNonNull(result, "result is null");
    try {
      next.accept(result);
    } catch (Throwable failure) {
      keepFailure(failure);
      throw failure;
    }
  }

  /** Loads one uncached version at a time, since those of a whole batch could exceed the heap. */
  @SuppressWarnings("ReferenceEquality") // MISS is a sentinel.
  private void joinRecords() {
    int count = keys.getCount();
    interrupted.copyFrom(current);
    join.versions.findCachedValues(keys, times, versions);
    for (int index = 0; index < count; index++) {
      current.copyFrom(records[index]);
      Object version = versions[index];
      if (version == RecentLookups.MISS) {
        version = join.versions.findValue(keys.getKey(index), times[index]);
      }
      if (join.missing.needsCheck(times[index], version)) {
        join.missing.checkLookup(keys.getKey(index), times[index], version);
      }
      function.joinRecord(values[index], version, this);
    }
    current.copyFrom(interrupted);
    Arrays.fill(values, 0, count, null);
    Arrays.fill(versions, 0, count, null);
    keys.finishBatch();
  }
}
