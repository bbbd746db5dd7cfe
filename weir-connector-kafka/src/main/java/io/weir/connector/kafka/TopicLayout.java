package io.weir.connector.kafka;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * A topic in one metadata response.
 *
 * @param topicId zero if the brokers have no topic ids
 * @param leaders by partition; an empty node if it has none
 * @param leaderEpochs by partition; -1 if unknown
 */
record TopicLayout(String topic, Uuid topicId, List<Node> leaders, List<Integer> leaderEpochs) {
  static TopicLayout parseResponse(MetadataResponse response, String topic) throws IOException {
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    return new TopicLayout(
        topic,
        metadata.topicId(),
        BrokerClient.getLeaders(response, topic),
        metadata.partitionMetadata().stream()
            .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
            .map(partition -> partition.leaderEpoch.orElse(-1))
            .toList());
  }

  /** Returns true if both have {@code partition} in the same log and leader epoch. */
  boolean hasSameLeader(TopicLayout other, int partition) {
    return topicId.equals(other.topicId)
        && partition < Math.min(leaders.size(), other.leaders.size())
        && leaderEpochs.get(partition).equals(other.leaderEpochs.get(partition));
  }
}
