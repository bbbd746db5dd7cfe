package io.weir.runtime.plan;

import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;

/** Chooses the shard count of a new sink. See journal/window-close.md. */
final class ShardCounts {
  private static final int USUAL_SHARD_COUNT = 8;
  private static final int MAX_SHARD_COUNT = 64;
  private static final int PRODUCERS_PER_SHARD = 64;

  /** A window close is a burst, and one shard has only one connection to each server. */
  private static final int MAX_BURST_SHARD_COUNT = 32;

  private ShardCounts() {}

  /**
   * Returns the most default shards in a region with {@code maxParallelism}. A shard does less for
   * each record than its producers, and costs a transaction in each of the region's frequent
   * checkpoints. See journal/alert-worker.md.
   */
  static int computeRegionLimit(int maxParallelism) {
    return Integer.highestOneBit(Math.ceilDiv(maxParallelism, 2));
  }

  /**
   * Returns a power of two, so that shards share the usual partition counts evenly. For bursts, it
   * adds shards only while each has partitions of its own. {@code vertices} must have the sink's
   * producers.
   *
   * @param parallelism the job's, or {@link Integer#MAX_VALUE} if that follows the workers
   */
  static int computeDefaultCount(
      PhysicalGraph graph,
      int sinkIndex,
      int partitionCount,
      JobPlan.Vertex[] vertices,
      int parallelism) {
    int producerCount = 0;
    int burstProducerCount = 0;
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      if (edge.targetVertex() == sinkIndex) {
        int taskCount = vertices[edge.sourceVertex()].parallelism();
        Operation producer = graph.getVertices().get(edge.sourceVertex()).head().operation();
        producerCount += taskCount;
        burstProducerCount +=
            producer instanceof Operation.Combining && !(producer instanceof Operation.IntervalJoin)
                ? taskCount
                : 0;
      }
    }
    int burstShardCount =
        Math.min(
            MAX_BURST_SHARD_COUNT,
            Math.min(
                Integer.highestOneBit(burstProducerCount), Integer.lowestOneBit(partitionCount)));
    return Math.clamp(
        Math.max(burstShardCount, Integer.highestOneBit(producerCount / PRODUCERS_PER_SHARD)),
        computeMinCount(Math.max(parallelism, producerCount)),
        MAX_SHARD_COUNT);
  }

  /**
   * Further shards leave room for a rescale, but each costs a transaction in every checkpoint, and
   * the jobs of one or two tasks are the numerous ones. See journal/many-jobs.md.
   */
  private static int computeMinCount(long taskCount) {
    return (int) Math.min(USUAL_SHARD_COUNT, taskCount * taskCount);
  }
}
