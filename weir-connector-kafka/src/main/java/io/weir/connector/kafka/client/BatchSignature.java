package io.weir.connector.kafka.client;

import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/** The header fields that distinguish a batch from another one at the same offsets. */
public record BatchSignature(
    int leaderEpoch, long baseOffset, long lastOffset, int recordCount, long maxTimestamp) {
  public static BatchSignature ofBatch(DefaultRecordBatch batch) {
    return new BatchSignature(
        batch.partitionLeaderEpoch(),
        batch.baseOffset(),
        batch.lastOffset(),
        batch.countOrNull(),
        batch.maxTimestamp());
  }

  /** Compaction removes records from a batch, and keeps its epoch and its offset range. */
  public boolean isSameBatch(BatchSignature other) {
    return leaderEpoch == other.leaderEpoch
        && baseOffset == other.baseOffset
        && lastOffset == other.lastOffset
        && (recordCount != other.recordCount || maxTimestamp == other.maxTimestamp);
  }
}
