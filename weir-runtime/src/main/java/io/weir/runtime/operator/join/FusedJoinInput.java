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
      if (keys.addKey(requireNonNull(keyFunction.apply(value), "key is null"))) {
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

  private void joinRecords() {
    int count = keys.getCount();
    interrupted.copyFrom(current);
    join.versions.findValues(keys, times, versions);
    for (int index = 0; index < count; index++) {
      current.copyFrom(records[index]);
      if (join.missing.needsCheck(times[index], versions[index])) {
        join.missing.checkLookup(keys.getKey(index), times[index], versions[index]);
      }
      function.joinRecord(values[index], versions[index], this);
    }
    current.copyFrom(interrupted);
    Arrays.fill(values, 0, count, null);
    keys.finishBatch();
  }
}
