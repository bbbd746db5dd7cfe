package gridcheck.kafka;

import gridcheck.job.RecordKey;
import gridcheck.job.Topic;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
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
  private final Map<String, String> clientSettings;
  private final Admin admin;
  private final Map<Topic, Part> partsByTopic = new EnumMap<>(Topic.class);
  private Part keyPart = Part.ALL;

  public Cluster(String bootstrapServers, String topicPrefix) {
    this(bootstrapServers, topicPrefix, Map.of());
  }

  public Cluster(String bootstrapServers, String topicPrefix, Map<String, String> clientSettings) {
    this.clientSettings = clientSettings;
    this.bootstrapServers = bootstrapServers;
    this.topicPrefix = topicPrefix;
    this.admin = Admin.create(createClientConfig());
  }

  public Map<String, Object> createClientConfig() {
    Map<String, Object> config = new HashMap<>(clientSettings);
    config.put("bootstrap.servers", bootstrapServers);
    config.put("enable.metrics.push", false);
    return config;
  }

  public String getTopicName(Topic topic) {
    return topicPrefix + topic.getBaseName();
  }

  public List<String> getTopicNames(List<Topic> topics) {
    return topics.stream().map(this::getTopicName).toList();
  }

  /** Creates topics and returns when every partition has a leader. Fails if one exists. */
  public void createTopics(
      List<Topic> topics,
      ToIntFunction<Topic> partitionCounts,
      short replicationFactor,
      boolean logAppendTime) {
    List<NewTopic> newTopics =
        topics.stream()
            .map(
                topic ->
                    new NewTopic(
                            getTopicName(topic),
                            partitionCounts.applyAsInt(topic),
                            replicationFactor)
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

  /** Deletes the records below {@code offsets} in the partitions that match {@code filter}. */
  public void deleteRecords(Topic topic, long[] offsets, IntPredicate filter) {
    Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
    for (int partition = 0; partition < offsets.length; partition++) {
      if (filter.test(partition)) {
        request.put(
            new TopicPartition(getTopicName(topic), partition),
            RecordsToDelete.beforeOffset(offsets[partition]));
      }
    }
    getResult(admin.deleteRecords(request).all(), "delete records of " + getTopicName(topic));
  }

  /** Limits all later reads and writes of {@code topics} to the partitions of {@code part}. */
  public void selectPart(Part part, Topic... topics) {
    Arrays.stream(topics).forEach(topic -> partsByTopic.put(topic, part));
  }

  /** Selects the partitions of the readings and the output that hold the keys of {@code part}. */
  public void selectKeys(Part part) {
    int partitionCount = getPartitionCount(Topic.READINGS);
    if (partitionCount % part.count() != 0) {
      throw new IllegalArgumentException(
          "parts="
              + part.count()
              + " does not divide the readings' partitionCount="
              + partitionCount);
    }
    for (Topic topic : List.of(Topic.READINGS, Topic.ALERTS, Topic.WINDOWS, Topic.REJECTS)) {
      int count =
          BigInteger.valueOf(part.count())
              .gcd(BigInteger.valueOf(getPartitionCount(topic)))
              .intValue();
      selectPart(new Part(part.index() % count, count), topic);
    }
    keyPart = part;
  }

  /** Returns false for a key outside the part of {@link #selectKeys}. */
  public boolean includesKey(RecordKey key) {
    return key.isNull() || keyPart.containsIndex(key.getPartition(keyPart.count()));
  }

  public boolean includesPartition(Topic topic, int partition) {
    return partsByTopic.getOrDefault(topic, Part.ALL).containsIndex(partition);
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

  /** Returns the group's offsets in {@code topic}, by partition. */
  public Map<Integer, Long> fetchGroupOffsets(String group, Topic topic) {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return getResult(offsets, "list offsets of group " + group).entrySet().stream()
        .filter(entry -> entry.getKey().topic().equals(getTopicName(topic)))
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().partition(), entry -> entry.getValue().offset()));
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
