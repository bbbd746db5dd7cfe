package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.OperationQueue;
import io.weir.connector.kafka.client.OperationQueue.Operation;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Fetches a topic's partition count and end offsets on demand. Each has its own thread and
 * connections from its first request, so that it neither waits for a fetch nor delays one.
 */
public final class TopicMonitor {
  private static final long PARTITION_COUNT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long END_OFFSET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final String topic;
  private final PartitionCounts countFetcher;
  private final OperationQueue<String, Integer> partitionCounts;
  private final OperationQueue<Integer, Long> endOffsets;

  public TopicMonitor(ClientSettings settings, String topic) {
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
    Map<Integer, Long> offsets = LogOffsets.fetchLogEndOffsets(client, layout, partitions);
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
