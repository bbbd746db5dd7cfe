package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.MetricValue;
import io.weir.api.transport.EdgeLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.job.SourceDirective;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.edge.OutputEdge;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.operator.source.SourceOperator;
import io.weir.runtime.pacing.Urgency;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Origins;
import io.weir.state.keyed.KeyedStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One parallel instance of a vertex. {@link TaskActor} serializes all calls. */
public final class Task {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Also bounds a slice under a simulated clock, which stands still. */
  private static final int MAX_STEPS_PER_SLICE = 256;

  /** The leader repeats that a region must catch up. Without it, the budgets apply again. */
  private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TaskSetup setup;
  private final Scheduler scheduler;
  private final TaskSignals signals;
  private @Nullable KeyedStore store;
  private final InputGate gate;
  private final OperatorChain chain;
  private final TaskCheckpointer checkpointer;
  private final TaskPacer pacer;
  private final FiringTimer firingTimer;
  private final OutputReservation outputReservation;
  private final List<EdgeLog> edgeLogs;
  private Operator inputOperator;
  private final long startNanos;
  private long lastFlushNanos;
  private long sliceEndNanos;
  private boolean backpressured;
  private boolean inputWaited;
  private boolean hasWorked;
  private long catchUpEndNanos;
  private long busyNanos;
  private long backpressuredNanos;

  /** While the local disk is full, the task takes one step after each snapshot. */
  private long pausedSnapshotId = -1;

  /** Restores the task, which may block. */
  public Task(TaskSetup setup) {
    this.setup = setup;
    scheduler = setup.context().scheduler();
    signals = setup.context().signals();
    outputReservation = new OutputReservation(signals);
    gate = new InputGate(setup);
    chain = new OperatorChain(setup, gate);
    pacer = new TaskPacer(setup, chain);
    firingTimer =
        new FiringTimer(
            setup.context(),
            () -> chain.outputEdges.values().stream().mapToLong(OutputEdge::getRecordCount).sum());
    edgeLogs = setup.listEdgeLogs();
    checkpointer = new TaskCheckpointer(setup, gate, chain, pacer);
    startNanos = scheduler.getNanoTime();
    lastFlushNanos = startNanos;
    sliceEndNanos = startNanos;
    attachOperator();
    gate.openChannels();
  }

  /**
   * Starts a checkpoint in a task without inputs. The others start it when a marker arrives, unless
   * it requires empty channels: then a task that waits for its next snapshot to free memory must
   * resume reading, or its producers could never send that marker.
   */
  public void triggerCheckpoint(Marker marker, BacklogLimits limits) {
    chain.applyAnnouncements(marker.checkpointId(), limits.announcements());
    if (chain.source != null) {
      chain.source.applyBacklogLimits(limits);
      chain.source.setLeadLimit(chain.leadLimit.computeLimit(limits.waits()));
    }
    if (gate.getChannels().isEmpty() || marker.requiresEmptyChannels()) {
      checkpointer.acceptMarker(marker);
    }
  }

  /** Continues a checkpoint that has required empty channels with the limited {@code marker}. */
  public void limitAlignment(Marker marker) {
    checkpointer.acceptMarker(marker);
  }

  /** Starts the keyed operator of a task that was created without its store. */
  public void finishLoading(KeyedStore loaded) {
    chain.finishLoading(loaded);
    gate.closeReserve();
    attachOperator();
  }

  public void directSource(SourceDirective directive) {
    requireNonNull(chain.source).applyDirective(directive);
  }

  /** See {@link TaskSignals#isCatchingUp}. */
  public void setCatchingUp(boolean catchingUp) {
    signals.setCatchingUp(catchingUp);
    catchUpEndNanos = scheduler.getNanoTime() + CATCH_UP_TIMEOUT_NANOS;
  }

  /** See {@link io.weir.protocol.job.JobHost#throttleTasks}. */
  public void throttleTask(double share) {
    pacer.setDutyCycle(share);
  }

  public void handleCommit(long checkpointId) {
    if (store != null) {
      store.handleCommit(checkpointId);
    }
    chain.operators.forEach(operator -> operator.handleCommit(checkpointId));
  }

  /** Runs {@code listener} once this task has no committed output left to publish. */
  public void notifyWhenPublished(Runnable listener) {
    if (chain.sink == null) {
      listener.run();
    } else {
      chain.sink.notifyWhenPublished(listener);
    }
  }

  void acceptFrame(byte[] frame) {
    byte type = Frames.getType(frame);
    if (type == Frames.GRANT) {
      requireNonNull(chain.outputEdges.get(Frames.getEdgeIndex(frame)))
          .channels[Frames.getTargetTask(frame)]
          .acceptGrant(frame);
      return;
    }
    gate.acceptFrame(frame);
    if (type == Frames.MARKER) {
      checkpointer.acceptMarker(Marker.readFrom(frame));
    }
  }

  /** Works for about a millisecond. Returns true if more work is ready. */
  boolean runSlice(long sliceStartNanos) {
    if (signals.isCatchingUp() && sliceStartNanos - catchUpEndNanos > 0) {
      signals.setCatchingUp(false);
    }
    chain.outputEdges.values().forEach(OutputEdge::pollLog);
    outputReservation.reserveBytes();
    boolean worked;
    int stepCount = 0;
    do {
      worked = checkpointer.advanceCheckpoint() && runStep();
    } while (worked
        && !signals.isUrgent()
        && ++stepCount < MAX_STEPS_PER_SLICE
        && scheduler.getNanoTime() - sliceStartNanos < SLICE_NANOS);
    if (!worked) {
      // Consuming a fragment can complete the alignment without counting as work.
      worked = completesCheckpoint();
      chain.outputEdges.values().forEach(OutputEdge::flushVersions);
    }
    long backgroundStartNanos = scheduler.getNanoTime();
    FiringTimer.Outcome outcome = runBackgroundStep();
    boolean speculated = outcome == FiringTimer.Outcome.NO_CLOSED_WINDOW && runSpeculativeStep();
    worked |=
        outcome == FiringTimer.Outcome.FIRED
            || speculated
            || (outcome == FiringTimer.Outcome.BUDGET_EXHAUSTED
                && chain.outputEdges.values().stream().anyMatch(OutputEdge::packRecords));
    finishSlice(sliceStartNanos, backgroundStartNanos);
    firingTimer.recordSlice(outcome, sliceStartNanos, backgroundStartNanos, sliceEndNanos);
    long sliceNanos = sliceEndNanos - sliceStartNanos;
    outputReservation.finishSlice(hasWorked ? sliceNanos : 0);
    pacer.recordBusyTime(hasWorked || speculated ? sliceNanos : 0, sliceEndNanos);
    pacer.finishSlice(hasWorked ? sliceNanos : 0, sliceEndNanos);
    hasWorked = false;
    return worked;
  }

  /** Returns the task's counters. */
  AttemptReport.TaskReport createReport() {
    SourceOperator source = chain.source;
    return new AttemptReport.TaskReport(
        setup.vertexIndex(),
        setup.context().getTaskIndex(),
        source == null ? gate.getRecordCount() : source.getRecordCount(),
        busyNanos,
        backpressuredNanos,
        sliceEndNanos - startNanos,
        chain.getOutputWatermark(),
        source == null ? 0 : source.getLag(),
        store == null ? 0 : store.getSizeBytes(),
        inputOperator.getBufferedBytes(),
        chain.outputEdges.values().stream().map(OutputEdge::createReport).toList(),
        source == null ? List.of() : source.createPartitionReports(),
        findStallCause() instanceof String cause ? SecretMask.maskResolved(cause) : null,
        chain.joinWaitReporter == null ? null : chain.joinWaitReporter.createReport(sliceEndNanos),
        chain.waitLimit == null ? null : chain.waitLimit.describeWait(),
        source == null ? 0 : source.getReadableLag(),
        source == null ? Map.of() : source.getRejectCounts(),
        readMetrics(),
        chain.sink == null ? null : chain.sink.createReport());
  }

  /** The region's first task also reports the unused metrics, so that each series starts at 0. */
  private List<MetricValue> readMetrics() {
    boolean first = setup.vertexIndex() == 0 && setup.context().getTaskIndex() == 0;
    return setup.graph().getLogicalGraph().metrics().stream()
        .map(Supplier::get)
        .filter(value -> first || value.sumCounts() != 0)
        .toList();
  }

  private @Nullable String findStallCause() {
    String cause = (chain.sink == null ? chain.operators.getFirst() : chain.sink).getStallCause();
    if (cause == null && store != null) {
      cause = store.getStallCause();
    }
    return cause != null
        ? cause
        : edgeLogs.stream()
            .map(EdgeLog::getStallCause)
            .filter(each -> !each.isEmpty())
            .findFirst()
            .orElse(null);
  }

  /** Thread-safe. */
  void requestCheckpoint() {
    pacer.sendRequest(Urgency.IMMEDIATE);
  }

  boolean isBackpressured() {
    return backpressured;
  }

  JobError describeFailure(Throwable failure) {
    CurrentRecord record = setup.context().record();
    String position =
        record.origin == Origins.NONE
            ? ""
            : "source=%s partition=%d offset=%d"
                .formatted(
                    setup.graph().getSourceId(Origins.getSourceCode(record.origin)),
                    record.getPartition(),
                    record.getOffset());
    return Failures.describeFailure(
        OperatorException.attribute(chain.getHeadName(), failure), position);
  }

  /** Closes the operators. */
  void close() {
    checkpointer.releaseBlobs();
    chain.operators.forEach(Operator::close);
  }

  private void attachOperator() {
    store = chain.store;
    inputOperator = chain.operators.getLast();
    if (store != null) {
      store.setReadListener(setup.context().wakeUp());
    }
  }

  private boolean isOverBudget() {
    if (signals.isDraining()) {
      return false;
    }
    if (store != null && store.isOverBudget()) {
      pacer.recordMemoryPause();
      return true;
    }
    return pausedSnapshotId == pacer.getSnapshotId();
  }

  private void recordWork() {
    hasWorked = true;
    if (setup.context().storage().isSpillBlocked()) {
      pausedSnapshotId = pacer.getSnapshotId();
      pacer.requestCheckpoint(Urgency.IMMEDIATE);
    }
  }

  private boolean isReadingAhead() {
    return store != null && store.isReadingAhead();
  }

  /** Takes one step for each slice, after which every other ready task gets a whole slice. */
  private FiringTimer.Outcome runBackgroundStep() {
    if (signals.isBlocked()) {
      return FiringTimer.Outcome.OUTPUT_BLOCKED;
    }
    if (!inputOperator.hasOnlyBackgroundWork() || signals.isDraining() || pacer.isThrottled()) {
      return FiringTimer.Outcome.PAUSED;
    }
    if (pacer.isBudgetExhausted()) {
      return FiringTimer.Outcome.BUDGET_EXHAUSTED;
    }
    if (isOverBudget() || isReadingAhead()) {
      return FiringTimer.Outcome.STATE_BLOCKED;
    }
    if (!inputOperator.runPendingWork()) {
      return FiringTimer.Outcome.NO_CLOSED_WINDOW;
    }
    recordWork();
    pacer.finishFiringStep();
    return FiringTimer.Outcome.FIRED;
  }

  /** A rollback need not repeat this work, so it requests no checkpoint. */
  private boolean runSpeculativeStep() {
    boolean worked = inputOperator.runSpeculativeWork();
    if (worked) {
      pacer.yieldCore();
    }
    return worked;
  }

  private boolean runStep() {
    if (isOverBudget() || (store != null && store.isPrefetching())) {
      return false;
    }
    InputGate.Outcome input = gate.processRecords(inputOperator, chain.waitLimit);
    boolean worked = input == InputGate.Outcome.CONSUMED_INPUT;
    // A source is the input of the broadcast join in its task.
    boolean pausesSource =
        (chain.source != null && pacer.isThrottled() && !signals.isDraining())
            || (chain.source != null
                && chain.waitLimit != null
                && !chain.waitLimit.acceptsRecords());
    for (int index = pausesSource ? 1 : 0;
        index < chain.operators.size() && !signals.isBlocked();
        index++) {
      Operator operator = chain.operators.get(index);
      worked |= !operator.hasOnlyBackgroundWork() && !isReadingAhead() && operator.runPendingWork();
    }
    if (worked) {
      recordWork();
    }
    return worked || input == InputGate.Outcome.CONSUMED_ONLY_STAMP;
  }

  /** Returns true if the snapshot was taken now, which can unblock inputs. */
  private boolean completesCheckpoint() {
    boolean wasAligning = checkpointer.isAligning();
    checkpointer.advanceCheckpoint();
    return wasAligning && !checkpointer.isAligning();
  }

  private void finishSlice(long sliceStartNanos, long backgroundStartNanos) {
    if (sliceStartNanos - lastFlushNanos >= pacer.getEagerFlushIntervalNanos()
        || chain.hasNewClockMark()) {
      lastFlushNanos = sliceStartNanos;
      chain.outputEdges.values().forEach(edge -> edge.flushChannels(false));
    } else if (!checkpointer.isAligning()) {
      chain.outputEdges.values().forEach(OutputEdge::refreshStamp);
    }
    if (store != null && hasWorked) {
      // A backlog has few snapshots, and its lists must not keep their expired elements until then.
      store.advanceTime(chain.getOutputWatermark());
    }
    setup.context().record().setDerived(0, 0);
    long idleNanos = sliceStartNanos - sliceEndNanos;
    sliceEndNanos = scheduler.getNanoTime();
    busyNanos += sliceEndNanos - sliceStartNanos;
    backpressuredNanos += backpressured ? idleNanos : 0;
    // Background work, and a blocked output that leaves no input waiting, do not slow the input.
    gate.addActiveTime(backgroundStartNanos - sliceStartNanos + (inputWaited ? idleNanos : 0));
    backpressured = signals.isBlocked();
    inputWaited = gate.hasFrames() && (backpressured || inputOperator.awaitsService());
  }
}
