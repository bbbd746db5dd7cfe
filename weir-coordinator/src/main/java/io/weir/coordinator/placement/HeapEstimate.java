package io.weir.coordinator.placement;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.PlannedJob;
import org.jspecify.annotations.Nullable;

/**
 * The heap that tasks need however small their share of a worker's buffers is. See
 * journal/bugs/rescale-typo-ends-all-workers.md and journal/bugs/small-workers-end-one-by-one.md.
 */
public final class HeapEstimate {
  private static final long IDLE_TASK_BYTES = 32 << 10;
  private static final long IDLE_CHANNEL_BYTES = 1536;

  /** That of the JVM, the libraries and the worker's links. */
  private static final long WORKER_BYTES = 16 << 20;

  /** A small region's task reads many partitions, and has a backlog after each move. */
  private static final long SMALL_REGION_TASK_BYTES = 4 << 20;

  private HeapEstimate() {}

  /** Returns the fewest workers with {@code heapBytes} that hold a small region's tasks. */
  static int countRequiredWorkers(JobPlan plan, long heapBytes) {
    long tasksPerWorker = Math.max(1, (heapBytes - WORKER_BYTES) / SMALL_REGION_TASK_BYTES);
    return (int) Math.ceilDiv(countTasks(plan), tasksPerWorker);
  }

  /** Refuses a plan that has grown, and whose idle tasks would fill half of the workers' heap. */
  public static void checkPlan(
      PlannedJob job, @Nullable JobPlan previousPlan, long totalHeapBytes) {
    JobPlan plan = job.plan();
    long idleBytes = estimateIdleBytes(plan) + job.frontierBytes();
    if (idleBytes > totalHeapBytes / 2
        && (previousPlan == null || estimateIdleBytes(plan) > estimateIdleBytes(previousPlan))) {
      throw new RefusalException(
          "taskCount=%d and channelCount=%d need %d MiB of heap without any record, of which %d MiB are each channel's offsets of the input partitions, and the available workers have %d MiB for that: lower the parallelism, or add workers or memory"
              .formatted(
                  countTasks(plan),
                  countChannels(plan),
                  idleBytes >> 20,
                  job.frontierBytes() >> 20,
                  totalHeapBytes / 2 >> 20));
    }
  }

  private static long estimateIdleBytes(JobPlan plan) {
    return countTasks(plan) * IDLE_TASK_BYTES + countChannels(plan) * IDLE_CHANNEL_BYTES;
  }

  private static long countTasks(JobPlan plan) {
    return plan.vertices().stream().mapToLong(JobPlan.Vertex::parallelism).sum();
  }

  private static long countChannels(JobPlan plan) {
    return plan.edges().stream()
        .mapToLong(
            edge ->
                (long) plan.vertices().get(edge.sourceVertex()).parallelism()
                    * plan.vertices().get(edge.targetVertex()).parallelism())
        .sum();
  }
}
