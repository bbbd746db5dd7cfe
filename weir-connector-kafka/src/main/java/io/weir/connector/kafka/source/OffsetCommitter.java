package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.PendingRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;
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
 * <p>Each offset's metadata names its attempt, and a committer first reads whether a later one has
 * replaced it. An earlier attempt may pause after that read. So after its first commit, a committer
 * removes the earlier attempts from the group, until a further read still shows its own attempt.
 */
final class OffsetCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffsetCommitter.class);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Unchanged offsets are repeated, since they expire and an older attempt may overwrite them. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After a longer time, as after a pause, a later attempt may have committed since the read. */
  private static final long MAX_READ_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long OBSERVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Pattern METADATA =
      Pattern.compile("weir jobSequence=(\\d{1,18}) attempt=(\\d{1,9})");

  private static final int FAILURES_PER_WARNING = 20;
  private static final long POLL_MILLIS = 100;

  /**
   * Withholds commits, because {@link PositionValidator} takes a committed offset as evidence that
   * the job has read this cluster's log up to it.
   */
  @FunctionalInterface
  interface CommitGuard {
    boolean admitCommit(int partition, long storedOffset, long nextOffset);
  }

  private final String topic;
  private final String group;
  private final ConnectorContext context;
  private final CommitGuard guard;
  private final GroupMembership membership;
  private final SuccessorTracker successors;
  private final Supplier<Map<Integer, Long>> readOffsets;

  /** The partitions for which no earlier attempt can still commit. */
  private final Set<Integer> fencedPartitions = new HashSet<>();

  private volatile Map<Integer, Long> acknowledged = Map.of();
  private Map<Integer, Long> committed = Map.of();
  private @Nullable Node coordinator;
  private long lastAttemptNanos = System.nanoTime();
  private boolean inFlight;
  private boolean observationStarted;
  private boolean replacedSuccessor;
  private int failureCount;

  OffsetCommitter(
      String topic,
      String group,
      ConnectorContext context,
      CommitGuard guard,
      Supplier<Map<Integer, Long>> readOffsets) {
    successors = new SuccessorTracker(context.jobSequence(), readOffsets);
    this.readOffsets = readOffsets;
    this.guard = guard;
    this.topic = topic;
    this.context = context;
    this.group = group;
    membership = new GroupMembership(group, context);
  }

  /**
   * Returns the offset of {@code group}, or -1 if it has none or may not be read.
   *
   * @param requiresMetadata true to ignore an offset that does not name an attempt
   */
  static long fetchCommittedOffset(
      BrokerClient client, String group, TopicPartition partition, boolean requiresMetadata)
      throws IOException {
    return fetchCommit(client, group, partition)
        .filter(each -> !requiresMetadata || matchMetadata(each).matches())
        .map(OffsetFetchResponsePartitions::committedOffset)
        .orElse(-1L);
  }

  /** Returns the offsets of those {@code partitions} for which {@code group} has one. */
  static Map<Integer, Long> fetchGroupOffsets(
      BrokerClient client, String group, String topic, Set<Integer> partitions) throws IOException {
    OffsetFetchResponse response =
        client.sendRequest(
            client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group),
            createFetchRequest(group, topic, partitions));
    var offsets = new HashMap<Integer, Long>();
    for (OffsetFetchResponsePartitions stored : streamOffsets(response, group).toList()) {
      BrokerClient.checkError(stored.errorCode(), "read the offsets of group=" + group);
      if (stored.committedOffset() >= 0) {
        offsets.put(stored.partitionIndex(), stored.committedOffset());
      }
    }
    return offsets;
  }

  /** The result is empty if {@code group} may not be read. */
  static Optional<OffsetFetchResponsePartitions> fetchCommit(
      BrokerClient client, String group, TopicPartition partition) throws IOException {
    try {
      OffsetFetchResponse response =
          client.sendRequest(
              client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group),
              createFetchRequest(group, partition.topic(), Set.of(partition.partition())));
      return streamOffsets(response, group).findFirst();
    } catch (IllegalStateException exception) {
      LOGGER.warn("cannot read the offsets of group={}: {}", group, exception.toString());
      return Optional.empty();
    }
  }

  static OffsetCommitRequest.Builder createCommitRequest(
      OffsetCommitRequestData commit,
      String topic,
      List<OffsetCommitRequestData.OffsetCommitRequestPartition> partitions) {
    var topicOffsets =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(topic)
            .setPartitions(partitions);
    return OffsetCommitRequest.Builder.forTopicNames(commit.setTopics(List.of(topicOffsets)));
  }

  static void checkCommit(OffsetCommitResponse response, String topic) throws IOException {
    for (Errors error : response.errorCounts().keySet()) {
      BrokerClient.checkError(error.code(), "commit the offsets of topic=" + topic);
    }
  }

  /** Thread-safe. */
  void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    acknowledged = nextOffsets;
  }

  /** Thread-safe. */
  Runnable createCommitCallback() {
    return successors.createCommitCallback();
  }

  void forgetCoordinator() {
    coordinator = null;
    inFlight = false;
  }

  boolean hasUnansweredCommit() {
    return membership.hasUnansweredCommit();
  }

  /** The first call must precede the first fetch. */
  void commitIfDue(BrokerClient client) throws IOException {
    if (!observationStarted) {
      observationStarted = true;
      observeWriters(client);
    }
    long elapsedNanos = System.nanoTime() - lastAttemptNanos;
    if (!inFlight
        && elapsedNanos >= INTERVAL_NANOS
        && (elapsedNanos >= REFRESH_INTERVAL_NANOS || !acknowledged.equals(committed))) {
      commitLatest(client);
    }
  }

  /** Commits the latest offsets, and starts to leave the group. */
  void finishCommits(BrokerClient client) throws IOException {
    awaitCommit(client);
    commitLatest(client);
    awaitCommit(client);
    if (membership.hasJoined()) {
      startStep(client, membership.createOwnRemoval(), _ -> {});
    }
  }

  /** Starts the requests. */
  void commitLatest(BrokerClient client) {
    startCommit(client, false);
  }

  /** Makes a backlog count for the {@link SuccessorTracker}. A slow coordinator is not awaited. */
  private void observeWriters(BrokerClient client) throws IOException {
    Set<Integer> partitions = readOffsets.get().keySet();
    // A backup activates a job with a further attempt.
    if (context.attempt() == 1 || partitions.isEmpty()) {
      return;
    }
    startStep(
        client,
        createFetchRequest(group, topic, partitions),
        read ->
            streamOffsets(read.getResponse(), group)
                .map(OffsetCommitter::matchMetadata)
                .filter(Matcher::matches)
                .forEach(writer -> successors.observeWriter(Long.parseLong(writer.group(1)))));
    long startNanos = System.nanoTime();
    while (inFlight && System.nanoTime() - startNanos < OBSERVATION_TIMEOUT_NANOS) {
      client.pollResponses(POLL_MILLIS);
    }
  }

  private void awaitCommit(BrokerClient client) throws IOException {
    while (inFlight) {
      client.pollResponses(POLL_MILLIS);
    }
  }

  private void startCommit(BrokerClient client, boolean followsRemoval) {
    Map<Integer, Long> offsets = acknowledged;
    if (offsets.isEmpty()) {
      return;
    }
    if (hasUnansweredCommit()) {
      // That commit must not overwrite this one. The next heartbeats join under a new id.
      removeMember(
          client,
          membership.createOwnRemoval(),
          () -> {
            membership.markCommitResolved();
            startCommit(client, followsRemoval);
          });
      lastAttemptNanos = System.nanoTime();
      return;
    }
    startStep(
        client,
        membership.createHeartbeat(),
        heartbeat -> {
          if (!membership.acceptHeartbeat(heartbeat)) {
            startCommit(client, followsRemoval);
            return;
          }
          long startNanos = System.nanoTime();
          startStep(
              client,
              createFetchRequest(group, topic, offsets.keySet()),
              read ->
                  commitUnlessReplaced(
                      client,
                      streamOffsets(read.getResponse(), group).toList(),
                      offsets,
                      startNanos,
                      followsRemoval));
        });
    lastAttemptNanos = System.nanoTime();
  }

  /** An unreachable coordinator does not interrupt the fetches that share the client. */
  private void startStep(
      BrokerClient client,
      AbstractRequest.Builder<?> request,
      BrokerClient.ResponseHandler<PendingRequest> nextStep) {
    try {
      if (coordinator == null) {
        coordinator = client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group);
      }
      inFlight = true;
      client.startFallibleRequest(
          coordinator,
          request,
          outcome -> {
            inFlight = false;
            try {
              nextStep.handleResponse(outcome);
            } catch (IOException | IllegalStateException exception) {
              handleFailure(exception.toString());
            }
          });
    } catch (IOException | IllegalStateException exception) {
      handleFailure(exception.toString());
    }
  }

  private static Stream<OffsetFetchResponsePartitions> streamOffsets(
      OffsetFetchResponse response, String group) throws IOException {
    var stored = response.group(group);
    BrokerClient.checkError(stored.errorCode(), "read the offsets of group=" + group);
    return stored.topics().stream().flatMap(each -> each.partitions().stream());
  }

  private static Matcher matchMetadata(OffsetFetchResponsePartitions stored) {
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
      List<OffsetFetchResponsePartitions> stored,
      Map<Integer, Long> offsets,
      long startNanos,
      boolean followsRemoval)
      throws IOException {
    var partitions = new ArrayList<OffsetCommitRequestData.OffsetCommitRequestPartition>();
    var admitted = new HashMap<>(offsets);
    for (OffsetFetchResponsePartitions partition : stored) {
      BrokerClient.checkError(partition.errorCode(), "read the offsets of topic=" + topic);
      long offset = requireNonNull(offsets.get(partition.partitionIndex()));
      if (!guard.admitCommit(partition.partitionIndex(), partition.committedOffset(), offset)) {
        admitted.remove(partition.partitionIndex());
        continue;
      }
      Matcher writer = matchMetadata(partition);
      boolean active =
          writer.matches() && successors.observeWriter(Long.parseLong(writer.group(1)));
      boolean current = active && !membership.isEarlierAttempt(writer);
      if (current && followsRemoval) {
        fencedPartitions.add(partition.partitionIndex());
      }
      if (!active || !isReplaced(partition, offset)) {
        // Another region's higher attempt stays, since it excludes that region's earlier ones.
        partitions.add(
            new OffsetCommitRequestData.OffsetCommitRequestPartition()
                .setPartitionIndex(partition.partitionIndex())
                .setCommittedOffset(offset)
                .setCommittedMetadata(
                    current
                        ? partition.metadata()
                        : "weir jobSequence="
                            + context.jobSequence()
                            + " attempt="
                            + context.attempt()));
      }
    }
    if (partitions.isEmpty()) {
      completeCommit(client, admitted);
    } else if (System.nanoTime() - startNanos > MAX_READ_AGE_NANOS) {
      throw new IOException("the read of the offsets is too old");
    } else {
      startStep(
          client,
          createCommitRequest(membership.createCommit(), topic, partitions),
          outcome -> {
            OffsetCommitResponse response = outcome.getResponse();
            membership.markCommitResolved();
            checkCommit(response, topic);
            completeCommit(client, admitted);
          });
    }
  }

  private void completeCommit(BrokerClient client, Map<Integer, Long> offsets) {
    if (!successors.completeCommit(offsets)) {
      fenceEarlierAttempts(client, offsets);
    } else if (replacedSuccessor && membership.hasJoined()) {
      // A later job that commits again may be running. Its member alone does not show that, since
      // the member of a terminated worker remains until its session timeout.
      startStep(
          client,
          membership.createMemberQuery(),
          outcome -> {
            if (membership.hasLaterJob(outcome.getResponse())) {
              fenceEarlierAttempts(client, offsets);
            } else {
              replaceSuccessor(client);
            }
          });
    } else {
      replaceSuccessor(client);
    }
  }

  private void replaceSuccessor(BrokerClient client) {
    successors.markEnded();
    replacedSuccessor = true;
    fencedPartitions.clear();
    startCommit(client, false);
  }

  private void fenceEarlierAttempts(BrokerClient client, Map<Integer, Long> offsets) {
    if (membership.hasJoined() && !fencedPartitions.containsAll(offsets.keySet())) {
      startStep(
          client,
          membership.createMemberQuery(),
          outcome -> removeMembers(client, membership.listEarlierMemberIds(outcome.getResponse())));
    } else {
      committed = offsets;
      failureCount = 0;
    }
  }

  private void removeMembers(BrokerClient client, List<String> memberIds) {
    if (memberIds.isEmpty()) {
      startCommit(client, true);
      return;
    }
    removeMember(
        client,
        membership.createRemoval(memberIds.getFirst()),
        () -> removeMembers(client, memberIds.subList(1, memberIds.size())));
  }

  private void removeMember(
      BrokerClient client, AbstractRequest.Builder<?> removal, Runnable nextStep) {
    startStep(
        client,
        removal,
        outcome -> {
          short errorCode =
              outcome.<ConsumerGroupHeartbeatResponse>getResponse().data().errorCode();
          if (errorCode != Errors.UNKNOWN_MEMBER_ID.code()) {
            BrokerClient.checkError(errorCode, "remove a member of group=" + group);
          }
          nextStep.run();
        });
  }

  /** Regions count their attempts separately, so a higher attempt yields to a higher offset. */
  private boolean isReplaced(OffsetFetchResponsePartitions stored, long offset) {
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

  private void handleFailure(String cause) {
    coordinator = null;
    if (++failureCount % FAILURES_PER_WARNING == 0) {
      LOGGER.warn("retrying to commit the offsets of group={}: {}", group, cause);
    }
  }
}
