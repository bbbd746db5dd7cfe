package io.weir.connector.kafka.source;

import io.weir.api.connector.LogGaps.FetchedRecords;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import java.io.IOException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Counts the records that a job may have read from one partition, so that a second read can prove
 * that compaction has removed none of them.
 */
final class FetchedRange {
  static final int FETCH_BYTES = 1 << 20;

  /** A scan blocks the fetches of all partitions of its thread. */
  static final long MAX_SCAN_BYTES = 64 << 20;

  private final int leaderId;
  private final long startOffset;
  private long endOffset;
  private long maxRecordCount;

  /** Replicas compact separately, so their counts are not comparable. */
  private boolean leaderChanged;

  /** Each offset from {@code startOffset} to before {@code endOffset} counts as a read record. */
  FetchedRange(Node leader, long startOffset, long endOffset) {
    leaderId = leader.id();
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    maxRecordCount = endOffset - startOffset;
  }

  /** Continues {@code stored}. Each offset from its end to before {@code nextOffset} counts too. */
  FetchedRange(FetchedRecords stored, long nextOffset) {
    leaderId = stored.replicaId();
    startOffset = stored.startOffset();
    endOffset = Math.max(stored.endOffset(), nextOffset);
    maxRecordCount = stored.maxRecordCount() + endOffset - stored.endOffset();
  }

  /** Returns null if no second read can confirm the records. */
  @Nullable FetchedRecords toStored(long intactOffset) {
    return leaderChanged
        ? null
        : new FetchedRecords(leaderId, startOffset, endOffset, maxRecordCount, intactOffset);
  }

  void addBatches(Node leader, FetchResponseData.PartitionData data) {
    leaderChanged |= leader.id() != leaderId;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (batch.nextOffset() > endOffset) {
        maxRecordCount +=
            batch.baseOffset() >= endOffset && batch.countOrNull() instanceof Integer count
                ? count
                : batch.nextOffset() - endOffset;
        endOffset = batch.nextOffset();
      }
    }
  }

  /**
   * Reads the range again. Returns true only if {@code leader} still has all its records, within
   * {@code maxBytes}.
   */
  boolean verifyRecords(
      BrokerClient client, Node leader, String topic, int partition, long maxBytes)
      throws IOException {
    if (leaderChanged || leader.id() != leaderId) {
      return false;
    }
    long recordCount = 0;
    long byteCount = 0;
    long offset = startOffset;
    while (offset < endOffset) {
      FetchResponseData.PartitionData data =
          LogRequests.fetchFromReplica(
              client, leader, new TopicPartition(topic, partition), offset, FETCH_BYTES);
      if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        return false;
      }
      BrokerClient.checkError(data.errorCode(), "read topic " + topic);
      long fetchOffset = offset;
      for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
        if (batch.baseOffset() >= offset
            && batch.nextOffset() <= endOffset
            && batch.countOrNull() instanceof Integer count) {
          recordCount += count;
        }
        byteCount += batch.sizeInBytes();
        offset = Math.max(offset, batch.nextOffset());
      }
      if (offset == fetchOffset || byteCount > maxBytes) {
        return false;
      }
    }
    return recordCount == maxRecordCount;
  }
}
