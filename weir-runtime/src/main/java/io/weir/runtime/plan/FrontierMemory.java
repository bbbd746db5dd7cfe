package io.weir.runtime.plan;

import io.weir.protocol.job.JobPlan;
import io.weir.runtime.record.Origins;

/**
 * The heap of the frontiers that input channels keep. Behind a shuffle, each channel has an offset
 * for every partition. See journal/bugs/partition-frontiers-end-workers.md.
 */
public final class FrontierMemory {
  /** An entry in the channel's table, and its encoding in two frames. */
  private static final int OFFSET_BYTES = 18 + 2 * 12;

  private FrontierMemory() {}

  /** Returns the bytes on all workers together, for the partitions at planning. */
  public static long estimateBytes(PhysicalGraph graph, JobPlan plan) {
    long offsetCount = 0;
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      if (graph.carriesFrontier(edge)) {
        long producerCount =
            edge.properties().order() == StreamProperties.Order.SINGLE_TASK
                ? 1
                : plan.vertices().get(edge.sourceVertex()).parallelism();
        offsetCount +=
            countPartitions(plan, edge)
                * producerCount
                * plan.vertices().get(edge.targetVertex()).parallelism();
      }
    }
    return OFFSET_BYTES * offsetCount;
  }

  /**
   * Fails if {@code channelCount} channels of one edge, with {@code partitionCount} offsets each,
   * would exhaust this worker's heap. Sources gain partitions, and workers are lost, after
   * planning.
   */
  public static void checkFrontier(int partitionCount, long channelCount, long heapBytes) {
    long byteCount = OFFSET_BYTES * channelCount * partitionCount;
    if (byteCount > heapBytes / 4 * 3) {
      throw new IllegalStateException(
          "channelCount=%d with an offset for each of partitionCount=%d need %d MiB of this worker's heap of %d MiB: lower the parallelism with `job update`, or add workers or memory"
              .formatted(channelCount, partitionCount, byteCount >> 20, heapBytes >> 20));
    }
  }

  private static long countPartitions(JobPlan plan, PhysicalGraph.Edge edge) {
    return plan.vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SOURCE)
        .filter(
            vertex ->
                edge.properties().sourceCodes().contains(Origins.computeSourceCode(vertex.id())))
        .mapToLong(JobPlan.Vertex::partitionCount)
        .sum();
  }
}
