package io.weir.connector.kafka;

import io.weir.api.connector.OffsetRange;
import io.weir.connector.kafka.OperationQueue.Operation;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a topic's partition count and end offsets on demand. Each has its own thread and
 * connections from its first request, so that it neither waits for a fetch nor delays one.
 */
final class TopicMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicMonitor.class);
  private static final long PARTITION_COUNT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long END_OFFSET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final String topic;
  private final PartitionCounts countFetcher;
  private final OperationQueue<String, Integer> partitionCounts;
  private final OperationQueue<Integer, Long> endOffsets;

  TopicMonitor(KafkaSettings settings, String topic) {
    this.topic = topic;
    countFetcher = new PartitionCounts(topic);
    partitionCounts =
        new OperationQueue<>(
            settings,
            "metadata",
            topic,
            (client, _, operations) -> completePartitionCounts(client, operations));
    endOffsets =
        new OperationQueue<>(
            settings,
            "end-offsets",
            topic,
            (client, _, operations) -> completeEndOffsets(client, operations));
  }

  /** Returns the log start offset and the high watermark of the confirmed leader. */
  static OffsetRange fetchOffsetRange(BrokerClient client, TopicLayout layout, int partition)
      throws IOException {
    client.confirmLeaders(layout, Set.of(partition), 1);
    Node leader = layout.leaders().get(partition);
    var name = new TopicPartition(layout.topic(), partition);
    return new OffsetRange(
        LogRequests.fetchOffset(client, leader, name, ListOffsetsRequest.EARLIEST_TIMESTAMP),
        LogRequests.fetchOffset(client, leader, name, ListOffsetsRequest.LATEST_TIMESTAMP));
  }

  /** Returns the log start offsets by partition, without those of leaders that fail to answer. */
  static Map<Integer, Long> fetchStartOffsets(BrokerClient client, TopicLayout layout) {
    var timestampsByLeader = new HashMap<Node, Map<Integer, Long>>();
    for (int partition = 0; partition < layout.leaders().size(); partition++) {
      timestampsByLeader
          .computeIfAbsent(layout.leaders().get(partition), _ -> new HashMap<>())
          .put(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }
    timestampsByLeader.remove(Node.noNode());
    var offsets = new HashMap<Integer, Long>();
    timestampsByLeader.forEach(
        (leader, timestamps) -> {
          try {
            offsets.putAll(
                LogRequests.getOffsets(
                    client.sendRequest(
                        leader, LogRequests.createListOffsets(layout.topic(), timestamps))));
          } catch (IOException exception) {
            LOGGER.warn(
                "cannot fetch the start offsets of topic={} partitions={}: {}",
                layout.topic(),
                timestamps.keySet(),
                exception.getMessage());
          }
        });
    return offsets;
  }

  /**
   * Returns true if the log of a successful fetch from {@code layout} ends before the record at
   * {@code offset}. The fetch alone does not tell, because a new leader's high watermark can lag.
   */
  static boolean isBeyondLog(
      BrokerClient client, TopicLayout layout, FetchResponseData.PartitionData data, long offset)
      throws IOException {
    return data.errorCode() == Errors.NONE.code()
        && data.highWatermark() <= offset
        && fetchLogEndOffsets(client, layout, Set.of(data.partitionIndex()))
                .getOrDefault(data.partitionIndex(), Long.MAX_VALUE)
            <= offset;
  }

  /**
   * Returns the last stable offsets of the confirmed leaders. Unlike a fetch, the request fails
   * while a new leader's high watermark lags.
   */
  static Map<Integer, Long> fetchStableOffsets(
      BrokerClient client, TopicLayout layout, Set<Integer> partitions) throws IOException {
    client.confirmLeaders(layout, partitions, 1);
    return fetchLatestOffsets(
        client,
        layout,
        partitions,
        () -> ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_COMMITTED));
  }

  /** Unlike a consumer's latest offsets, these include the records that are not replicated yet. */
  private static Map<Integer, Long> fetchLogEndOffsets(
      BrokerClient client, TopicLayout layout, Set<Integer> partitions) throws IOException {
    return fetchLatestOffsets(
        client,
        layout,
        partitions,
        () ->
            ListOffsetsRequest.Builder.forReplica(
                ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID));
  }

  /** Returns the offsets of those {@code partitions} that exist. */
  private static Map<Integer, Long> fetchLatestOffsets(
      BrokerClient client,
      TopicLayout layout,
      Set<Integer> partitions,
      Supplier<ListOffsetsRequest.Builder> requestFactory)
      throws IOException {
    String topic = layout.topic();
    var requests = new HashMap<Node, ListOffsetsTopic>();
    for (int partition : partitions) {
      if (partition < layout.leaders().size()) {
        requests
            .computeIfAbsent(
                layout.leaders().get(partition), _ -> new ListOffsetsTopic().setName(topic))
            .partitions()
            .add(
                new ListOffsetsPartition()
                    .setPartitionIndex(partition)
                    // Followers answer this request too, so the epoch selects the leader.
                    .setCurrentLeaderEpoch(layout.leaderEpochs().get(partition))
                    .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
      }
    }
    var offsets = new HashMap<Integer, Long>();
    for (Map.Entry<Node, ListOffsetsTopic> request : requests.entrySet()) {
      ListOffsetsResponse response =
          client.sendRequest(
              request.getKey(), requestFactory.get().setTargetTimes(List.of(request.getValue())));
      for (var result : response.topics().getFirst().partitions()) {
        BrokerClient.checkError(
            result.errorCode(),
            "list the offsets of topic=" + topic + " partition=" + result.partitionIndex());
        offsets.put(result.partitionIndex(), result.offset());
      }
    }
    return offsets;
  }

  CompletableFuture<Integer> fetchPartitionCount() {
    return partitionCounts.submitOperation(topic);
  }

  CompletableFuture<Long> fetchEndOffset(int partition) {
    return endOffsets.submitOperation(partition);
  }

  String getStallCause() {
    String cause = partitionCounts.getStallCause();
    return cause.isEmpty() ? endOffsets.getStallCause() : cause;
  }

  void close() {
    partitionCounts.close();
    endOffsets.close();
  }

  private void completePartitionCounts(
      BrokerClient client, List<Operation<String, Integer>> operations) throws IOException {
    int partitionCount = countFetcher.fetchMaxCount(client);
    operations.forEach(operation -> operation.result().complete(partitionCount));
    LockSupport.parkNanos(PARTITION_COUNT_INTERVAL_NANOS);
  }

  private void completeEndOffsets(BrokerClient client, List<Operation<Integer, Long>> operations)
      throws IOException {
    Set<Integer> partitions =
        operations.stream().map(Operation::input).collect(Collectors.toCollection(HashSet::new));
    MetadataResponse metadata = client.fetchConfirmedMetadata(topic, partitions, 1);
    TopicLayout layout = TopicLayout.parseResponse(metadata, topic);
    Set<Integer> unwritable = findUnwritablePartitions(client, metadata, partitions);
    partitions.removeAll(unwritable);
    Map<Integer, Long> offsets = fetchLogEndOffsets(client, layout, partitions);
    for (Operation<Integer, Long> operation : operations) {
      Long offset = offsets.get(operation.input());
      if (offset != null) {
        operation.result().complete(offset);
      }
    }
    LockSupport.parkNanos(END_OFFSET_INTERVAL_NANOS);
    if (!unwritable.isEmpty()) {
      throw new IOException(
          "topic=%s partitions=%s are not idle while they have fewer than min.insync.replicas"
              .formatted(topic, unwritable));
    }
  }

  /**
   * Their producers may hold records that the leader refuses. Without the permission to read the
   * topic's settings, a write is assumed to need a majority of the replicas.
   */
  private Set<Integer> findUnwritablePartitions(
      BrokerClient client, MetadataResponse metadata, Set<Integer> partitions) throws IOException {
    var degraded =
        metadata.topicMetadata().iterator().next().partitionMetadata().stream()
            .filter(each -> partitions.contains(each.partition()))
            .filter(each -> each.inSyncReplicaIds.size() < each.replicaIds.size())
            .toList();
    if (degraded.isEmpty()) {
      return Set.of();
    }
    String setting =
        TopicDefinition.fetchConfiguration(client, topic)
            .get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
    return degraded.stream()
        .filter(
            each ->
                each.inSyncReplicaIds.size()
                    < (setting == null
                        ? each.replicaIds.size() / 2 + 1
                        : Integer.parseInt(setting)))
        .map(MetadataResponse.PartitionMetadata::partition)
        .collect(Collectors.toSet());
  }
}
