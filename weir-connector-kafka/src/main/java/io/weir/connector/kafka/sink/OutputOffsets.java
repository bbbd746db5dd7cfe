package io.weir.connector.kafka.sink;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Bounds the offsets of a writer's open transaction from below, before it is written. Each batch of
 * a transaction must be acknowledged before the next transaction begins.
 */
final class OutputOffsets {
  /** By partition, the offset after the last acknowledged batch, or an earlier high watermark. */
  private final Map<Integer, Long> endOffsets = new HashMap<>();

  private final Map<Integer, Long> minOffsets = new HashMap<>();

  /** Requests the high watermarks. No write waits for them, since 0 is a valid bound too. */
  OutputOffsets(BrokerClient client, TopicDefinition topic) {
    var timestamps = new HashMap<Integer, Long>();
    for (int partition = 0; partition < topic.leaders().size(); partition++) {
      if (!topic.leaders().get(partition).isEmpty()) {
        timestamps.put(partition, ListOffsetsRequest.LATEST_TIMESTAMP);
      }
    }
    for (var entry : topic.groupByLeader(timestamps).entrySet()) {
      client.startRequest(
          entry.getKey(),
          LogRequests.createListOffsets(topic.name(), entry.getValue()),
          this::addHighWatermarks);
    }
  }

  /** Returns {@link ProgressRecord.Transaction#minOffsets}. */
  Map<Integer, Long> getMinOffsets() {
    return minOffsets;
  }

  void startTransaction() {
    minOffsets.clear();
  }

  /** Must precede the transaction's first write to {@code partition}. */
  void addPartition(int partition) {
    minOffsets.putIfAbsent(partition, endOffsets.computeIfAbsent(partition, _ -> 0L));
  }

  /** Throws if the log has shrunk, since a recovery would then not find the transaction. */
  void recordAppend(int partition, long baseOffset, int recordCount) throws IOException {
    long minOffset = minOffsets.getOrDefault(partition, 0L);
    if (baseOffset < minOffset) {
      throw new IOException(
          "output partition=%d was truncated or recreated: it assigned offset=%d after endOffset=%d"
              .formatted(partition, baseOffset, minOffset));
    }
    endOffsets.put(partition, baseOffset + recordCount);
  }

  /** Removes the partitions that have refused all records of the transaction. */
  void removeUnwrittenPartitions() {
    minOffsets.entrySet().removeAll(endOffsets.entrySet());
  }

  private void addHighWatermarks(ListOffsetsResponse response) {
    for (var result : response.topics().getFirst().partitions()) {
      if (result.errorCode() == Errors.NONE.code()) {
        endOffsets.putIfAbsent(result.partitionIndex(), result.offset());
      }
    }
  }
}
