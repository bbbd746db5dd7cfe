package io.weir.coordinator.region;

import io.weir.coordinator.health.CommitProgress;
import io.weir.coordinator.health.CrashHistory;
import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobError;
import java.util.List;
import java.util.Optional;

/** Explains why a region makes no progress. It changes nothing. */
record StallDiagnosis(
    RegionState state,
    RegionHistory history,
    Attempt attempt,
    CommitProgress progress,
    RestartBackoff backoff) {
  private static final long STALL_MILLIS = 3000;
  private static final long LOAD_STALL_MILLIS = 10_000;
  private static final int REPEATED_LOSS_COUNT = 3;
  private static final long REPEATED_LOSS_MILLIS = 60_000;
  private static final String NO_WORKER_CAUSE = "no worker is available";
  private static final String STORE_CAUSE = "no worker can write to the store";

  /** Returns true if the region should commit, and has not for several seconds. */
  static boolean isStalled(RegionRecord record, CommitProgress progress) {
    return record.state() == RegionRecord.State.RUNNING
        && progress.getLastCommitAgeMillis()
            > STALL_MILLIS + record.deployment().plan().checkpointIntervalMillis();
  }

  /** Returns the most specific cause, or none for a region that a user has stopped. */
  Optional<String> findCause(JobStalls job, long epochMillis) {
    if (state instanceof RegionState.Saving && job.writeError().isPresent()) {
      return job.writeError();
    }
    if (history.record().state() != RegionRecord.State.RUNNING) {
      return Optional.ofNullable(history.findStopError()).map(JobError::message);
    }
    TaskReports reports = attempt.readCurrentReports();
    boolean stalled = isStalled(history.record(), progress);
    return describeFailure()
        .or(() -> Optional.ofNullable(attempt.getRoot().findStoreMismatch()))
        .or(() -> stalled ? describeAwaitedRegion(job) : Optional.empty())
        .or(job::unequalEnd)
        .or(() -> Optional.ofNullable(attempt.getLossDetector().findStallCause()))
        .or(() -> Optional.ofNullable(reports.findStall()))
        .or(() -> stalled ? Optional.of(describeMissingCommit()) : findDelay(reports, epochMillis))
        .map(cause -> stalled && attempt.isStoreDown() ? STORE_CAUSE + ": " + cause : cause);
  }

  private Optional<String> describeFailure() {
    Optional<RegionRecord.Failure> failure = state.findFailure();
    if (failure.isPresent()
        && !failure.get().error().causedByJob()
        && !attempt.hasAvailableWorker()) {
      return Optional.of(NO_WORKER_CAUSE);
    }
    if (failure.isEmpty() && !backoff.expectsFailure(attempt.getAgeMillis())) {
      return Optional.empty();
    }
    RegionRecord.Failure last = history.listErrors().getLast();
    return Optional.of("attempt " + last.attempt() + " failed: " + last.error().message());
  }

  private Optional<String> describeAwaitedRegion(JobStalls job) {
    return job.awaitedRegionName()
        .filter(_ -> state instanceof RegionState.Settled && attempt.getRoot().hasProposed())
        .map(
            name ->
                "operators have moved, so no region commits before region %s has completed a checkpoint"
                    .formatted(name));
  }

  private String describeMissingCommit() {
    if (attempt.getRoot().findStoreError() instanceof String storeError) {
      return storeError;
    }
    if (!attempt.hasAvailableWorker()) {
      return NO_WORKER_CAUSE;
    }
    String silentMember = attempt.getLossDetector().findSilentMember();
    return "no checkpoint has committed for %d s%s"
        .formatted(
            progress.getLastCommitAgeMillis() / 1000,
            silentMember == null ? "" : ", and " + silentMember);
  }

  /** Returns why the output is late although the region commits. */
  private Optional<String> findDelay(TaskReports reports, long epochMillis) {
    // A loading task takes part in checkpoints.
    if (attempt.isProcessing()
        && !attempt.getDeployer().isRunningOnAllMembers()
        && attempt.getAgeMillis() > LOAD_STALL_MILLIS) {
      return Optional.of("some tasks still start or load their state, and emit nothing until then");
    }
    return findRepeatedLoss(epochMillis)
        .or(
            () ->
                Optional.ofNullable(reports.findWait(history.record().deployment().job().name())));
  }

  /**
   * Returns a cause while attempts keep losing running workers, as in an overload. Each may commit
   * the checkpoint of its start, and still process little. It lasts for as long as those losses
   * took.
   */
  private Optional<String> findRepeatedLoss(long epochMillis) {
    List<RegionRecord.Failure> losses =
        history.listErrors().stream()
            .filter(loss -> !loss.error().causedByJob() && !CrashHistory.describesEnd(loss.error()))
            .filter(loss -> loss.error().refusedRepairId() == 0)
            .toList();
    if (losses.size() < REPEATED_LOSS_COUNT) {
      return Optional.empty();
    }
    RegionRecord.Failure last = losses.getLast();
    long spanMillis =
        last.epochMillis() - losses.get(losses.size() - REPEATED_LOSS_COUNT).epochMillis();
    return spanMillis < REPEATED_LOSS_MILLIS && epochMillis - last.epochMillis() < spanMillis
        ? Optional.of(
            "the job keeps losing workers, and attempt %d failed: %s"
                .formatted(last.attempt(), last.error().message()))
        : Optional.empty();
  }
}
