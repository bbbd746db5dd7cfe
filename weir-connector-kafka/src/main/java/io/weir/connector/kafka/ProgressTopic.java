package io.weir.connector.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_DELETE;
import static org.apache.kafka.common.config.TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.SEGMENT_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a sink's progress topic as durable as its output topic. */
final class ProgressTopic {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProgressTopic.class);

  /** Bounds the active segment, which is never compacted. */
  private static final int SEGMENT_BYTES = 64 * 1024 * 1024;

  /** Retains the aborted records that a recovery reads, if a segment has ended just after them. */
  private static final long COMPACTION_LAG_MILLIS = 3_600_000;

  /** Topics whose compaction lag could not be raised. Later openings do not wait for a retry. */
  private static final Set<String> REFUSED_TOPIC_NAMES = ConcurrentHashMap.newKeySet();

  private ProgressTopic() {}

  /**
   * Creates the topic {@code name} unless it exists, and corrects one that could lose a record or
   * that refuses writes which the output accepts.
   *
   * @throws IOException if the cluster refuses the correction, so that an operator must make it
   */
  static TopicDefinition ensureTopic(
      KafkaSettings settings,
      BrokerClient client,
      String name,
      int shardCount,
      TopicDefinition output)
      throws IOException {
    createTopic(client, name, shardCount, output);
    TopicDefinition progress = TopicDefinition.fetchDefinition(client, name);
    Map<String, String> corrections = findCorrections(progress, output);
    if (!corrections.isEmpty() || progress.getReplicaCount() < output.getReplicaCount()) {
      String requirement =
          "progress topic %s with replicaCount=%d does not match the durability of topic %s, and needs replicaCount=%d and the settings %s"
              .formatted(
                  name,
                  progress.getReplicaCount(),
                  output.name(),
                  output.getReplicaCount(),
                  corrections);
      LOGGER.warn("{}; applying them", requirement);
      try (Admin admin = settings.createAdmin()) {
        alterConfiguration(admin, name, corrections);
        addReplicas(admin, progress, output);
      } catch (CompletionException exception) {
        // A reassignment that this client may not list can have inflated the output's replica
        // count.
        if (!corrections.isEmpty() || progress.getReplicaCount() < output.inSyncCount()) {
          throw new IOException(requirement + "; cannot apply them: " + exception.getCause());
        }
      }
    }
    raiseCompactionLag(settings, progress);
    return progress;
  }

  /** The topics of release 0.1.0 lack the setting, and their jobs may lack the permission. */
  private static void raiseCompactionLag(KafkaSettings settings, TopicDefinition progress) {
    String lagMillis = progress.configuration().get(MIN_COMPACTION_LAG_MS_CONFIG);
    if (lagMillis == null
        || Long.parseLong(lagMillis) >= COMPACTION_LAG_MILLIS
        || REFUSED_TOPIC_NAMES.contains(progress.name())) {
      return;
    }
    var correction = Map.of(MIN_COMPACTION_LAG_MS_CONFIG, Long.toString(COMPACTION_LAG_MILLIS));
    try (Admin admin = settings.createAdmin()) {
      alterConfiguration(admin, progress.name(), correction);
    } catch (CompletionException exception) {
      REFUSED_TOPIC_NAMES.add(progress.name());
      LOGGER.warn(
          "cannot apply {} to progress topic {}, so compaction may remove a record that the recovery from a partial commit needs: {}",
          correction,
          progress.name(),
          String.valueOf(exception.getCause()));
    }
  }

  private static void createTopic(
      BrokerClient client, String name, int shardCount, TopicDefinition output) throws IOException {
    var required = Map.of(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    var preferred = new HashMap<>(output.configuration());
    preferred.keySet().retainAll(List.of(MIN_IN_SYNC_REPLICAS_CONFIG));
    preferred.put(SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
    preferred.put(MIN_COMPACTION_LAG_MS_CONFIG, Long.toString(COMPACTION_LAG_MILLIS));
    preferred.putAll(required);
    try {
      client.ensureTopic(name, shardCount, output.getReplicaCount(), preferred);
    } catch (IllegalStateException exception) {
      if (!(exception.getCause() instanceof PolicyViolationException
          || exception.getCause() instanceof InvalidConfigurationException)) {
        throw exception;
      }
      client.ensureTopic(name, shardCount, output.getReplicaCount(), required);
    }
  }

  private static Map<String, String> findCorrections(
      TopicDefinition progress, TopicDefinition output) {
    Map<String, String> actual = progress.configuration();
    var corrections = new TreeMap<String, String>();
    if (actual.getOrDefault(CLEANUP_POLICY_CONFIG, "").contains(CLEANUP_POLICY_DELETE)) {
      corrections.put(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    }
    int minInSyncCount = output.getInt(MIN_IN_SYNC_REPLICAS_CONFIG, 1);
    int actualCount = progress.getInt(MIN_IN_SYNC_REPLICAS_CONFIG, minInSyncCount);
    boolean unwritable = progress.inSyncCount() < Math.min(actualCount, progress.getReplicaCount());
    if (actualCount < minInSyncCount || (actualCount > minInSyncCount && unwritable)) {
      corrections.put(MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(minInSyncCount));
    }
    if (allowsUncleanElection(progress) && !allowsUncleanElection(output)) {
      corrections.put(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    }
    return corrections;
  }

  private static boolean allowsUncleanElection(TopicDefinition topic) {
    return Boolean.parseBoolean(topic.configuration().get(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
  }

  private static void alterConfiguration(Admin admin, String topic, Map<String, String> settings) {
    List<AlterConfigOp> operations =
        settings.entrySet().stream()
            .map(setting -> new ConfigEntry(setting.getKey(), setting.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    if (!operations.isEmpty()) {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      getResult(admin.incrementalAlterConfigs(Map.of(resource, operations)).all());
    }
  }

  /** Takes the new replicas from an output partition, which preserves its spread over racks. */
  private static void addReplicas(Admin admin, TopicDefinition progress, TopicDefinition output) {
    if (progress.getReplicaCount() >= output.getReplicaCount()) {
      return;
    }
    // A partition that is being reassigned lists both its old and its new replicas.
    int replicaCount =
        getResult(
                admin
                    .listPartitionReassignments(output.getLeadersByPartition().keySet())
                    .reassignments())
            .values()
            .stream()
            .mapToInt(each -> each.replicas().size() - each.removingReplicas().size())
            .reduce(output.getReplicaCount(), Math::min);
    var assignments = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
    for (int partition = 0; partition < progress.replicas().size(); partition++) {
      List<Integer> current = progress.replicas().get(partition);
      List<Integer> candidates = output.replicas().get(partition % output.replicas().size());
      if (current.size() < replicaCount) {
        var replicas = Stream.concat(current.stream(), candidates.stream()).distinct();
        assignments.put(
            new TopicPartition(progress.name(), partition),
            Optional.of(new NewPartitionReassignment(replicas.limit(replicaCount).toList())));
      }
    }
    getResult(admin.alterPartitionReassignments(assignments).all());
  }

  private static <T> T getResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
