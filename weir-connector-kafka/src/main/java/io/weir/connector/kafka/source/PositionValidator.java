package io.weir.connector.kafka.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.InvalidPositionException.Reason;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.SourceReader;
import io.weir.connector.kafka.client.BatchSignature;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a cursor still points into the log that it came from. It wraps an {@link
 * InvalidPositionException} in an unchecked one, which a {@code ClientThread} does not retry.
 */
public final class PositionValidator {
  private static final int MAX_FETCH_COUNT = 4;

  /** How a broker reports a failed read from remote storage, unless it lacks the segment. */
  private static final Set<Errors> REMOTE_READ_ERRORS =
      Set.of(Errors.UNKNOWN_SERVER_ERROR, Errors.REPLICA_NOT_AVAILABLE);

  private final String topic;
  private final String group;

  public PositionValidator(String topic, String group) {
    this.group = group;
    this.topic = topic;
  }

  /** Checks a cursor that no fetcher reads, and throws its InvalidPositionException unwrapped. */
  public void checkPosition(BrokerClient client, PartitionCursor cursor) throws IOException {
    TopicLayout layout = client.fetchLayout(topic);
    try {
      checkTopicId(client, layout, cursor);
      // A response decides nothing if it is throttled, redirects, or asks for another fetch.
      for (int index = 0; index < MAX_FETCH_COUNT; index++) {
        if (checkFetch(client, layout, cursor)) {
          return;
        }
      }
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
    throw new IOException(
        "no broker has validated offset=%d of topic=%s partition=%d"
            .formatted(cursor.offset, topic, cursor.partition));
  }

  private boolean checkFetch(BrokerClient client, TopicLayout layout, PartitionCursor cursor)
      throws IOException {
    Node broker = cursor.selectTarget(layout).broker();
    cursor.setReplica(broker, layout.leaderEpochs().get(cursor.partition));
    var partitions = Map.of(new TopicPartition(topic, cursor.partition), cursor.createRequest(1));
    FetchResponse response =
        client.sendRequest(
            broker, FetchRequest.Builder.forConsumer(TopicFetcher.FETCH_VERSION, 0, 1, partitions));
    for (var data : LogRequests.getPartitions(response, topic)) {
      if (FetchResponse.isPreferredReplica(data)) {
        cursor.acceptRedirection(layout, data);
      } else {
        FetchResponses.confirmDivergence(client, layout, broker, cursor, data);
        return checkResponse(client, layout, cursor, data);
      }
    }
    return false;
  }

  /** A cursor without a topic id adopts that of {@code layout}. */
  void checkTopicId(BrokerClient client, TopicLayout layout, PartitionCursor cursor)
      throws IOException {
    Uuid topicId = layout.topicId();
    Uuid expectedId = cursor.identity.topicId();
    if (expectedId.equals(topicId)) {
      return;
    }
    if (!expectedId.equals(Uuid.ZERO_UUID)) {
      client.confirmLeaders(layout, Set.of(0), 1);
      throw createFailure(
          cursor,
          Reason.LOG_CHANGED,
          "belongs to topicId=%s, and the topic now has topicId=%s: it was recreated, or this is another Kafka cluster"
              .formatted(expectedId, topicId));
    }
    cursor.identity = cursor.identity.withTopicId(topicId);
  }

  /** Returns true if {@code data} continues the cursor's log, and false to fetch again. */
  boolean checkResponse(
      BrokerClient client,
      TopicLayout layout,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    boolean diverged = FetchResponse.isDivergingEpoch(data);
    if (diverged && data.divergingEpoch().endOffset() >= cursor.offset) {
      // A replica that was copied after a compaction lacks the epochs whose batches are all gone.
      // Only the batches tell that from a longer log of an earlier epoch.
      cursor.epochRemoved = true;
      cursor.validation = PartitionCursor.Validation.PENDING;
      return false;
    }
    if (diverged
        || data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()
        || LogOffsets.isBeyondLog(client, layout, data, cursor.offset - 1)) {
      // The short log of a follower or of a former leader causes a retry here.
      OffsetRange range = LogOffsets.fetchOffsetRange(client, layout, cursor.partition);
      if (diverged) {
        long divergingOffset = Math.min(cursor.offset, data.divergingEpoch().endOffset());
        throw createFailure(
            cursor,
            Reason.LOG_CHANGED,
            divergingOffset > range.startOffset() ? divergingOffset : SourceReader.EARLIEST_OFFSET,
            "was read in leaderEpoch=%d, and the log diverges at or before offset=%d: it was truncated, as by an unclean leader election"
                .formatted(cursor.identity.getLeaderEpoch().orElseThrow(), divergingOffset));
      }
      checkRemovedPredecessor(client, layout, cursor, range);
      return false;
    }
    if (data.errorCode() != Errors.NONE.code()) {
      if (REMOTE_READ_ERRORS.contains(Errors.forCode(data.errorCode()))
          && validateLocalStart(client, layout, cursor)) {
        return false;
      }
      BrokerClient.checkError(
          data.errorCode(),
          "read topic=%s partition=%d offset=%d"
              .formatted(topic, cursor.partition, cursor.getFetchOffset()));
    }
    if (cursor.validation == PartitionCursor.Validation.PENDING) {
      checkPredecessor(client, layout, cursor, data);
    }
    if (!cursor.awaitsValidation() && !group.equals(cursor.identity.group())) {
      cursor.identity = cursor.identity.withGroup(group);
    }
    return true;
  }

  /**
   * Validates a position at the start of the leader's local log after a fetch has failed to return
   * the remote batch before it. Returns true to fetch at the position.
   *
   * @throws IOException if the cursor has a batch to compare, since only that shows a restored log
   */
  boolean validateLocalStart(BrokerClient client, TopicLayout layout, PartitionCursor cursor)
      throws IOException {
    if (cursor.getFetchOffset() >= cursor.offset
        || cursor.validation == PartitionCursor.Validation.DONE
        || LogOffsets.fetchLocalStartOffset(client, layout, cursor.partition) != cursor.offset) {
      return false;
    }
    if (cursor.identity.lastBatch() != null) {
      throw new IOException(
          "cannot read topic=%s partition=%d offset=%d: the remote storage does not return that batch, which validates the position. Unless Kafka was restored from a backup, `weir job repair accept-log` continues with the local records"
              .formatted(topic, cursor.partition, cursor.getFetchOffset()));
    }
    cursor.validation = PartitionCursor.Validation.DONE;
    return true;
  }

  private long fetchGroupOffset(BrokerClient client, PartitionCursor cursor) throws IOException {
    return OffsetCommitter.fetchCommittedOffset(
        client,
        getReaderGroup(cursor),
        new TopicPartition(topic, cursor.partition),
        cursor.identity.group() != null);
  }

  private String getReaderGroup(PartitionCursor cursor) {
    return Objects.requireNonNullElse(cursor.identity.group(), group);
  }

  /** A position at the start of the log is valid, although no batch precedes it. */
  private void checkRemovedPredecessor(
      BrokerClient client, TopicLayout layout, PartitionCursor cursor, OffsetRange range)
      throws IOException {
    if (range.startOffset() <= cursor.getFetchOffset() && cursor.offset <= range.endOffset()) {
      if (validateLocalStart(client, layout, cursor)) {
        return;
      }
      throw new IOException(
          "a follower or the remote storage lacks offset=%d of topic=%s partition=%d, which the log has"
              .formatted(cursor.getFetchOffset(), topic, cursor.partition));
    }
    if (cursor.getFetchOffset() == cursor.offset || range.startOffset() != cursor.offset) {
      boolean removed = cursor.offset < range.startOffset();
      throw createFailure(
          cursor,
          removed ? Reason.RECORDS_REMOVED : Reason.LOG_CHANGED,
          "is out of range: the log has startOffset=%d and endOffset=%d. %s"
              .formatted(
                  range.startOffset(),
                  range.endOffset(),
                  removed
                      ? "Retention or a deletion removed unread records"
                      : "It was truncated or recreated"));
    }
    cursor.validation = PartitionCursor.Validation.DONE;
  }

  /**
   * Leader epochs repeat in a cluster that was restored from a backup, so this compares a batch.
   */
  private void checkPredecessor(
      BrokerClient client,
      TopicLayout layout,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    var records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    var firstBatch = records.firstBatch();
    if (firstBatch == null) {
      return;
    }
    BatchSignature expected = cursor.identity.lastBatch();
    if (expected != null) {
      String evidence =
          firstBatch.baseOffset() < cursor.offset
              ? compareBatch(expected, firstBatch)
              : searchCompactedLog(client, layout, cursor, expected);
      if (evidence != null) {
        client.confirmLeaders(layout, Set.of(cursor.partition), 1);
        throw createFailure(
            cursor, Reason.LOG_CHANGED, evidence + ": the log was truncated and written again");
      }
      if (firstBatch.baseOffset() >= cursor.offset) {
        checkSurvivingBatches(client, layout, cursor);
      }
    }
    cursor.validation = PartitionCursor.Validation.DONE;
  }

  private static @Nullable String compareBatch(BatchSignature expected, RecordBatch actual) {
    return actual instanceof DefaultRecordBatch batch
            && !expected.isSameBatch(BatchSignature.ofBatch(batch))
        ? "followed %s, and now follows %s".formatted(expected, BatchSignature.ofBatch(batch))
        : null;
  }

  /**
   * Returns evidence of an unread batch before the position of a log whose compaction has removed
   * the batch at that position, or null.
   */
  private @Nullable String searchCompactedLog(
      BrokerClient client, TopicLayout layout, PartitionCursor cursor, BatchSignature expected)
      throws IOException {
    Node leader = layout.leaders().get(cursor.partition);
    var partition = new TopicPartition(topic, cursor.partition);
    PartitionIdentity.TimestampBound bound = cursor.identity.bound();
    if (bound != null && bound.maxTimestamp() < Long.MAX_VALUE) {
      long offset = LogRequests.fetchOffset(client, leader, partition, bound.maxTimestamp() + 1);
      if (offset >= bound.startOffset() && offset < cursor.offset) {
        return "followed only timestamps up to %d, and offset=%d now has a later one"
            .formatted(bound.maxTimestamp(), offset);
      }
    }
    RecordBatch batch = fetchFirstBatch(client, leader, partition, expected.baseOffset());
    return batch != null && batch.baseOffset() < cursor.offset
        ? compareBatch(expected, batch)
        : null;
  }

  /**
   * No identity of a bounded size covers the batches that have survived a compaction. But a restore
   * of the cluster from a backup also sets the consumer group back, so the job has read those
   * before the group's offset. It has also read the rest of that offset's leader epoch, since a
   * restored log continues in a new one. That is not assumed of a group that has been set back,
   * whose backup may be later than the log's. Throws if another batch precedes the position.
   */
  private void checkSurvivingBatches(
      BrokerClient client, TopicLayout layout, PartitionCursor cursor) throws IOException {
    Node leader = layout.leaders().get(cursor.partition);
    var partition = new TopicPartition(topic, cursor.partition);
    long startOffset =
        LogRequests.fetchOffset(client, leader, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    long committedOffset = fetchGroupOffset(client, cursor);
    long unverifiedOffset = Math.max(startOffset, committedOffset);
    if (unverifiedOffset >= cursor.offset
        || (committedOffset > 0
            && committedOffset >= cursor.identity.groupOffset()
            && committedOffset > fetchEpochStart(client, leader, partition, cursor))) {
      return;
    }
    RecordBatch batch = fetchFirstBatch(client, leader, partition, unverifiedOffset);
    if (batch == null) {
      throw new IOException("cannot read " + partition + " at offset=" + unverifiedOffset);
    }
    if (batch.baseOffset() < cursor.offset) {
      client.confirmLeaders(layout, Set.of(cursor.partition), 1);
      throw createFailure(
          cursor,
          Reason.LOG_CHANGED,
          Math.max(unverifiedOffset, batch.baseOffset()),
          "cannot be verified: compaction has removed the batch before it, and group=%s has %s, so the batch at offset=%d may be unread. Unless Kafka was restored from a backup, the log is intact, and accept-log skips none of its records"
              .formatted(
                  getReaderGroup(cursor),
                  committedOffset < 0 ? "no offset" : "only offset=" + committedOffset,
                  batch.baseOffset()));
    }
  }

  /**
   * Returns where the epoch of the last read batch starts in the present log, or Long.MAX_VALUE.
   */
  private long fetchEpochStart(
      BrokerClient client, Node leader, TopicPartition partition, PartitionCursor cursor)
      throws IOException {
    int epoch = cursor.identity.getLeaderEpoch().orElse(-1);
    if (epoch <= 0) {
      return epoch == 0 ? 0 : Long.MAX_VALUE;
    }
    var result = LogRequests.fetchEpochEnd(client, leader, partition, epoch - 1);
    return result.endOffset() < 0 ? Long.MAX_VALUE : result.endOffset();
  }

  /** Returns the first batch that ends after {@code offset}, or null if that is out of range. */
  private @Nullable RecordBatch fetchFirstBatch(
      BrokerClient client, Node leader, TopicPartition partition, long offset) throws IOException {
    var data = LogRequests.fetchPartition(client, leader, partition, offset, 1);
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return null;
    }
    BrokerClient.checkError(data.errorCode(), "read " + partition);
    RecordBatch batch = ((MemoryRecords) FetchResponse.recordsOrFail(data)).firstBatch();
    if (batch != null) {
      return batch;
    }
    throw new IOException("the fetch of " + partition + " at offset=" + offset + " has no batch");
  }

  private UncheckedIOException createFailure(PartitionCursor cursor, Reason reason, String detail) {
    return createFailure(cursor, reason, SourceReader.EARLIEST_OFFSET, detail);
  }

  private UncheckedIOException createFailure(
      PartitionCursor cursor, Reason reason, long resumeOffset, String detail) {
    return new UncheckedIOException(
        new InvalidPositionException(
            cursor.partition,
            reason,
            resumeOffset,
            "offset=%d of topic=%s partition=%d %s"
                .formatted(cursor.offset, topic, cursor.partition, detail)));
  }
}
