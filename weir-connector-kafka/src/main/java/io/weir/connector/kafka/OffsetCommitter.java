package io.weir.connector.kafka;

import io.weir.api.connector.ConnectorContext;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the latest acknowledged offsets to a consumer group, a few times a second. The job never
 * continues from them, so a failure does not stop it.
 *
 * <p>Kafka fences no commit from outside a group's members. So each offset's metadata names its
 * attempt, and a committer first reads whether a later one has replaced it.
 */
final class OffsetCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffsetCommitter.class);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Unchanged offsets are repeated, since they expire and an older attempt may overwrite them. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After a longer time, as after a pause, a later attempt may have committed since the read. */
  private static final long MAX_READ_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Pattern METADATA =
      Pattern.compile("weir jobSequence=(\\d{1,18}) attempt=(\\d{1,9})");

  private static final int FAILURES_PER_WARNING = 20;

  private final String topic;
  private final String group;
  private final ConnectorContext context;
  private final Supplier<List<Integer>> unvalidatedPartitions;
  private volatile Map<Integer, Long> acknowledged = Map.of();
  private Map<Integer, Long> committed = Map.of();
  private @Nullable Node coordinator;
  private long lastAttemptNanos = System.nanoTime();
  private boolean inFlight;
  private int failureCount;

  /**
   * The {@code unvalidatedPartitions} get no commit, because {@link PositionValidator} takes a
   * committed offset as evidence that the job has read this cluster's log up to it.
   */
  OffsetCommitter(
      String topic,
      String group,
      ConnectorContext context,
      Supplier<List<Integer>> unvalidatedPartitions) {
    this.unvalidatedPartitions = unvalidatedPartitions;
    this.topic = topic;
    this.context = context;
    this.group = group;
  }

  /**
   * Returns the offset of {@code group}, or -1 if it has none or may not be read.
   *
   * @param requiresMetadata true to ignore an offset that does not name an attempt
   */
  static long fetchCommittedOffset(
      BrokerClient client, String group, TopicPartition partition, boolean requiresMetadata)
      throws IOException {
    try {
      OffsetFetchResponse response =
          client.sendRequest(
              client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group),
              createFetchRequest(group, partition.topic(), Set.of(partition.partition())));
      return streamOffsets(response, group)
          .filter(each -> !requiresMetadata || matchMetadata(each).matches())
          .mapToLong(OffsetFetchResponseData.OffsetFetchResponsePartitions::committedOffset)
          .findFirst()
          .orElse(-1);
    } catch (IllegalStateException exception) {
      LOGGER.warn("cannot read the offsets of group={}: {}", group, exception.toString());
      return -1;
    }
  }

  /** Thread-safe. */
  void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    acknowledged = nextOffsets;
  }

  void forgetCoordinator() {
    coordinator = null;
    inFlight = false;
  }

  void commitIfDue(BrokerClient client) {
    long elapsedNanos = System.nanoTime() - lastAttemptNanos;
    if (!inFlight
        && elapsedNanos >= INTERVAL_NANOS
        && (elapsedNanos >= REFRESH_INTERVAL_NANOS || !acknowledged.equals(committed))) {
      commitLatest(client);
    }
  }

  /** Starts the request. */
  void commitLatest(BrokerClient client) {
    var offsets = new HashMap<>(acknowledged);
    unvalidatedPartitions.get().forEach(offsets::remove);
    if (offsets.isEmpty()) {
      return;
    }
    try {
      if (coordinator == null) {
        coordinator = client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group);
      }
      Node node = coordinator;
      long startNanos = System.nanoTime();
      client.startFallibleRequest(
          node,
          createFetchRequest(group, topic, offsets.keySet()),
          outcome -> commitUnlessReplaced(client, node, outcome, offsets, startNanos));
      inFlight = true;
    } catch (IOException | IllegalStateException exception) {
      handleFailure(exception.toString());
    }
    lastAttemptNanos = System.nanoTime();
  }

  private static Stream<OffsetFetchResponseData.OffsetFetchResponsePartitions> streamOffsets(
      OffsetFetchResponse response, String group) throws IOException {
    var stored = response.group(group);
    BrokerClient.checkError(stored.errorCode(), "read the offsets of group=" + group);
    return stored.topics().stream().flatMap(each -> each.partitions().stream());
  }

  private static Matcher matchMetadata(
      OffsetFetchResponseData.OffsetFetchResponsePartitions stored) {
    return METADATA.matcher(Objects.requireNonNullElse(stored.metadata(), ""));
  }

  private static OffsetFetchRequest.Builder createFetchRequest(
      String group, String topic, Set<Integer> partitions) {
    var topicPartitions =
        new OffsetFetchRequestData.OffsetFetchRequestTopics()
            .setName(topic)
            .setPartitionIndexes(List.copyOf(partitions));
    var request =
        new OffsetFetchRequestData.OffsetFetchRequestGroup()
            .setGroupId(group)
            .setTopics(List.of(topicPartitions));
    return OffsetFetchRequest.Builder.forTopicNames(
        new OffsetFetchRequestData().setGroups(List.of(request)), false);
  }

  private void commitUnlessReplaced(
      BrokerClient client,
      Node node,
      PendingRequest read,
      Map<Integer, Long> offsets,
      long startNanos) {
    inFlight = false;
    var remaining = new HashMap<>(offsets);
    try {
      streamOffsets(read.getResponse(), group)
          .filter(each -> isReplaced(each, offsets.getOrDefault(each.partitionIndex(), 0L)))
          .forEach(each -> remaining.remove(each.partitionIndex()));
    } catch (IOException | IllegalStateException exception) {
      handleFailure(exception.toString());
      return;
    }
    if (remaining.isEmpty()) {
      committed = offsets;
    } else if (System.nanoTime() - startNanos > MAX_READ_AGE_NANOS) {
      handleFailure("the read of the offsets is too old");
    } else {
      client.startFallibleRequest(
          node, createRequest(remaining), outcome -> handleOutcome(outcome, offsets));
      inFlight = true;
    }
  }

  /** Regions count their attempts separately, so a higher attempt yields to a higher offset. */
  private boolean isReplaced(
      OffsetFetchResponseData.OffsetFetchResponsePartitions stored, long offset) {
    Matcher writer = matchMetadata(stored);
    if (!writer.matches()) {
      return false;
    }
    long jobSequence = Long.parseLong(writer.group(1));
    return jobSequence > context.jobSequence()
        || (jobSequence == context.jobSequence()
            && Integer.parseInt(writer.group(2)) > context.attempt()
            && stored.committedOffset() >= offset);
  }

  private OffsetCommitRequest.Builder createRequest(Map<Integer, Long> offsets) {
    String metadata = "weir jobSequence=" + context.jobSequence() + " attempt=" + context.attempt();
    var partitions =
        offsets.entrySet().stream()
            .map(
                offset ->
                    new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(offset.getKey())
                        .setCommittedOffset(offset.getValue())
                        .setCommittedMetadata(metadata))
            .toList();
    var topicOffsets =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(topic)
            .setPartitions(partitions);
    return OffsetCommitRequest.Builder.forTopicNames(
        new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(topicOffsets)));
  }

  /** An unreachable coordinator does not interrupt the fetches that share the client. */
  private void handleOutcome(PendingRequest outcome, Map<Integer, Long> offsets) {
    inFlight = false;
    try {
      handleResponse(outcome.getResponse(), offsets);
    } catch (IOException exception) {
      handleFailure(exception.toString());
    }
  }

  private void handleResponse(OffsetCommitResponse response, Map<Integer, Long> offsets) {
    if (response.errorCounts().keySet().equals(Set.of(Errors.NONE))) {
      committed = offsets;
      failureCount = 0;
    } else {
      handleFailure(response.errorCounts().toString());
    }
  }

  private void handleFailure(String cause) {
    coordinator = null;
    if (++failureCount % FAILURES_PER_WARNING == 0) {
      LOGGER.warn("retrying to commit the offsets of group={}: {}", group, cause);
    }
  }
}
