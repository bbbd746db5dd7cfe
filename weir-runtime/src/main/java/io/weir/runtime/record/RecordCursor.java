package io.weir.runtime.record;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;

/** Iterates over consecutive records in an array. */
public final class RecordCursor {
  private static final byte[] NO_BYTES = new byte[0];

  private final CurrentRecord record;
  private final ByteReader value = new ByteReader();
  private final StateKey key = new StateKey();
  private byte[] array = NO_BYTES;
  private int start;
  private int position;
  private int end;
  private long visitedCount;
  private long minTimestamp = Times.UNKNOWN;
  private long minLogTime = Times.UNKNOWN;

  /** Creates a cursor that loads each record's metadata into {@code record}. */
  public RecordCursor(CurrentRecord record) {
    this.record = record;
  }

  /** Invalidates the views of the key and the value, which would retain the previous array. */
  public void wrapRange(byte[] array, int position, int end) {
    this.array = array;
    this.position = position;
    this.end = end;
    value.wrapRange(NO_BYTES, 0, 0);
    key.wrapRange(0, NO_BYTES, 0, 0);
  }

  public void releaseArray() {
    wrapRange(NO_BYTES, 0, 0);
  }

  /** Makes {@link #advance} fail on a record with a lower timestamp or log time. */
  public void setMinTimes(long minTimestamp, long minLogTime) {
    this.minTimestamp = minTimestamp;
    this.minLogTime = minLogTime;
  }

  public boolean hasNext() {
    return position < end;
  }

  /** Moves to the next record, if there is one. */
  public boolean advance() {
    if (position >= end) {
      return false;
    }
    start = position;
    position += Records.getLength(array, start);
    Records.readMetadata(array, start, record);
    if (record.timestamp < minTimestamp || record.logTime < minLogTime) {
      throw createWatermarkFailure();
    }
    visitedCount++;
    return true;
  }

  /**
   * Moves past the next record, which has a header only if it has a stamp, and returns its value.
   */
  public ByteReader readBareRecord() {
    if (Records.hasStamp(array, position) && advance()) {
      return getValue();
    }
    start = position;
    position += Records.getLength(array, start);
    visitedCount++;
    return value.wrapRange(array, start + Integer.BYTES, position - start - Integer.BYTES);
  }

  /** Moves past {@link Records#CHUNK_PREFIX} if it is next, and returns true if it was. */
  public boolean skipChunkPrefix() {
    boolean found = Records.getLength(array, position) == Records.CHUNK_PREFIX;
    position += found ? Integer.BYTES : 0;
    return found;
  }

  public byte[] getArray() {
    return array;
  }

  /** Returns the array index of the next record. */
  public int getPosition() {
    return position;
  }

  /** Returns the timestamp of the next record. */
  public long peekTimestamp() {
    return Records.getTimestamp(array, position);
  }

  public int getEnd() {
    return end;
  }

  /** Counts the current record as the {@code recordCount} records that are packed into it. */
  public void countPackedRecords(int recordCount) {
    visitedCount += recordCount - 1;
  }

  public long getVisitedCount() {
    return visitedCount;
  }

  /** Returns a view of the current key, valid until the next call. */
  public StateKey getKey() {
    return getKey(Records.computeKeyHash(array, start));
  }

  /** Returns a view of the current key, whose hash the caller knows. */
  public StateKey getKey(long hash) {
    return key.wrapRange(
        hash, array, Records.getKeyStart(start), Records.getKeyLength(array, start));
  }

  /** Returns a reader of the current value, valid until the next call. */
  public ByteReader getValue() {
    int valueStart = Records.getKeyStart(start) + Records.getKeyLength(array, start);
    return value.wrapRange(array, valueStart, Records.getValueEnd(array, start) - valueStart);
  }

  /** Appends the current record to {@code output}. */
  public void copyRecord(ByteWriter output) {
    output.writeBytes(array, start, position - start);
  }

  /**
   * Fills {@code hashes} with the key hashes of the next records, without advancing, and returns
   * their number.
   */
  public int peekKeyHashes(long[] hashes) {
    int count = 0;
    for (int next = position;
        next < end && count < hashes.length;
        next += Records.getLength(array, next)) {
      hashes[count++] = Records.computeKeyHash(array, next);
    }
    return count;
  }

  /** Fills {@code batch} with the next records, without advancing, and returns their number. */
  public int peekBatch(RecordBatch batch) {
    int count = 0;
    int next = position;
    batch.loadRange(array, position, end);
    for (; next < end && count < batch.hashes.length; next += Records.getLength(array, next)) {
      if (Records.getTimestamp(array, next) < minTimestamp
          || Records.getLogTime(array, next) < minLogTime) {
        Records.readMetadata(array, next, record);
        throw createWatermarkFailure();
      }
      batch.starts[count] = next;
      batch.setRecord(count++, array, next);
    }
    batch.starts[count] = next;
    return count;
  }

  /**
   * Moves past the first {@code count} records of the latest {@link #peekBatch}, and loads the
   * metadata of the last one, whose position a failure report then names.
   */
  public void skipRecords(RecordBatch batch, int count) {
    if (count > 0) {
      start = batch.starts[count - 1];
      position = batch.starts[count];
      visitedCount += count;
      Records.readMetadata(array, start, record);
    }
  }

  private IllegalStateException createWatermarkFailure() {
    return new IllegalStateException(
        "a record with timestamp=%d and logTime=%d is behind watermark=%d, up to which the operator has emitted its results"
            .formatted(record.timestamp, record.logTime, Math.max(minTimestamp, minLogTime)));
  }
}
