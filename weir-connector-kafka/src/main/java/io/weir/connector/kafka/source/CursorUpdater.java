package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceReader;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.Route;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** Resolves the offsets of a topic's cursors, and validates the data that is fetched for them. */
final class CursorUpdater {
  private final String topic;
  private final boolean readsTombstones;
  private final PositionValidator validator;
  private final TombstoneRetention retention;
  private final long memoryBytes;
  private volatile boolean detectsGaps;

  CursorUpdater(String topic, String group, boolean readsTombstones, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    this.topic = topic;
    this.readsTombstones = readsTombstones;
    this.validator = new PositionValidator(topic, group);
    this.retention = new TombstoneRetention(topic, group);
  }

  void requestGapReports() {
    detectsGaps = true;
  }

  void checkTopicId(BrokerClient client, TopicLayout layout, PartitionCursor cursor)
      throws IOException {
    validator.checkTopicId(client, layout, cursor);
  }

  /** Takes a response of {@code broker} that lacks the records of the cursor's backlog. */
  void acceptWithheldBacklog(
      BrokerClient client, TopicLayout layout, Node broker, PartitionCursor cursor)
      throws IOException {
    if (!validator.validateLocalStart(client, layout, cursor)) {
      throw FetchResponses.createWithheldError(topic, cursor, broker);
    }
  }

  /** Must precede each fetch from {@code target}. */
  void refreshRetentionIfDue(BrokerClient client, FetchTarget target) {
    if (!readsTombstones && target.route() == Route.DATA) {
      // The broker responds in order, so the sample of this fetch has the setting.
      retention.startRefreshIfDue(client, target.broker());
    }
  }

  static void resolveEndOffsets(
      BrokerClient client, TopicLayout layout, List<PartitionCursor> selected) throws IOException {
    Map<Integer, PartitionCursor> unresolved =
        selected.stream()
            .filter(cursor -> cursor.endOffset == Long.MAX_VALUE)
            .collect(Collectors.toMap(cursor -> cursor.partition, cursor -> cursor));
    if (!unresolved.isEmpty()) {
      Map<Integer, Long> offsets =
          LogOffsets.fetchStableOffsets(client, layout, unresolved.keySet());
      unresolved.forEach(
          (partition, cursor) -> cursor.endOffset = requireNonNull(offsets.get(partition)));
    }
  }

  /** Replaces {@link SourceReader#EARLIEST_OFFSET}. Returns true if {@code cursor} had it. */
  boolean resolveStartOffset(BrokerClient client, Node leader, PartitionCursor cursor)
      throws IOException {
    if (cursor.offset != SourceReader.EARLIEST_OFFSET) {
      return false;
    }
    long startOffset = cursor.identity.startOffset();
    cursor.offset =
        startOffset >= 0
            ? startOffset
            : fetchOffset(client, leader, cursor, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    cursor.validation = PartitionCursor.Validation.DONE;
    return true;
  }

  /** Advances {@code cursor} by {@code data}. Returns the batches for the task, or null. */
  @Nullable FetchedBatches acceptData(
      BrokerClient client,
      TopicLayout layout,
      Node broker,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    if (FetchResponse.isPreferredReplica(data)) {
      cursor.acceptRedirection(layout, data);
      return null;
    }
    FetchResponses.confirmDivergence(client, layout, broker, cursor, data);
    FetchedBatches fetched;
    try {
      if (cursor.lastFetchWasScan) {
        cursor.acceptScan(
            topic,
            data,
            () ->
                fetchOffset(
                    client,
                    layout.leaders().get(cursor.partition),
                    cursor,
                    ListOffsetsRequest.LATEST_TIMESTAMP));
        return null;
      }
      if (!checkPosition(client, layout, cursor, data)) {
        return null;
      }
      if (readsTombstones) {
        cursor.tombstoneExpiry.checkResponse(client, broker, retention, cursor, data);
      } else {
        cursor.tombstoneExpiry.recordResponse(client, broker, retention, cursor, data);
      }
      if (detectsGaps) {
        cursor.gaps.checkResponse(client, broker, layout, cursor, data, memoryBytes);
      }
      fetched = cursor.acceptData(data);
    } catch (CorruptRecordException exception) {
      cursor.updateLag(data.lastStableOffset());
      throw new IOException(
          "cannot read topic=%s partition=%d offset=%d from broker=%s: %s"
              .formatted(
                  topic,
                  cursor.partition,
                  Math.max(cursor.offset, cursor.getFetchOffset()),
                  broker,
                  exception.getMessage()),
          exception);
    }
    return fetched.lastBatch() != null || fetched.finished() ? fetched : null;
  }

  private boolean checkPosition(
      BrokerClient client,
      TopicLayout layout,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    try {
      return validator.checkResponse(client, layout, cursor, data);
    } catch (UncheckedIOException exception) {
      // accept-log for the position may also discard the evidence of an expired tombstone.
      if ((readsTombstones || cursor.tombstoneExpiry.hasPassedGap())
          && exception.getCause() instanceof InvalidPositionException invalid
          && cursor.tombstoneExpiry.describeExpiredGap(client, retention, cursor, data)
              instanceof String gap) {
        throw new UncheckedIOException(
            new InvalidPositionException(
                cursor.partition,
                invalid.getReason(),
                invalid.getResumeOffset(),
                "%s. In addition, %s: first write the tombstones of that period again"
                    .formatted(invalid.getMessage(), gap)));
      }
      throw exception;
    }
  }

  private long fetchOffset(BrokerClient client, Node leader, PartitionCursor cursor, long timestamp)
      throws IOException {
    return LogRequests.fetchOffset(
        client, leader, new TopicPartition(topic, cursor.partition), timestamp);
  }
}
