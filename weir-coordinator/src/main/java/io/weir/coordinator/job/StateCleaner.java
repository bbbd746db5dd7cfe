package io.weir.coordinator.job;

import io.weir.coordinator.commit.LogRecovery;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Deletes the checkpoints and the checkpoint logs that regions no longer need. */
public final class StateCleaner {
  /**
   * Workers stop within a heartbeat. What a paused one writes later is deleted at the next change
   * of leader.
   */
  private static final long DELETION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LeadershipPeriod period;
  private final JobStore store;

  /** A new leader repeats the deletions of all ended regions, one at a time. */
  private CompletableFuture<?> lastRepetition = CompletableFuture.completedFuture(null);

  public StateCleaner(LeadershipPeriod period, JobStore store) {
    this.period = period;
    this.store = store;
  }

  /** Deletes the checkpoint log of {@code previous} if {@code next} has turned it off. */
  void deleteUnusedLog(Deployment previous, Deployment next) {
    if (CheckpointLogs.isSelected(previous.job()) && !CheckpointLogs.isSelected(next.job())) {
      // Only the current leader may delete it, since a later one can turn the log on again.
      var recovery = new LogRecovery(period, store, previous).withSettingsOf(next.job());
      var _ = period.confirmPeriod().thenRun(recovery::deleteLog);
    }
  }

  /**
   * Deletes the state of the {@code ended} region. The main region's deletion includes the other
   * regions, whose records may end later, so it waits while {@code hasActiveRegion}.
   */
  void scheduleDeletion(RegionRecord ended, boolean includeLog, BooleanSupplier hasActiveRegion) {
    period.scheduleAction(
        DELETION_DELAY_NANOS,
        () -> {
          if (!ended.deployment().job().region().isDeclared() && hasActiveRegion.getAsBoolean()) {
            scheduleDeletion(ended, includeLog, hasActiveRegion);
            return;
          }
          if (includeLog) {
            var _ = deleteState(ended);
            new LogRecovery(period, store, ended.deployment()).deleteLog();
          } else {
            lastRepetition = lastRepetition.thenComposeAsync(_ -> deleteState(ended), period);
          }
        });
  }

  /** The result does not fail. */
  private CompletableFuture<?> deleteState(RegionRecord ended) {
    return period
        .runInStore(() -> store.deleteState(ended.getRegionId()))
        .handle((_, failure) -> failure == null);
  }
}
