package io.weir.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A region's stored record, with the failure and the commits since it was stored.
 *
 * @param failure that of the record's attempt, or null
 * @param committedCheckpointId the last commit in the replicated log
 * @param durableCheckpointId the attempt's newest complete checkpoint in the store at this leader's
 *     adoption of the record, or 0
 */
public record RegionHistory(
    RegionRecord record,
    RegionRecord.@Nullable Failure failure,
    long committedCheckpointId,
    long durableCheckpointId) {
  private static final int MAX_ERROR_COUNT = 8;

  /**
   * Returns the plan that an update must be compatible with. A release that fails before its first
   * commit has written nothing, so it can be rolled back whatever it changed.
   */
  public @Nullable JobPlan getStatePlan() {
    Deployment deployment = record.deployment();
    Deployment.Base base = deployment.base();
    if (record.state() == RegionRecord.State.RUNNING && !isFailing()) {
      return deployment.plan();
    }
    return base == null ? null : base.plan();
  }

  /**
   * Returns true if an update has moved operators, and none of {@code regions} has committed since.
   */
  public static boolean isAtTransfer(List<RegionHistory> regions) {
    return regions.size() > 1
        && regions.stream().allMatch(RegionHistory::isAtCut)
        && regions.stream()
            .map(region -> requireNonNull(region.record.deployment().base()))
            .anyMatch(base -> CheckpointIds.isAssembled(base.checkpointId()) && !base.savepoint());
  }

  /** Returns true if the last checkpoint is the base, with empty channels and at equal offsets. */
  private boolean isAtCut() {
    Deployment.Base base = record.deployment().base();
    return base != null
        && !base.unaligned()
        && !base.unequalOffsets()
        && getReportedCheckpointId() <= base.checkpointId();
  }

  /** Returns true if the job's code has failed since the base, and nothing has committed since. */
  public boolean isFailing() {
    Deployment.Base base = record.deployment().base();
    long baseId = base == null ? 0 : base.checkpointId();
    // The job's regions share the attempt numbers, so only the base shows which errors are recent.
    return committedCheckpointId <= baseId
        && listErrors().stream()
            .anyMatch(
                error ->
                    error.error().causedByJob()
                        && error.attempt() >= CheckpointIds.getAttempt(baseId));
  }

  /**
   * Returns why {@code CrashPolicy} has stopped the region, or null once an operator has acted. No
   * other error has the attempt of a stopped record, which never runs.
   */
  public @Nullable JobError findStopError() {
    return record.state() == RegionRecord.State.STOPPED
            && !record.errors().isEmpty()
            && record.errors().getLast().attempt() == record.deployment().attempt()
        ? record.errors().getLast().error()
        : null;
  }

  /** Returns the record with the failure and the repairs' states since it was stored. */
  public RegionRecord createCurrentRecord() {
    return new RegionRecord(
        record.version(),
        record.state(),
        record.deployment(),
        listErrors(),
        new RepairLog(record).applyCheckpoint(getReportedCheckpointId()).listEntries());
  }

  public Deployment.@Nullable Base findLastCheckpoint() {
    Deployment deployment = record.deployment();
    long checkpointId = getReportedCheckpointId();
    return CheckpointIds.getAttempt(checkpointId) == deployment.attempt()
        ? deployment.createBase(checkpointId)
        : deployment.base();
  }

  /** Is at least what any earlier leader has reported, even if the log has lost commits. */
  public long getReportedCheckpointId() {
    return Math.max(committedCheckpointId, durableCheckpointId);
  }

  /**
   * Returns true if a running record, as from a backup, precedes the attempt of the last commit.
   */
  public boolean isRecordOutdated() {
    return record.state() == RegionRecord.State.RUNNING
        && CheckpointIds.getAttempt(committedCheckpointId) > record.deployment().attempt();
  }

  public boolean hasCommitted() {
    return CheckpointIds.getAttempt(committedCheckpointId) == record.deployment().attempt();
  }

  /** Returns the next record, with the errors and repairs so far and the {@code added} ones. */
  public RegionRecord createNextRecord(
      RegionRecord.State state, Deployment deployment, List<Repair> added, long epochMillis) {
    Deployment.Base base = deployment.base();
    RepairLog repairs =
        new RepairLog(record).applyCheckpoint(base == null ? 0 : base.checkpointId());
    if (failure != null) {
      repairs.applyError(failure.error());
    }
    List<Repair> pending = Stream.concat(repairs.listPending().stream(), added.stream()).toList();
    if (deployment.mode() != Deployment.Mode.TRIAL) {
      added.forEach(repair -> repairs.addRepair(repair, epochMillis));
    }
    return new RegionRecord(
        record.version(),
        state,
        deployment.withRepairs(pending),
        listErrors(),
        repairs.listEntries());
  }

  public List<RegionRecord.Failure> listErrors() {
    List<RegionRecord.Failure> errors =
        Stream.concat(record.errors().stream(), Stream.ofNullable(failure)).toList();
    return errors.subList(Math.max(0, errors.size() - MAX_ERROR_COUNT), errors.size());
  }
}
