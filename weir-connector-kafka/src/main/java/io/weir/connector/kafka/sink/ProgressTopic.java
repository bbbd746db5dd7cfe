package io.weir.connector.kafka.sink;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_DELETE;
import static org.apache.kafka.common.config.TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.SEGMENT_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.TopicAdministration;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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
      BrokerClient client, String name, int shardCount, TopicDefinition output) throws IOException {
    createTopic(client, name, shardCount, output);
    TopicDefinition progress = TopicDefinition.fetchDefinition(client, name);
    Map<String, String> corrections = findCorrections(progress, output);
    if (!corrections.isEmpty() || progress.getReplicaCount() < output.getReplicaCount()) {
      correctTopic(client, progress, output, corrections);
    }
    raiseCompactionLag(client, progress);
    return progress;
  }

  private static void correctTopic(
      BrokerClient client,
      TopicDefinition progress,
      TopicDefinition output,
      Map<String, String> corrections)
      throws IOException {
    String requirement =
        "progress topic %s with replicaCount=%d does not match the durability of topic %s, and needs replicaCount=%d and the settings %s"
            .formatted(
                progress.name(),
                progress.getReplicaCount(),
                output.name(),
                output.getReplicaCount(),
                corrections);
    try {
      int replicaCount = fetchTargetReplicaCount(client, output);
      if (!corrections.isEmpty() || progress.getReplicaCount() < replicaCount) {
        LOGGER.warn("{}; applying them", requirement);
        TopicAdministration.alterConfiguration(client, progress.name(), corrections);
        addReplicas(client, progress, output, replicaCount);
      }
    } catch (IOException | IllegalStateException exception) {
      // A reassignment that this client may not list can have inflated the output's replica count.
      if (!corrections.isEmpty() || progress.getReplicaCount() < output.inSyncCount()) {
        throw new IOException(requirement + "; " + exception.getMessage(), exception);
      }
    }
  }

  /** A partition that is being reassigned lists both its old and its new replicas. */
  private static int fetchTargetReplicaCount(BrokerClient client, TopicDefinition output)
      throws IOException {
    int targetCount = TopicAdministration.fetchMinTargetReplicaCount(client, output.layout());
    // A reassignment may have ended since the output's metadata.
    int currentCount = TopicDefinition.fetchDefinition(client, output.name()).getReplicaCount();
    return Math.min(output.getReplicaCount(), Math.min(targetCount, currentCount));
  }

  /** The topics of release 0.1.0 lack the setting, and their jobs may lack the permission. */
  private static void raiseCompactionLag(BrokerClient client, TopicDefinition progress) {
    String lagMillis = progress.configuration().get(MIN_COMPACTION_LAG_MS_CONFIG);
    if (lagMillis == null
        || Long.parseLong(lagMillis) >= COMPACTION_LAG_MILLIS
        || REFUSED_TOPIC_NAMES.contains(progress.name())) {
      return;
    }
    var correction = Map.of(MIN_COMPACTION_LAG_MS_CONFIG, Long.toString(COMPACTION_LAG_MILLIS));
    try {
      TopicAdministration.alterConfiguration(client, progress.name(), correction);
    } catch (IOException | IllegalStateException exception) {
      REFUSED_TOPIC_NAMES.add(progress.name());
      LOGGER.warn(
          "cannot apply {} to progress topic {}, so compaction may remove a record that the recovery from a partial commit needs: {}",
          correction,
          progress.name(),
          exception.getMessage());
    }
  }

  private static void createTopic(
      BrokerClient client, String name, int shardCount, TopicDefinition output) throws IOException {
    var required = Map.of(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    var preferred = new HashMap<>(output.configuration());
    preferred.keySet().retainAll(List.of(MIN_IN_SYNC_REPLICAS_CONFIG));
    preferred.put(SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
    preferred.put(MIN_COMPACTION_LAG_MS_CONFIG, Long.toString(COMPACTION_LAG_MILLIS));
    if (output.configuration().isEmpty()) {
      // The output may have disabled the broker's unclean elections.
      preferred.put(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    }
    preferred.putAll(required);
    boolean exists = client.fetchMetadata(name).errors().isEmpty();
    int replicaCount = exists ? output.getReplicaCount() : fetchTargetReplicaCount(client, output);
    try {
      client.ensureTopic(name, shardCount, replicaCount, preferred);
    } catch (IllegalStateException exception) {
      if (!(exception.getCause() instanceof PolicyViolationException
          || exception.getCause() instanceof InvalidConfigurationException)) {
        throw exception;
      }
      client.ensureTopic(name, shardCount, replicaCount, required);
    }
  }

  private static Map<String, String> findCorrections(
      TopicDefinition progress, TopicDefinition output) {
    Map<String, String> actual = progress.configuration();
    var corrections = new TreeMap<String, String>();
    if (actual.getOrDefault(CLEANUP_POLICY_CONFIG, "").contains(CLEANUP_POLICY_DELETE)) {
      corrections.put(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    }
    if (allowsUncleanElection(progress) && !allowsUncleanElection(output)) {
      corrections.put(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    }
    if (output.configuration().isEmpty()) {
      // Without DescribeConfigs, the output's min.insync.replicas is unknown, and need not be 1.
      return corrections;
    }
    int minInSyncCount = output.getInt(MIN_IN_SYNC_REPLICAS_CONFIG, 1);
    int actualCount = progress.getInt(MIN_IN_SYNC_REPLICAS_CONFIG, minInSyncCount);
    boolean unwritable = progress.inSyncCount() < Math.min(actualCount, progress.getReplicaCount());
    if (actualCount < minInSyncCount || (actualCount > minInSyncCount && unwritable)) {
      corrections.put(MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(minInSyncCount));
    }
    return corrections;
  }

  private static boolean allowsUncleanElection(TopicDefinition topic) {
    return Boolean.parseBoolean(topic.configuration().get(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
  }

  /** Takes the new replicas from an output partition, which preserves its spread over racks. */
  private static void addReplicas(
      BrokerClient client, TopicDefinition progress, TopicDefinition output, int replicaCount)
      throws IOException {
    var assignments = new HashMap<Integer, List<Integer>>();
    for (int partition = 0; partition < progress.replicas().size(); partition++) {
      List<Integer> current = progress.replicas().get(partition);
      List<Integer> candidates = output.replicas().get(partition % output.replicas().size());
      if (current.size() < replicaCount) {
        var replicas = Stream.concat(current.stream(), candidates.stream()).distinct();
        assignments.put(partition, replicas.limit(replicaCount).toList());
      }
    }
    TopicAdministration.reassignPartitions(client, progress.name(), assignments);
  }
}
