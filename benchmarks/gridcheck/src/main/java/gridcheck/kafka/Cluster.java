package gridcheck.kafka;

import gridcheck.job.Topic;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** The job's topics in one Kafka cluster. */
public final class Cluster implements AutoCloseable {
  private static final Duration TOPIC_CREATION_TIMEOUT = Duration.ofSeconds(60);

  private final String bootstrapServers;
  private final String topicPrefix;
  private final Admin admin;
  private Part part = Part.ALL;
  private Set<Topic> dividedTopics = Set.of();

  public Cluster(String bootstrapServers, String topicPrefix) {
    this.bootstrapServers = bootstrapServers;
    this.topicPrefix = topicPrefix;
    this.admin = Admin.create(createClientConfig());
  }

  public Map<String, Object> createClientConfig() {
    return new HashMap<>(
        Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false));
  }

  public String getTopicName(Topic topic) {
    return topicPrefix + topic.getBaseName();
  }

  public List<String> getTopicNames(List<Topic> topics) {
    return topics.stream().map(this::getTopicName).toList();
  }

  /** Creates topics and returns when every partition has a leader. Fails if one exists. */
  public void createTopics(List<Topic> topics, short replicationFactor, boolean logAppendTime) {
    List<NewTopic> newTopics =
        topics.stream()
            .map(
                topic ->
                    new NewTopic(getTopicName(topic), topic.getPartitionCount(), replicationFactor)
                        .configs(createTopicConfig(topic, logAppendTime)))
            .toList();
    getResult(admin.createTopics(newTopics).all(), "create topics " + getTopicNames(topics));
    if (!Polling.waitUntil(TOPIC_CREATION_TIMEOUT, this::areTopicsReadable)) {
      throw new IllegalStateException(
          getTopicNames(topics) + " are unreadable after " + TOPIC_CREATION_TIMEOUT);
    }
  }

  public void deleteTopics(List<Topic> topics) {
    getResult(
        admin.deleteTopics(getTopicNames(topics)).all(), "delete topics " + getTopicNames(topics));
  }

  /** Limits all later reads and writes of {@code topics} to the partitions of {@code part}. */
  public void selectPart(Part part, Topic... topics) {
    this.part = part;
    dividedTopics = Set.of(topics);
  }

  public boolean includesPartition(Topic topic, int partition) {
    return !dividedTopics.contains(topic) || part.containsIndex(partition);
  }

  public int getPartitionCount(Topic topic) {
    String name = getTopicName(topic);
    var description = admin.describeTopics(List.of(name)).topicNameValues().get(name);
    return getResult(description, "describe topic " + name).partitions().size();
  }

  /**
   * Returns each partition's last stable offset: the end of the log for a read_committed consumer.
   */
  public long[] fetchEndOffsets(Topic topic) {
    String name = getTopicName(topic);
    long[] offsets = new long[getPartitionCount(topic)];
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int partition = 0; partition < offsets.length; partition++) {
      request.put(new TopicPartition(name, partition), OffsetSpec.latest());
    }
    var response =
        admin.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED)).all();
    getResult(response, "list offsets of " + name)
        .forEach((partition, result) -> offsets[partition.partition()] = result.offset());
    return offsets;
  }

  /** Returns the sum of the offsets that {@code group} has committed. */
  public long sumGroupOffsets(String group) {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return getResult(offsets, "list offsets of group " + group).values().stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  @Override
  public void close() {
    admin.close();
  }

  private static Map<String, String> createTopicConfig(Topic topic, boolean logAppendTime) {
    boolean input = topic == Topic.READINGS || topic == Topic.FEEDER_EVENTS;
    return Map.of(
        "retention.ms",
        "-1",
        "message.timestamp.type",
        input && logAppendTime ? "LogAppendTime" : "CreateTime",
        "message.timestamp.before.max.ms",
        String.valueOf(Long.MAX_VALUE),
        "message.timestamp.after.max.ms",
        String.valueOf(Long.MAX_VALUE));
  }

  private boolean areTopicsReadable() {
    try {
      Arrays.stream(Topic.values()).forEach(this::fetchEndOffsets);
      return true;
    } catch (IllegalStateException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) {
        return false;
      }
      throw exception;
    }
  }

  private <T> T getResult(KafkaFuture<T> future, String operation) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException exception) {
      throw new IllegalStateException(
          "cannot " + operation + " at bootstrap-servers=" + bootstrapServers,
          exception.getCause());
    }
  }
}
