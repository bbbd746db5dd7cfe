package io.weir.protocol.job;

import org.jspecify.annotations.Nullable;

/**
 * One attempt of a job.
 *
 * @param attempt starts at 1, or above the attempt that wrote the job's savepoint
 * @param base the committed checkpoint to restore, or null for empty state; in an ended job, the
 *     last one
 */
public record Deployment(
    JobSpec job, int attempt, JobPlan plan, Placement placement, @Nullable Base base) {
  /**
   * A checkpoint with the plan and placement that wrote it. It is an aligned one unless the attempt
   * {@link #keepsChannelsOfBase}.
   *
   * @param savepoint true if another job wrote it and published its staged output
   */
  public record Base(long checkpointId, JobPlan plan, Placement placement, boolean savepoint) {
    public Base withPlan(JobPlan replacement) {
      return new Base(checkpointId, replacement, placement, savepoint);
    }
  }

  /** Returns true if there is a base whose tasks and channels are those of this attempt. */
  public boolean keepsTasksOfBase() {
    return base != null && base.plan().hasSameTasks(plan);
  }

  /** Returns true if there is a base whose channels all exist in this attempt. */
  public boolean keepsChannelsOfBase() {
    return base != null && plan.keepsChannelsOf(base.plan());
  }

  /**
   * Returns the index that the base's plan has for this attempt's edge {@code edgeIndex}, or -1.
   */
  public int findBaseEdge(int edgeIndex) {
    return base == null
        ? -1
        : base.plan().edges().stream()
            .map(JobPlan.Edge::name)
            .toList()
            .indexOf(plan.edges().get(edgeIndex).name());
  }

  /** Returns a checkpoint of this attempt as a base. */
  public Base createBase(long checkpointId) {
    return new Base(checkpointId, plan, placement, false);
  }

  public boolean startsFromSavepoint() {
    return base != null && base.savepoint();
  }
}
