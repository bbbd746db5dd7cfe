package io.weir.protocol.job;

import org.jspecify.annotations.Nullable;

/**
 * One attempt of a job.
 *
 * @param attempt starts at 1, or above the attempt that wrote the job's savepoint
 * @param base the committed checkpoint to restore, or null for empty state; in an ended job, the last one
 */
public record Deployment(
    JobSpec job, int attempt, JobPlan plan, Placement placement, @Nullable Base base) {
  /**
   * A checkpoint with the plan and placement that wrote it. If the plans' tasks differ, it is an
   * aligned one.
   *
   * @param savepoint true if another job wrote it and published its staged output
   */
  public record Base(long checkpointId, JobPlan plan, Placement placement, boolean savepoint) {}

  /** Returns true if there is a base whose tasks and channels are those of this attempt. */
  public boolean keepsTasksOfBase() {
    return base != null && base.plan().hasSameTasks(plan);
  }

  /** Returns a checkpoint of this attempt as a base. */
  public Base createBase(long checkpointId) {
    return new Base(checkpointId, plan, placement, false);
  }

  public boolean startsFromSavepoint() {
    return base != null && base.savepoint();
  }
}
