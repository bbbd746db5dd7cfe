package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The commits and fences of the regions. A commit takes one round trip to a majority, which all
 * regions share, and reaches the replicated log afterwards: no result depends on that entry, since
 * a recovery starts from the newest durable checkpoint. See journal/commit-path.md. Listeners run
 * in the mailbox, and a failed append ends the period.
 */
public final class CommitLog {
  private static final long ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record PendingCommit(LogEntry.Commit commit, Runnable listener) {}

  private final List<PendingCommit> pendingCommits = new ArrayList<>();
  private final Map<String, LogEntry.Commit> unloggedCommitsByRegion = new TreeMap<>();
  private final CommitBudget budget = new CommitBudget();
  private boolean confirming;
  private boolean logging;
  private final LeadershipPeriod period;
  private final ReplicatedState state;
  private final ReportedCheckpoints reported;

  public CommitLog(LeadershipPeriod period, ReplicatedState state, ReportedCheckpoints reported) {
    this.period = period;
    this.state = state;
    this.reported = reported;
  }

  /** Returns 0 for an archived region, whose last checkpoint is the base of its record. */
  public long getCommittedId(String regionId) {
    ReplicatedState.Region region = state.getRegion(regionId);
    return region == null ? 0 : region.committedCheckpointId();
  }

  /** Returns true if the attempt of the region's record can commit no further checkpoint. */
  public boolean isFenced(String regionId) {
    ReplicatedState.Region region = state.getRegion(regionId);
    return region == null || region.fenced();
  }

  /** Returns the checkpoint id for a region's status. */
  public long selectReportedId(RegionHistory history) {
    return reported.selectId(history);
  }

  /** The commit of a fenced attempt is ignored, so {@code listener} must check the result. */
  void commitCheckpoint(Deployment deployment, long checkpointId, Runnable listener) {
    String regionId = deployment.job().id();
    if (!deployment.job().region().isDeclared()) {
      budget.recordCommit(regionId, period.getMillis());
    }
    var pending =
        new PendingCommit(
            new LogEntry.Commit(regionId, checkpointId),
            () -> {
              reported.handleCommit(deployment, getCommittedId(regionId));
              listener.run();
            });
    if (CheckpointIds.getAttempt(getCommittedId(regionId)) == deployment.attempt()) {
      pendingCommits.add(pending);
      startRound();
    } else {
      // A later leader must know whether an attempt has committed, as for the rollback of an
      // update.
      appendCommit(pending);
    }
  }

  /** See {@link CommitBudget#computeMinIntervalMillis}. */
  long computeMinIntervalMillis() {
    return budget.computeMinIntervalMillis(period.getMillis());
  }

  void appendFence(Deployment deployment, Runnable listener) {
    period.continueAfter(
        period.appendEntry(new LogEntry.Fence(deployment.job().id(), deployment.attempt())),
        _ -> listener.run());
  }

  private void appendCommit(PendingCommit pending) {
    period.continueAfter(period.appendEntry(pending.commit()), _ -> pending.listener().run());
  }

  private void startRound() {
    if (confirming || pendingCommits.isEmpty()) {
      return;
    }
    confirming = true;
    List<PendingCommit> batch = List.copyOf(pendingCommits);
    pendingCommits.clear();
    period.continueAfter(
        period.confirmCommits(batch.stream().map(PendingCommit::commit).toList()),
        confirmed -> {
          confirming = false;
          // An append waits for the majority, or ends the period.
          batch.forEach(confirmed ? this::finishCommit : this::appendCommit);
          startRound();
          logCommits();
        });
  }

  private void finishCommit(PendingCommit pending) {
    LogEntry.Commit commit = pending.commit();
    ReplicatedState.Region region = state.getRegion(commit.jobId());
    if (region != null && region.committedCheckpointId() == commit.checkpointId()) {
      unloggedCommitsByRegion.put(commit.jobId(), commit);
    }
    pending.listener().run();
  }

  /** The entry lets a later leader notice a store or a checkpoint log that has lost commits. */
  private void logCommits() {
    if (logging || unloggedCommitsByRegion.isEmpty()) {
      return;
    }
    logging = true;
    var entry = new LogEntry.ConfirmedCommits(List.copyOf(unloggedCommitsByRegion.values()));
    unloggedCommitsByRegion.clear();
    Runnable next =
        () -> {
          logging = false;
          logCommits();
        };
    period.continueAfter(
        period.appendEntry(entry), _ -> period.scheduleAction(ENTRY_INTERVAL_NANOS, next));
  }
}
