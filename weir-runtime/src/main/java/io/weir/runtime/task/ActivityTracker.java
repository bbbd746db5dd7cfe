package io.weir.runtime.task;

import io.weir.runtime.checkpoint.Activity;
import io.weir.runtime.checkpoint.TreeMessage;
import io.weir.runtime.operator.source.SourceOperator;
import io.weir.runtime.record.Times;
import io.weir.state.KeyedStore;
import java.util.concurrent.TimeUnit;

/**
 * Reports a task's {@link Activity}, from which the root may defer the next checkpoint, and
 * requests that checkpoint when a deferral would delay output.
 */
final class ActivityTracker {
  /** A deferral adds about 1% to the delay of records this old. */
  private static final long MIN_REPLAY_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private final TaskSetup setup;
  private final OperatorChain chain;

  /** The checkpoint of the latest snapshot. */
  private long checkpointId;

  private long previousRecordCount;
  private long previousTime = Times.UNKNOWN;
  private boolean worked;
  private boolean reportedIdle;
  private boolean replaying;

  ActivityTracker(TaskSetup setup, OperatorChain chain) {
    this.setup = setup;
    this.chain = chain;
  }

  void recordWork() {
    worked = true;
  }

  long getLastSnapshotId() {
    return checkpointId;
  }

  boolean hasReportedIdle() {
    return reportedIdle;
  }

  /** Returns the activity since the previous snapshot. */
  Activity finishInterval(long snapshotId, boolean hasChannelState) {
    checkpointId = snapshotId;
    reportedIdle =
        !worked
            && !hasChannelState
            && !hasSourceAdvanced()
            && !isWaitingForStore()
            && chain.operators.getLast().getBufferedBytes() == 0;
    worked = false;
    SourceOperator source = chain.source;
    if (source == null) {
      return new Activity(reportedIdle, 0, 0, 0, 0);
    }
    long recordCount = source.getRecordCount() - previousRecordCount;
    previousRecordCount += recordCount;
    previousTime = source.getOutputTime();
    long lag = source.getLag();
    replaying =
        lag > 0
            && source.getMaxLogTime()
                < setup.context().scheduler().getEpochMillis() - MIN_REPLAY_AGE_MILLIS;
    reportedIdle &= lag == 0;
    return new Activity(
        reportedIdle, recordCount, lag, replaying ? 1 : 0, replaying ? recordCount : 0);
  }

  /** Sends the request that is due after a slice. Only a source can end the idleness of a job. */
  void finishSlice(boolean hasMoreWork) {
    if (replaying && !hasMoreWork && chain.source != null && chain.source.getLag() == 0) {
      replaying = false;
      // A join would wait for the last versions until the next marker.
      chain.outputEdges.values().forEach(edge -> edge.flushChannels(false));
      setup.host().requestCheckpoint(new TreeMessage.Request(checkpointId, true));
    }
    if (reportedIdle && hasSourceAdvanced()) {
      reportedIdle = false;
      setup.host().requestCheckpoint(new TreeMessage.Request(checkpointId, false));
    }
  }

  /** Such a task can have due timers or closed windows, which continue without a new record. */
  private boolean isWaitingForStore() {
    KeyedStore store = chain.store;
    return store == null
        ? chain.isLoading()
        : store.isOverBudget() || store.isPrefetching() || store.isReadingAhead();
  }

  private boolean hasSourceAdvanced() {
    SourceOperator source = chain.source;
    return source != null
        && (source.getRecordCount() != previousRecordCount
            || source.getOutputTime() != previousTime);
  }
}
