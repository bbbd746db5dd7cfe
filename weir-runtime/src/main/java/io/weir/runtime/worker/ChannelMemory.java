package io.weir.runtime.worker;

import io.weir.protocol.job.JobPlan;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Divides the channel memory of an attempt, which is half of its buffer memory, among its tasks:
 * half equally, and half by their channel counts. With equal shares, a task with thousands of
 * channels has batches of a few records.
 */
final class ChannelMemory {
  private final JobPlan plan;
  private final BufferBudget budget;
  private final int taskCount;
  private final long channelCount;

  ChannelMemory(JobPlan plan, List<TaskId> taskIds, BufferBudget budget) {
    this.plan = plan;
    this.budget = budget;
    taskCount = taskIds.size();
    channelCount = Math.max(1, taskIds.stream().mapToLong(this::countChannels).sum());
  }

  /** Returns the current bytes of one task. */
  LongSupplier createLimit(TaskId id) {
    double fraction = (1 + (double) taskCount * countChannels(id) / channelCount) / 4;
    return () -> (long) (fraction * budget.getTaskBytes());
  }

  private long countChannels(TaskId id) {
    long count = 0;
    for (JobPlan.Edge edge : plan.edges()) {
      if (edge.sourceVertex() == id.vertexIndex()) {
        count += plan.vertices().get(edge.targetVertex()).parallelism();
      } else if (edge.targetVertex() == id.vertexIndex()) {
        count += plan.vertices().get(edge.sourceVertex()).parallelism();
      }
    }
    return count;
  }
}
