package io.weir.coordinator.commit;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.Deployment;

/**
 * The commits and fences of the regions in the replicated log. Listeners run in the mailbox, and a
 * failed append ends the period.
 */
public final class CommitLog {
  private final LeadershipPeriod period;
  private final ReplicatedState state;
  private final ReportedCheckpoints reported;

  public CommitLog(LeadershipPeriod period, ReplicatedState state, ReportedCheckpoints reported) {
    this.period = period;
    this.state = state;
    this.reported = reported;
  }

  public long getCommittedId(String regionId) {
    return getRegion(regionId).committedCheckpointId();
  }

  /** Returns true if the attempt of the region's record can commit no further checkpoint. */
  public boolean isFenced(String regionId) {
    return getRegion(regionId).fenced();
  }

  /** Returns the checkpoint id for a region's status. */
  public long selectReportedId(RegionHistory history) {
    return reported.selectId(history);
  }

  /** The log ignores the commit of a fenced attempt, so {@code listener} must check the result. */
  void appendCommit(Deployment deployment, long checkpointId, Runnable listener) {
    String regionId = deployment.job().id();
    period.continueAfter(
        period.appendEntry(new LogEntry.Commit(regionId, checkpointId)),
        _ -> {
          reported.handleCommit(deployment, getCommittedId(regionId));
          listener.run();
        });
  }

  void appendFence(Deployment deployment, Runnable listener) {
    period.continueAfter(
        period.appendEntry(new LogEntry.Fence(deployment.job().id(), deployment.attempt())),
        _ -> listener.run());
  }

  private ReplicatedState.Region getRegion(String regionId) {
    return requireNonNull(state.getRegion(regionId));
  }
}
