package io.weir.connector.kafka.client;

import io.weir.api.connector.OffsetRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the start and end offsets of a topic's partitions from their leaders. */
public final class LogOffsets {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogOffsets.class);

  private LogOffsets() {}

  /** Returns the log start offset and the high watermark of the confirmed leader. */
  public static OffsetRange fetchOffsetRange(BrokerClient client, TopicLayout layout, int partition)
      throws IOException {
    client.confirmLeaders(layout, Set.of(partition), 1);
    Node leader = layout.leaders().get(partition);
    var name = new TopicPartition(layout.topic(), partition);
    return new OffsetRange(
        LogRequests.fetchOffset(client, leader, name, ListOffsetsRequest.EARLIEST_TIMESTAMP),
        LogRequests.fetchOffset(client, leader, name, ListOffsetsRequest.LATEST_TIMESTAMP));
  }

  /** Returns the log start offsets by partition, without those of leaders that fail to answer. */
  public static Map<Integer, Long> fetchStartOffsets(BrokerClient client, TopicLayout layout) {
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

  /** Returns the first offset on the leader's disk, or -1 if Kafka predates tiered storage. */
  public static long fetchLocalStartOffset(BrokerClient client, TopicLayout layout, int partition)
      throws IOException {
    var query =
        new ListOffsetsPartition()
            .setPartitionIndex(partition)
            .setCurrentLeaderEpoch(layout.leaderEpochs().get(partition))
            .setTimestamp(ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP);
    var request =
        ListOffsetsRequest.Builder.forConsumer(
                false, IsolationLevel.READ_UNCOMMITTED, false, true, false, false)
            .setTargetTimes(
                List.of(
                    new ListOffsetsTopic().setName(layout.topic()).setPartitions(List.of(query))));
    try {
      return LogRequests.getOffsets(client.sendRequest(layout.leaders().get(partition), request))
          .getOrDefault(partition, -1L);
    } catch (UnsupportedVersionException _) {
      return -1;
    }
  }

  /**
   * Returns true if the log of a successful fetch from {@code layout} ends before the record at
   * {@code offset}. The fetch alone does not tell, because a new leader's high watermark can lag.
   */
  public static boolean isBeyondLog(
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
  public static Map<Integer, Long> fetchStableOffsets(
      BrokerClient client, TopicLayout layout, Set<Integer> partitions) throws IOException {
    client.confirmLeaders(layout, partitions, 1);
    return fetchLatestOffsets(
        client,
        layout,
        partitions,
        () -> ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_COMMITTED));
  }

  /** Returns the offsets before which all in-sync replicas have the records. */
  public static Map<Integer, Long> fetchHighWatermarks(
      BrokerClient client, TopicLayout layout, Set<Integer> partitions) throws IOException {
    return fetchLatestOffsets(
        client,
        layout,
        partitions,
        () -> ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED));
  }

  /** Unlike a consumer's latest offsets, these include the records that are not replicated yet. */
  public static Map<Integer, Long> fetchLogEndOffsets(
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
}
