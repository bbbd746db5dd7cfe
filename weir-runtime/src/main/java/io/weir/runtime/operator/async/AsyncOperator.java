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

  /** Have a result that is not measured yet, or that was emitted. */
  private final ArrayDeque<Call> unmeasuredCalls = new ArrayDeque<>();

  private final ResultSizes resultSizes = new ResultSizes();
  private final int concurrency;
  private final long maxWaitingBytes;

  /** The calls whose result counts in {@code callBytes}, and no longer against the concurrency. */
  private int measuredCount;

  private long callBytes;
  private long inputTime = Times.UNKNOWN;

  /** Starts no call. {@code stampRule} adapts the restored records. */
  public AsyncOperator(
      KeyedSetup setup, Operation.MapAsync<Object, Object> map, UnaryOperator<byte[]> stampRule) {
    context = setup.context();
    signals = context.signals();
    output = new Emitter(context.record(), setup.targets());
    TimeResets resets = setup.findTimeResets();
    inputs =
        new PendingInputs(
            context, setup.node(), records -> stampRule.apply(resets.limitLogTimes(records)));
    runner =
        new CallRunner(
            context,
            map.function(),
            map.options(),
            setup.createValueCodec(0),
            unmeasuredCalls::add);
    concurrency = map.options().concurrency();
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
    for (int count = 0;
        count < RECORDS_PER_CALL && (emitResult() || startNextCall() || measureResult());
        count++) {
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

  /** A call that waits for a retry counts too, so that an outage admits no further records. */
  private boolean canStartCall() {
    return calls.size() - measuredCount < concurrency && hasMemoryForCall();
  }

  private boolean hasMemoryForCall() {
    return calls.size() < MAX_CALLS_PER_CONCURRENCY * concurrency
        && (calls.isEmpty() || callBytes < context.memoryBytes());
  }

  /** Measures a waiting result only if its capacity is needed, since that takes an encoding. */
  private boolean measureResult() {
    if (unmeasuredCalls.isEmpty() || canStartCall() || !hasMemoryForCall()) {
      return false;
    }
    Call call = unmeasuredCalls.removeLast();
    if (call.result != null) {
      call.resultBytes = resultSizes.measureResult(call.result);
      if (call.resultBytes != ResultSizes.UNKNOWN) {
        measuredCount++;
        callBytes += call.resultBytes;
      }
    }
    return true;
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
    first.result = null;
    if (first.resultBytes != ResultSizes.UNKNOWN) {
      measuredCount--;
      callBytes -= first.resultBytes;
    }
    while (!unmeasuredCalls.isEmpty() && unmeasuredCalls.getFirst().result == null) {
      unmeasuredCalls.removeFirst();
    }
    return true;
  }
}
