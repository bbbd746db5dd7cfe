package io.weir.connector.kafka.transport;

import static java.util.Objects.requireNonNull;

import io.weir.connector.kafka.client.BatchWriter;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.OperationQueue;
import io.weir.connector.kafka.client.OperationQueue.Operation;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Appends each of an edge's batches as one Kafka record. A retry may write it twice, which is
 * harmless because only the returned position is read.
 */
final class EdgeAppender implements OperationQueue.RoundExecutor<EdgeAppender.Append, Long> {
  /** The limit of a Kafka batch of several records. */
  static final int MAX_GROUP_BYTES = 256 * 1024;

  /** An upper bound of the encoded size of a record, apart from its value. */
  private static final int RECORD_OVERHEAD_BYTES = 16;

  private static final int MAX_ROUND_BYTES = 2 * 1024 * 1024;

  record Append(int partition, ByteBuffer bytes) {}

  private final String topic;

  EdgeAppender(String topic) {
    this.topic = topic;
  }

  @Override
  public void executeRound(
      BrokerClient client, TopicLayout layout, List<Operation<Append, Long>> operations)
      throws IOException {
    Map<Integer, List<Operation<Append, Long>>> groups = selectGroups(operations);
    var requests = new HashMap<Node, Map<TopicPartition, ByteBuffer>>();
    groups.forEach(
        (partition, group) ->
            requests
                .computeIfAbsent(layout.leaders().get(partition), _ -> new HashMap<>())
                .put(new TopicPartition(topic, partition), createBatch(group)));
    for (Map.Entry<Node, Map<TopicPartition, ByteBuffer>> request : requests.entrySet()) {
      client.<ProduceResponse>startRequest(
          request.getKey(),
          LogRequests.createProduce(null, request.getValue(), true),
          response -> completeGroups(response, groups));
    }
    client.awaitResponses();
  }

  /** Returns a prefix of each partition's operations. */
  private static Map<Integer, List<Operation<Append, Long>>> selectGroups(
      List<Operation<Append, Long>> operations) {
    var groups = new HashMap<Integer, List<Operation<Append, Long>>>();
    long[] groupBytes = new long[EdgePosition.PARTITION_COUNT];
    long roundBytes = 0;
    for (Operation<Append, Long> operation : operations) {
      int partition = operation.input().partition();
      int recordBytes = operation.input().bytes().remaining() + RECORD_OVERHEAD_BYTES;
      groupBytes[partition] += recordBytes;
      if (roundBytes < MAX_ROUND_BYTES
          && (groupBytes[partition] <= MAX_GROUP_BYTES || !groups.containsKey(partition))) {
        groups.computeIfAbsent(partition, _ -> new ArrayList<>()).add(operation);
        roundBytes += recordBytes;
      }
    }
    return groups;
  }

  private static ByteBuffer createBatch(List<Operation<Append, Long>> group) {
    var writer =
        new BatchWriter(
            group.stream()
                .mapToInt(append -> append.input().bytes().remaining() + RECORD_OVERHEAD_BYTES)
                .sum());
    for (Operation<Append, Long> append : group) {
      byte[] bytes = append.input().bytes().array();
      writer.addRecord(bytes, 0, -1, bytes.length);
    }
    return writer.finishBatch();
  }

  private void completeGroups(
      ProduceResponse response, Map<Integer, List<Operation<Append, Long>>> groups)
      throws IOException {
    for (var result : response.data().responses().iterator().next().partitionResponses()) {
      BrokerClient.checkError(
          result.errorCode(), "append to topic=" + topic + " partition=" + result.index());
      long offset = result.baseOffset();
      for (Operation<Append, Long> operation : requireNonNull(groups.get(result.index()))) {
        operation
            .result()
            .complete(
                EdgePosition.createPosition(
                    result.index(), offset++, operation.input().bytes().array()));
      }
    }
  }
}
