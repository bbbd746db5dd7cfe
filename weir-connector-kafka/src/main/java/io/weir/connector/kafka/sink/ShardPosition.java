package io.weir.connector.kafka.sink;

import java.util.HashMap;
import java.util.Map;

/**
 * Which of a shard's chunks the output topic holds.
 *
 * @param sequence the last chunk that all partitions have
 * @param partitionSequences the last chunk of each partition that a partial commit has left ahead
 */
record ShardPosition(long sequence, Map<Integer, Long> partitionSequences) {
  ShardPosition {
    partitionSequences = new HashMap<>(partitionSequences);
    partitionSequences.values().removeIf(each -> each <= sequence);
  }

  boolean containsChunk(int partition, long chunkSequence) {
    return chunkSequence <= partitionSequences.getOrDefault(partition, sequence);
  }

  ShardPosition withSequence(long newSequence) {
    return new ShardPosition(newSequence, partitionSequences);
  }
}
