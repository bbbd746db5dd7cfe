package io.weir.runtime.task;

import io.weir.api.graph.Operation;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.edge.OutputEdge;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.source.SourceOperator;
import io.weir.runtime.pacing.DutyCycle;
import io.weir.runtime.pacing.EdgeDemand;
import io.weir.runtime.pacing.EdgeRule;
import io.weir.runtime.pacing.FetchRule;
import io.weir.runtime.pacing.NextClose;
import io.weir.runtime.pacing.RequestRule;
import io.weir.runtime.pacing.SourceLoad;
import io.weir.runtime.pacing.Transfer;
import io.weir.runtime.pacing.Urgency;
import io.weir.runtime.pacing.Workload;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the pacing rules to one task: it requests checkpoints, flushes edges between them, and
 * limits the firing of windows.
 */
final class TaskPacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskPacer.class);
  private static final int FLUSHES_PER_CHECKPOINT_INTERVAL = 4;
  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Bounds the records that a consumer buffers while it waits for a producer's progress. */
  private static final long MAX_BACKLOG_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record PacedEdge(OutputEdge edge, EdgeDemand demand, EdgeRule rule) {
    void updateRule() {
      rule.recordProgress(edge.getRecordCount(), edge.getProducerTime());
    }
  }

  private final TaskSetup setup;
  private final Scheduler scheduler;
  private final OperatorChain chain;
  private final RequestRule requestRule;
  private final boolean hasDirectOutput;

  /** That of the requests for this task's output. */
  private final Urgency outputUrgency;

  private final Duration replayPartitionLead;
  private final List<PacedEdge> edges = new ArrayList<>();

  private final DutyCycle dutyCycle = new DutyCycle();

  /** The checkpoint of the latest snapshot. An attempt's first checkpoint needs no request. */
  private volatile long snapshotId;

  private Urgency requestedUrgency = Urgency.CLOSE;
  private long snapshotInputPosition;
  private boolean reportedFinished;
  private boolean replaying;
  private boolean hasFired;
  private boolean pausedForMemory;
  private long nextYieldNanos;
  private long eagerFlushIntervalNanos;

  /** The result of {@link #countOutputBytes} at which firing waits for the next snapshot. */
  private long budgetEndBytes;

  /** The deadline of the latest timer, which has fired unless this is in the future. */
  private long timerNanos;

  TaskPacer(TaskSetup setup, OperatorChain chain) {
    this.setup = setup;
    this.chain = chain;
    scheduler = setup.context().scheduler();
    timerNanos = scheduler.getNanoTime();
    nextYieldNanos = timerNanos;
    updateEagerFlushInterval(0);
    snapshotInputPosition = getInputPosition();
    requestRule = new RequestRule(timerNanos);
    chain.outputEdges.forEach(this::addEdge);
    hasDirectOutput =
        chain.source != null && edges.stream().anyMatch(paced -> paced.demand().needsMarker());
    Operation head = setup.graph().getVertices().get(setup.vertexIndex()).head().operation();
    outputUrgency = EdgeDemand.findAlignedWindows(head) == null ? Urgency.IMMEDIATE : Urgency.CLOSE;
    replayPartitionLead =
        chain.source == null
            ? Duration.ZERO
            : FetchRule.computePartitionLead(setup.graph(), setup.vertexIndex());
  }

  long getSnapshotId() {
    return snapshotId;
  }

  /** Returns the least time between a busy task's flushes of an edge that flushes eagerly. */
  long getEagerFlushIntervalNanos() {
    return eagerFlushIntervalNanos;
  }

  /** Starts the interval after {@code marker}, and returns the load of the one before it. */
  Workload recordSnapshot(Marker marker) {
    long nowNanos = scheduler.getNanoTime();
    snapshotId = marker.checkpointId();
    requestedUrgency = Urgency.NONE;
    updateEagerFlushInterval(marker.minIntervalNanos());
    requestRule.recordSnapshot(getInputPosition(), nowNanos);
    boolean sentOutput = false;
    NextClose nextClose = NextClose.NONE;
    for (PacedEdge paced : edges) {
      paced.updateRule();
      sentOutput |= paced.rule().awaitsMarker();
      nextClose = nextClose.mergeWith(paced.rule().getNextClose());
      paced.rule().recordMarker(marker.minIntervalNanos(), nowNanos);
    }
    budgetEndBytes =
        countOutputBytes() + marker.budgetBytes() / setup.context().vertex().parallelism();
    SourceOperator source = chain.source;
    if (source != null && hasDirectOutput) {
      source.setFetchInterval(FetchRule.computeDirectInterval(marker.minIntervalNanos()));
    }
    var workload =
        new Workload(
            source == null ? SourceLoad.NONE : measureLoad(source),
            hasDirectOutput,
            hasDirectOutput && sentOutput,
            hasFired,
            chain.store != null && chain.store.needsSnapshot(),
            pausedForMemory,
            chain.sink == null ? Transfer.NONE : chain.sink.takePublished(),
            nextClose);
    hasFired = false;
    pausedForMemory = false;
    return workload;
  }

  void setDutyCycle(double share) {
    dutyCycle.setShare(share, scheduler.getNanoTime());
  }

  /** Charges a slice to the duty cycle, also if a rollback need not repeat its work. */
  void recordBusyTime(long busyNanos, long nowNanos) {
    long pauseNanos = dutyCycle.recordWork(busyNanos, nowNanos);
    if (pauseNanos > 0) {
      scheduler.scheduleAction(pauseNanos, setup.context().wakeUp());
    }
  }

  /** Returns true while the task must not read its source, fire windows or speculate. */
  boolean isThrottled() {
    return dutyCycle.isPaused() && dutyCycle.continuePause(scheduler.getNanoTime());
  }

  /** Returns true if firing waits for the next snapshot, which its output has requested. */
  boolean isBudgetExhausted() {
    return hasFired && hasRequested() && countOutputBytes() > budgetEndBytes;
  }

  /** Returns true if windows are due whose firing does not wait for the next snapshot. */
  boolean canFireWindows() {
    return chain.operators.getLast().hasDueWindows() && !pausedForMemory && !isBudgetExhausted();
  }

  /** Queues the time of a close and its results, ahead of {@code marker}. */
  void flushClose(Marker marker) {
    for (PacedEdge paced : edges) {
      paced.updateRule();
      boolean hasClose = paced.rule().hasUnflushedClose();
      if (hasClose || paced.rule().awaitsMarker()) {
        paced.edge().bundleBefore(marker, hasClose);
      }
    }
  }

  void finishFiringStep() {
    hasFired = true;
    yieldCore();
  }

  /**
   * Firing occupies every core, so it lets the threads that fetch, write and publish run first.
   * Yields take at most half of the time, so that other processes cannot starve the task.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  void yieldCore() {
    long startNanos = scheduler.getNanoTime();
    if (startNanos - nextYieldNanos >= 0) {
      Thread.yield();
      nextYieldNanos = startNanos + 2 * (scheduler.getNanoTime() - startNanos);
    }
  }

  void recordMemoryPause() {
    pausedForMemory = true;
  }

  boolean isFinished() {
    for (Operator operator : chain.operators) {
      if (operator.getOutputTime() != Times.END) {
        return false;
      }
    }
    return true;
  }

  /** Takes whether the latest snapshot has reported the task as finished. */
  void recordFinished(boolean finished) {
    reportedFinished = finished;
  }

  /** Sends the request and the flushes that are due after a slice, and schedules the next. */
  void finishSlice(long workNanos, long nowNanos) {
    requestRule.recordSlice(workNanos, getInputPosition(), nowNanos);
    long delayNanos = RequestRule.NEVER;
    long recordCount = 0;
    long closeDistanceMillis = Long.MAX_VALUE;
    for (PacedEdge paced : edges) {
      delayNanos = Math.min(delayNanos, paceEdge(paced, nowNanos));
      recordCount += paced.rule().countRecordsSinceMarker();
      closeDistanceMillis = Math.min(closeDistanceMillis, paced.rule().getCloseDistanceMillis());
    }
    if (chain.source != null) {
      requestRule.updateRecordCount(recordCount, nowNanos);
      if (hasDirectOutput) {
        requestRule.updateValueCount(chain.source.getValueCount(), nowNanos);
      } else {
        chain.source.setFetchInterval(FetchRule.computeWindowedInterval(closeDistanceMillis));
      }
    }
    // The producers of a sink request the checkpoints for its output.
    Urgency operatorUrgency = chain.sink == null ? Urgency.IMMEDIATE : Urgency.ROUTINE;
    if (operatorUrgency.exceeds(requestedUrgency) && needsSnapshot()) {
      requestCheckpoint(operatorUrgency);
    }
    if (!hasRequested()) {
      long requestDelayNanos = requestRule.getRequestDelayNanos(nowNanos);
      if (requestDelayNanos == 0) {
        requestCheckpoint(Urgency.ROUTINE);
      } else {
        delayNanos = Math.min(delayNanos, requestDelayNanos);
      }
    }
    if (replaying && chain.source != null && chain.source.getReadableLag() == 0) {
      replaying = false;
      setup.host().reportCaughtUp(snapshotId);
    }
    long timerDelayNanos = timerNanos - nowNanos;
    if (delayNanos != RequestRule.NEVER && (timerDelayNanos <= 0 || delayNanos < timerDelayNanos)) {
      timerNanos = nowNanos + delayNanos;
      scheduler.scheduleAction(delayNanos, setup.context().wakeUp());
    }
  }

  /** Requests the checkpoint after the latest snapshot, once for each urgency. */
  void requestCheckpoint(Urgency urgency) {
    if (urgency.exceeds(requestedUrgency)) {
      requestedUrgency = urgency;
      sendRequest(urgency);
    }
  }

  /** Thread-safe. */
  void sendRequest(Urgency urgency) {
    setup.host().requestCheckpoint(snapshotId, urgency);
  }

  /** Returns the time until the edge's next flush. */
  private long paceEdge(PacedEdge paced, long nowNanos) {
    paced.updateRule();
    EdgeRule rule = paced.rule();
    if (rule.awaitsMarker()) {
      requestCheckpoint(outputUrgency);
    }
    boolean beforeClose = !hasRequested() && rule.needsCheckpointBeforeClose(nowNanos);
    if (beforeClose || rule.getFlushDelayNanos(nowNanos) == 0) {
      boolean canWait = !beforeClose && rule.canDeferFlush();
      boolean complete = paced.edge().flushWithoutMarker(beforeClose, canWait);
      if (chain.source != null && rule.hasUnflushedClose() && LOGGER.isDebugEnabled()) {
        LOGGER.debug(
            "vertex={} flushed a close at logTime={} complete={} flushMicros={}",
            setup.context().vertex().id(),
            paced.edge().getProducerTime(),
            complete,
            TimeUnit.NANOSECONDS.toMicros(scheduler.getNanoTime() - nowNanos));
      }
      rule.recordFlush(complete, nowNanos);
    }
    if (beforeClose) {
      requestCheckpoint(Urgency.ROUTINE);
    }
    return rule.getFlushDelayNanos(nowNanos);
  }

  /** A backlog raises {@code minIntervalNanos} above the configured checkpoint interval. */
  private void updateEagerFlushInterval(long minIntervalNanos) {
    long configuredNanos =
        TimeUnit.MILLISECONDS.toNanos(setup.getPlan().checkpointIntervalMillis());
    eagerFlushIntervalNanos =
        Math.max(
            Math.min(MAX_FLUSH_INTERVAL_NANOS, configuredNanos / FLUSHES_PER_CHECKPOINT_INTERVAL),
            Math.min(
                MAX_BACKLOG_FLUSH_INTERVAL_NANOS,
                minIntervalNanos / FLUSHES_PER_CHECKPOINT_INTERVAL));
  }

  private boolean hasRequested() {
    return requestedUrgency != Urgency.NONE;
  }

  private boolean needsSnapshot() {
    for (Operator operator : chain.operators) {
      if (operator.needsSnapshot()) {
        return true;
      }
    }
    return (chain.store != null && chain.store.needsSnapshot())
        || (chain.waitLimit != null && chain.waitLimit.needsSnapshot())
        || (!reportedFinished && isFinished());
  }

  private SourceLoad measureLoad(SourceOperator source) {
    long offsetCount = source.sumOffsets() - snapshotInputPosition;
    snapshotInputPosition += offsetCount;
    var load =
        SourceLoad.describeTask(
            offsetCount,
            source.getReadableLag(),
            source.getMaxLogTime(),
            source.findLiveLogTime(),
            scheduler.getEpochMillis());
    replaying = load.replayingTaskCount() > 0;
    source.setPartitionLead(replaying ? replayPartitionLead : Duration.ZERO);
    return load;
  }

  private long countOutputBytes() {
    long byteCount = 0;
    for (PacedEdge paced : edges) {
      if (paced.demand().needsMarker()) {
        byteCount += paced.edge().estimateOutputBytes();
      }
    }
    return byteCount;
  }

  private long getInputPosition() {
    return chain.source == null ? 0 : chain.source.sumOffsets();
  }

  private void addEdge(int edgeIndex, OutputEdge edge) {
    var demand = EdgeDemand.analyzeEdge(setup.graph(), edgeIndex);
    EdgeRule.Consumer consumer = classifyConsumer(edgeIndex, edge);
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(setup.getPlan().checkpointIntervalMillis());
    edges.add(
        new PacedEdge(
            edge,
            demand,
            new EdgeRule(
                demand,
                consumer,
                setup.context().vertex().parallelism(),
                edge.channels.length,
                intervalNanos,
                scheduler.getNanoTime())));
  }

  private EdgeRule.Consumer classifyConsumer(int edgeIndex, OutputEdge edge) {
    PhysicalGraph.Edge graphEdge = setup.graph().getEdges().get(edgeIndex);
    Operation operation = graphEdge.consumer().operation();
    if (operation instanceof Operation.Write) {
      return EdgeRule.Consumer.SINK;
    }
    if (edge.flushesEagerly()) {
      return EdgeRule.Consumer.WAITING_OPERATOR;
    }
    if (EdgeDemand.findAlignedWindows(operation) == null) {
      return EdgeRule.Consumer.OTHER_OPERATOR;
    }
    return setup.graph().getEdges().stream()
            .filter(next -> next.sourceVertex() == graphEdge.targetVertex())
            .allMatch(next -> next.consumer().operation() instanceof Operation.Write)
        ? EdgeRule.Consumer.FINAL_WINDOWS
        : EdgeRule.Consumer.ALIGNED_WINDOWS;
  }
}
