package io.weir.runtime.operator.async;

import io.weir.api.graph.Operation;
import io.weir.protocol.job.SecretMask;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Calls a service for each record, and emits the results in the order of their records, with the
 * positions, times and stamps of those. A snapshot stores the records, and no result. See
 * journal/async-calls.md.
 */
public final class AsyncOperator implements Operator {
  /** Results that wait behind a slow call leave their capacity to others, up to this multiple. */
  private static final int MAX_CALLS_PER_CONCURRENCY = 16;

  private static final int RECORDS_PER_CALL = 256;

  /** A call that succeeds within this time is no stall, whatever its first attempts did. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final OperatorContext context;
  private final TaskSignals signals;
  private final Emitter output;
  private final PendingInputs inputs;
  private final CallRunner runner;

  /** Those of the first records of {@code inputs}. */
  private final ArrayDeque<Call> calls = new ArrayDeque<>();

  private final int maxCallCount;
  private final long maxWaitingBytes;
  private long callBytes;
  private long inputTime = Times.UNKNOWN;

  /** Starts no call. {@code stampRule} adapts the restored records. */
  public AsyncOperator(
      KeyedSetup setup, Operation.MapAsync<Object, Object> map, UnaryOperator<byte[]> stampRule) {
    context = setup.context();
    signals = context.signals();
    output = new Emitter(context.record(), setup.targets());
    TimeResets resets = setup.findTimeResets();
    inputs = new PendingInputs(context, records -> stampRule.apply(resets.limitLogTimes(records)));
    runner = new CallRunner(context, map.function(), map.options(), setup.createValueCodec(0));
    maxCallCount = MAX_CALLS_PER_CONCURRENCY * map.options().concurrency();
    maxWaitingBytes = context.readMaxWaitingBytes();
  }

  @Override
  public boolean acceptsInput(int port) {
    return signals.isDraining()
        || (signals.isCatchingUp() && inputs.getByteCount() < maxWaitingBytes)
        || (!inputs.hasUnstartedRecord() && canStartCall());
  }

  @Override
  public boolean awaitsService() {
    return !canStartCall();
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    int count = 0;
    do {
      int start = cursor.getPosition();
      cursor.advance();
      inputs.addRecord(cursor.getArray(), start);
      startNextCall();
    } while (++count < RECORDS_PER_CALL
        && cursor.hasNext()
        && acceptsInput(port)
        && !signals.isUrgent());
  }

  @Override
  public void advanceTime(int port, long time) {
    inputTime = time;
  }

  @Override
  public boolean runPendingWork() {
    boolean worked = runner.advanceCalls();
    for (int count = 0; count < RECORDS_PER_CALL && (emitResult() || startNextCall()); count++) {
      worked = true;
      if (signals.mustYield()) {
        break;
      }
    }
    return worked;
  }

  @Override
  public boolean prepareSnapshot() {
    inputs.resetBounds();
    return false;
  }

  @Override
  public long getOutputTime() {
    return Math.min(inputTime, inputs.getMinLogTime());
  }

  @Override
  public void updateFrontier(Frontier frontier) {
    inputs.limitFrontier(frontier);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    inputs.writeSnapshot(snapshot);
  }

  @Override
  public long getBufferedBytes() {
    return inputs.getByteCount();
  }

  @Override
  public @Nullable String getStallCause() {
    Call first = calls.peekFirst();
    if (first == null
        || first.lastFailure == null
        || context.scheduler().getNanoTime() - first.startNanos < STALL_NANOS) {
      return null;
    }
    var record = new CurrentRecord(context.getTaskIndex());
    Records.readMetadata(first.segment.getArray(), first.position, record);
    return new SecretMask(context.deployment().job().parameters())
        .maskText(
            "the call for partition=%d offset=%d has failureCount=%d, the last with %s"
                .formatted(
                    record.getPartition(),
                    record.getOffset(),
                    first.failureCount,
                    first.lastFailure));
  }

  @Override
  public void close() {
    inputs.releaseBlobs();
    runner.close();
  }

  private boolean canStartCall() {
    return runner.hasCapacity()
        && calls.size() < maxCallCount
        && (calls.isEmpty() || callBytes < context.memoryBytes());
  }

  private boolean startNextCall() {
    if (!inputs.hasUnstartedRecord() || !canStartCall()) {
      return false;
    }
    Call call = inputs.startRecord();
    calls.add(call);
    callBytes += Records.getLength(call.segment.getArray(), call.position);
    runner.startCall(call);
    return true;
  }

  /** The record holds the output time and the frontier until its result is in a batch. */
  private boolean emitResult() {
    Call first = calls.peekFirst();
    if (first == null || first.result == null) {
      return false;
    }
    Records.readMetadata(first.segment.getArray(), first.position, context.record());
    output.emit(first.result);
    calls.removeFirst();
    callBytes -= inputs.removeFirst();
    return true;
  }
}
