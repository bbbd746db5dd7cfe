package io.weir.connector.kafka.source;

import io.weir.api.connector.PartitionProbe;
import io.weir.api.io.Backoff;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.OperationQueue;
import io.weir.connector.kafka.client.OperationQueue.Operation;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Fetches a topic's partition count and end offsets on demand. Each has its own thread and
 * connections from its first request, so that it neither waits for a fetch nor delays one.
 */
public final class TopicMonitor {
  private static final long PARTITION_COUNT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long END_OFFSET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Backoff REPLICATION_BACKOFF = new Backoff(5, 100);

  /** Completes the operations whose partitions are in {@code endOffsets}. */
  private interface EndOffsetHandler {
    void handleOffsets(TopicLayout layout, Map<Integer, Long> endOffsets) throws IOException;
  }

  private final String topic;
  private final PartitionCounts countFetcher;
  private final OperationQueue<String, Integer> partitionCounts;
  private final OperationQueue<Integer, Long> endOffsets;
  private final OperationQueue<Integer, PartitionProbe> probes;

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
    probes =
        new OperationQueue<>(
            settings,
            "probes",
            topic,
            (client, _, operations) -> completeProbes(client, operations));
  }

  CompletableFuture<Integer> fetchPartitionCount() {
    return partitionCounts.submitOperation(topic);
  }

  CompletableFuture<Long> fetchEndOffset(int partition) {
    return endOffsets.submitOperation(partition);
  }

  CompletableFuture<PartitionProbe> probePartition(int partition) {
    long failureCount = probes.getFailureCount();
    return probes
        .submitOperation(partition)
        .thenApply(
            probe ->
                new PartitionProbe(
                    probe.endOffset(),
                    probe.leaderEpoch(),
                    probes.getFailureCount() > failureCount));
  }

  String getStallCause() {
    return Stream.of(partitionCounts, endOffsets, probes)
        .map(OperationQueue::getStallCause)
        .filter(cause -> !cause.isEmpty())
        .findFirst()
        .orElse("");
  }

  void close() {
    partitionCounts.close();
    endOffsets.close();
    probes.close();
  }

  private void completePartitionCounts(
      BrokerClient client, List<Operation<String, Integer>> operations) throws IOException {
    int partitionCount = countFetcher.fetchMaxCount(client);
    operations.forEach(operation -> operation.result().complete(partitionCount));
    LockSupport.parkNanos(PARTITION_COUNT_INTERVAL_NANOS);
  }

  private void completeEndOffsets(BrokerClient client, List<Operation<Integer, Long>> operations)
      throws IOException {
    fetchEndOffsets(
        client,
        operations,
        (_, offsets) -> {
          for (Operation<Integer, Long> operation : operations) {
            if (offsets.get(operation.input()) instanceof Long offset) {
              operation.result().complete(offset);
            }
          }
        });
  }

  /** Producers wait for the replication of their records, and hold the later ones meanwhile. */
  private void completeProbes(
      BrokerClient client, List<Operation<Integer, PartitionProbe>> operations) throws IOException {
    fetchEndOffsets(
        client,
        operations,
        (layout, offsets) -> {
          var unreplicated = new HashMap<>(offsets);
          for (int count = 0; !unreplicated.isEmpty(); count++) {
            if (operations.stream().allMatch(operation -> operation.result().isDone())) {
              // The reader is closed.
              return;
            }
            if (count > 0) {
              LockSupport.parkNanos(
                  TimeUnit.MILLISECONDS.toNanos(REPLICATION_BACKOFF.computeDelayMillis(count - 1)));
            }
            Map<Integer, Long> highWatermarks =
                LogOffsets.fetchHighWatermarks(client, layout, unreplicated.keySet());
            unreplicated
                .entrySet()
                .removeIf(end -> highWatermarks.getOrDefault(end.getKey(), -1L) >= end.getValue());
            for (Operation<Integer, PartitionProbe> operation : operations) {
              int partition = operation.input();
              if (offsets.get(partition) instanceof Long offset
                  && !unreplicated.containsKey(partition)) {
                String epoch = layout.topicId() + "/" + layout.leaderEpochs().get(partition);
                operation.result().complete(new PartitionProbe(offset, epoch, false));
              }
            }
          }
        });
  }

  private <R> void fetchEndOffsets(
      BrokerClient client, List<Operation<Integer, R>> operations, EndOffsetHandler handler)
      throws IOException {
    Set<Integer> partitions =
        operations.stream().map(Operation::input).collect(Collectors.toCollection(HashSet::new));
    MetadataResponse metadata = client.fetchConfirmedMetadata(topic, partitions, 1);
    TopicLayout layout = TopicLayout.parseResponse(metadata, topic);
    Set<Integer> unwritable = findUnwritablePartitions(client, metadata, partitions);
    partitions.removeAll(unwritable);
    handler.handleOffsets(layout, LogOffsets.fetchLogEndOffsets(client, layout, partitions));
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
