package io.weir.connector.kafka.client;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * A topic in one metadata response.
 *
 * @param topicId zero if the brokers have no topic ids
 * @param leaders by partition; an empty node if it has none
 * @param leaderEpochs by partition; -1 if unknown
 * @param inSyncBrokers by partition
 */
public record TopicLayout(
    String topic,
    Uuid topicId,
    List<Node> leaders,
    List<Integer> leaderEpochs,
    List<List<Node>> inSyncBrokers) {
  public static TopicLayout parseResponse(MetadataResponse response, String topic)
      throws IOException {
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    List<MetadataResponse.PartitionMetadata> partitions =
        metadata.partitionMetadata().stream()
            .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
            .toList();
    Map<Integer, Node> brokers = response.brokersById();
    return new TopicLayout(
        topic,
        metadata.topicId(),
        BrokerClient.getLeaders(response, topic),
        partitions.stream().map(partition -> partition.leaderEpoch.orElse(-1)).toList(),
        partitions.stream()
            .map(
                partition ->
                    partition.inSyncReplicaIds.stream()
                        .flatMap(id -> Stream.ofNullable(brokers.get(id)))
                        .toList())
            .toList());
  }

  public Optional<Node> findInSyncBroker(int partition, int brokerId) {
    return inSyncBrokers.get(partition).stream().filter(each -> each.id() == brokerId).findAny();
  }

  /** Returns true if both have {@code partition} in the same log and leader epoch. */
  boolean hasSameLeader(TopicLayout other, int partition) {
    return topicId.equals(other.topicId)
        && partition < Math.min(leaders.size(), other.leaders.size())
        && leaderEpochs.get(partition).equals(other.leaderEpochs.get(partition));
  }
}
