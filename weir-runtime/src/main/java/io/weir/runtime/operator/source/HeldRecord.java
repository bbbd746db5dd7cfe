package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an input record whose log time is undecided. A stored form.
 *
 * @param offset includes the offset base that its partition had when it was read
 * @param bytes the key, followed by the value
 * @param decodedValue the result of the source's decoder in its binary form, or null
 * @param error the message of the source's decoder, or null
 */
@SuppressWarnings("ArrayRecordComponent")
record HeldRecord(
    long offset,
    int keyLength,
    int valueLength,
    byte[] bytes,
    byte @Nullable [] decodedValue,
    @Nullable String error) {
  private static final int OVERHEAD_BYTES = 100;
  private static final byte[] NO_BYTES = {};

  static HeldRecord copyRecord(
      SourcePartition partition,
      SourceRecord record,
      byte @Nullable [] decodedValue,
      @Nullable String error) {
    int keyBytes = Math.max(0, record.keyLength);
    byte[] bytes = new byte[keyBytes + Math.max(0, record.valueLength)];
    if (record.keyLength > 0) {
      System.arraycopy(record.array, record.keyOffset, bytes, 0, keyBytes);
    }
    if (record.valueLength > 0) {
      System.arraycopy(record.array, record.valueOffset, bytes, keyBytes, record.valueLength);
    }
    return new HeldRecord(
        partition.offsetBase + record.offset,
        record.keyLength,
        record.valueLength,
        bytes,
        decodedValue,
        error);
  }

  HeldRecord withDecodedValue(byte[] replacement) {
    return new HeldRecord(offset, keyLength, valueLength, bytes, replacement, error);
  }

  /** Returns what represents this record in its run while it is spilled. */
  HeldRecord toStub() {
    return new HeldRecord(offset, -1, valueLength, NO_BYTES, null, null);
  }

  /** A held record has a value, an error or the key of a tombstone. */
  boolean isStub() {
    return decodedValue == null && error == null && keyLength < 0;
  }

  SourceRecord toSourceRecord(SourcePartition partition) {
    var record = new SourceRecord();
    record.partition = partition.index;
    record.offset = offset - partition.offsetBase;
    record.array = bytes;
    record.keyLength = keyLength;
    record.valueOffset = Math.max(0, keyLength);
    record.valueLength = valueLength;
    return record;
  }

  long getSizeBytes() {
    return (long) OVERHEAD_BYTES + bytes.length + (decodedValue == null ? 0 : decodedValue.length);
  }
}
