package io.weir.connector.kafka.client;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * What a sink needs to know about a topic that it writes.
 *
 * @param replicas the broker ids of each partition
 * @param inSyncCount the least number of in-sync replicas of a partition
 * @param configuration empty without the permission {@code DescribeConfigs}
 */
public record TopicDefinition(
    TopicLayout layout,
    List<List<Integer>> replicas,
    int inSyncCount,
    Map<String, String> configuration) {
  private static final List<String> SETTINGS =
      List.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.DELETE_RETENTION_MS_CONFIG,
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
          TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
          TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
          TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG);

  public static TopicDefinition fetchDefinition(BrokerClient client, String topic)
      throws IOException {
    MetadataResponse metadata = client.fetchMetadata(topic);
    var partitions = metadata.topicMetadata().iterator().next().partitionMetadata();
    return new TopicDefinition(
        TopicLayout.parseResponse(metadata, topic),
        partitions.stream()
            .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
            .map(partition -> partition.replicaIds)
            .toList(),
        partitions.stream().mapToInt(each -> each.inSyncReplicaIds.size()).min().orElse(0),
        fetchConfiguration(client, topic));
  }

  public String name() {
    return layout.topic();
  }

  public List<Node> leaders() {
    return layout.leaders();
  }

  /** Returns the least number of replicas that acknowledge a write with {@code acks=all}. */
  int getMinAckCount() {
    return getInt(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, 1);
  }

  /** Returns the least replica count of a partition. */
  public int getReplicaCount() {
    return replicas.stream().mapToInt(List::size).min().orElseThrow();
  }

  public int getInt(String setting, int defaultValue) {
    String value = configuration.get(setting);
    return value == null ? defaultValue : Integer.parseInt(value);
  }

  public Map<TopicPartition, Node> getLeadersByPartition() {
    var result = new HashMap<TopicPartition, Node>();
    leaders().forEach(leader -> result.put(new TopicPartition(name(), result.size()), leader));
    return result;
  }

  public <V> Map<Node, Map<Integer, V>> groupByLeader(Map<Integer, V> valuesByPartition) {
    var result = new HashMap<Node, Map<Integer, V>>();
    valuesByPartition.forEach(
        (partition, value) ->
            result
                .computeIfAbsent(leaders().get(partition), _ -> new HashMap<>())
                .put(partition, value));
    return result;
  }

  public static Map<String, String> fetchConfiguration(BrokerClient client, String topic)
      throws IOException {
    return parseConfiguration(client.sendToAnyBroker(createConfigurationRequest(topic)), topic);
  }

  public static DescribeConfigsRequest.Builder createConfigurationRequest(String topic) {
    var resource =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic)
            .setConfigurationKeys(SETTINGS);
    return new DescribeConfigsRequest.Builder(
        new DescribeConfigsRequestData().setResources(List.of(resource)));
  }

  public static Map<String, String> parseConfiguration(
      DescribeConfigsResponse response, String topic) throws IOException {
    var result = response.data().results().getFirst();
    if (result.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
      BrokerClient.checkError(result.errorCode(), "read the configuration of topic " + topic);
    }
    var configuration = new HashMap<String, String>();
    result.configs().stream()
        .filter(setting -> setting.value() != null)
        .forEach(setting -> configuration.put(setting.name(), setting.value()));
    return configuration;
  }
}
