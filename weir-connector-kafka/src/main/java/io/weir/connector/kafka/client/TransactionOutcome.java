package io.weir.connector.kafka.client;

import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** How a transaction has ended in one partition. */
public enum TransactionOutcome {
  COMMITTED,
  ABORTED,
  UNKNOWN,

  /** The partition no longer has the transaction's offsets, or no longer exists. */
  REMOVED;

  /** Returns {@link #UNKNOWN} for a data batch, and for a marker that compaction has emptied. */
  public static TransactionOutcome parseMarker(RecordBatch batch) {
    if (!batch.isControlBatch() || !batch.iterator().hasNext()) {
      return UNKNOWN;
    }
    return switch (ControlRecordType.parse(batch.iterator().next().key())) {
      case COMMIT -> COMMITTED;
      case ABORT -> ABORTED;
      default -> UNKNOWN;
    };
  }
}
