package io.weir.connector.kafka;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the latest acknowledged offsets to a consumer group, a few times a second. The job never
 * reads them back, so a failure does not stop it.
 */
final class OffsetCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffsetCommitter.class);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Unchanged offsets are repeated, since they expire and an older attempt may overwrite them. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int FAILURES_PER_WARNING = 20;

  private final String topic;
  private final String group;
  private volatile Map<Integer, Long> acknowledged = Map.of();
  private Map<Integer, Long> committed = Map.of();
  private @Nullable Node coordinator;
  private long lastAttemptNanos = System.nanoTime();
  private boolean inFlight;
  private int failureCount;

  OffsetCommitter(String topic, String group) {
    this.topic = topic;
    this.group = group;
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
    Map<Integer, Long> offsets = acknowledged;
    if (offsets.isEmpty()) {
      return;
    }
    try {
      if (coordinator == null) {
        coordinator = client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group);
      }
      client.startFallibleRequest(
          coordinator, createRequest(offsets), outcome -> handleOutcome(outcome, offsets));
      inFlight = true;
    } catch (IOException | IllegalStateException exception) {
      handleFailure(exception.toString());
    }
    lastAttemptNanos = System.nanoTime();
  }

  private OffsetCommitRequest.Builder createRequest(Map<Integer, Long> offsets) {
    var partitions =
        offsets.entrySet().stream()
            .map(
                offset ->
                    new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(offset.getKey())
                        .setCommittedOffset(offset.getValue()))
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
