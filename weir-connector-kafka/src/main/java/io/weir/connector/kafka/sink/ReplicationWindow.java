package io.weir.connector.kafka.sink;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Counts the bytes that a shard writes to each partition without waiting for the replicas. A
 * follower fetches all its partitions in one request, so a burst in one delays the writes to all
 * others. See journal/prepared-close.md.
 */
final class ReplicationWindow {
  /** Kafka's default {@code replica.fetch.max.bytes}. */
  private static final long MAX_SHARD_BYTES = 1024 * 1024;

  /** The leader validates the batches of some shards while the others wait for the replicas. */
  private static final long MAX_PARTITION_BYTES = 2 * MAX_SHARD_BYTES;

  private final long maxBytes;
  private final Map<TopicPartition, Long> byteCounts = new HashMap<>();

  ReplicationWindow(int shardsPerPartition) {
    maxBytes = Math.min(MAX_SHARD_BYTES, MAX_PARTITION_BYTES / shardsPerPartition);
  }

  /** Returns true if the batch must wait for the replicas, as one that is {@code forced} does. */
  boolean addBatch(TopicPartition partition, int byteCount, boolean forced) {
    boolean replicated =
        byteCounts.merge(partition, (long) byteCount, Long::sum) >= maxBytes || forced;
    if (replicated) {
      byteCounts.remove(partition);
    }
    return replicated;
  }
}
