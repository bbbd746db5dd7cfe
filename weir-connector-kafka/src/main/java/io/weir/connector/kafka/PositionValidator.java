package io.weir.connector.kafka;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.InvalidPositionException.Reason;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.SourceReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Checks that a cursor still points into the log that it came from. It wraps an {@link
 * InvalidPositionException} in an unchecked one, which a {@link ClientThread} does not retry.
 */
final class PositionValidator {
  private final String topic;

  PositionValidator(String topic) {
    this.topic = topic;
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
    cursor.identity = new PartitionIdentity(topicId, cursor.identity.lastBatch());
  }

  /** Returns true if {@code data} continues the cursor's log, and false to fetch again. */
  boolean checkResponse(
      BrokerClient client,
      TopicLayout layout,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    boolean diverged = FetchResponse.isDivergingEpoch(data);
    if (diverged
        || data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()
        || TopicMonitor.isBeyondLog(client, layout, data, cursor.offset - 1)) {
      // The short log of a follower or of a former leader causes a retry here.
      OffsetRange range = TopicMonitor.fetchOffsetRange(client, layout, cursor.partition);
      if (diverged) {
        long divergingOffset = Math.min(cursor.offset, data.divergingEpoch().endOffset());
        throw createFailure(
            cursor,
            Reason.LOG_CHANGED,
            divergingOffset > range.startOffset() ? divergingOffset : SourceReader.EARLIEST_OFFSET,
            "was read in leaderEpoch=%d, and the log diverges at or before offset=%d: it was truncated, as by an unclean leader election"
                .formatted(cursor.identity.getLeaderEpoch().orElseThrow(), divergingOffset));
      }
      checkRemovedPredecessor(cursor, range);
      return false;
    }
    if (data.errorCode() != Errors.NONE.code()) {
      BrokerClient.checkError(
          data.errorCode(),
          "read topic=" + topic + " partition=" + cursor.partition + " offset=" + cursor.offset);
    }
    if (cursor.validation == PartitionCursor.Validation.PENDING) {
      checkPredecessor(client, layout, cursor, data);
    }
    return true;
  }

  /** A position at the start of the log is valid, although no batch precedes it. */
  private void checkRemovedPredecessor(PartitionCursor cursor, OffsetRange range) {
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
    if (expected != null
        && firstBatch instanceof DefaultRecordBatch batch
        && batch.baseOffset() < cursor.offset
        && !expected.isSameBatch(BatchSignature.ofBatch(batch))) {
      client.confirmLeaders(layout, Set.of(cursor.partition), 1);
      throw createFailure(
          cursor,
          Reason.LOG_CHANGED,
          "followed %s, and now follows %s: the log was truncated and written again"
              .formatted(expected, BatchSignature.ofBatch(batch)));
    }
    cursor.validation = PartitionCursor.Validation.DONE;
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
