package io.weir.connector.kafka.source;

import io.weir.api.connector.SourceCursor;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.RecordDecoder;
import java.io.IOException;

/** Iterates over fetched batches until their end, or until a record that should stay unread. */
final class DeferringCursor implements SourceCursor {
  private enum State {
    BEFORE_FIRST_RECORD,
    CHECKING,
    /** The batches were released for memory, so all their records are read. */
    UNCHECKED,
    DEFERRED
  }

  private final RecordDecoder records;
  private DeferredBatches.Condition condition = (_, _) -> false;
  private State state = State.BEFORE_FIRST_RECORD;
  private long checkedTimestamp;
  private long lastOffset;

  DeferringCursor(RecordDecoder records) {
    this.records = records;
  }

  void openBatches(FetchedBatches fetched, DeferredBatches.Condition newCondition) {
    records.openBatches(fetched);
    condition = newCondition;
    restartChecks();
  }

  /** Treats the next record as the first. */
  void restartChecks() {
    state = State.BEFORE_FIRST_RECORD;
    checkedTimestamp = Long.MIN_VALUE;
  }

  /** Never defers the first record, so that each call of {@link #openBatches} makes progress. */
  @Override
  public boolean advanceRecord() throws IOException {
    if (!records.advanceRecord()
        || (records.record.timestamp > checkedTimestamp && !checkRecord())) {
      return false;
    }
    lastOffset = records.record.offset;
    return true;
  }

  /** Returns true if the decoder's current record has ended the iteration. */
  boolean hasDeferredRecord() {
    return state == State.DEFERRED;
  }

  /** Returns the offset of the last record that {@link #advanceRecord} has returned. */
  long getLastOffset() {
    return lastOffset;
  }

  private boolean checkRecord() {
    if (!condition.shouldDeferRecord(records.record.partition, records.record.timestamp)) {
      state = State.CHECKING;
    } else {
      state = state == State.BEFORE_FIRST_RECORD ? State.UNCHECKED : State.DEFERRED;
    }
    checkedTimestamp = state == State.UNCHECKED ? Long.MAX_VALUE : records.record.timestamp;
    return state != State.DEFERRED;
  }
}
