package io.weir.runtime.record;

import static io.weir.state.RecordFraming.KEY;
import static io.weir.state.RecordFraming.KEY_LENGTH;
import static io.weir.state.RecordFraming.PATH_FLAG;
import static io.weir.state.RecordFraming.STAMP_FLAG;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.KeyHash;
import io.weir.state.RecordFraming;

/**
 * The binary form of a record, on edges and in buffers that checkpoints store.
 *
 * <pre>
 * int length (of the whole record), int origin, long offset, long timestamp, long logTime,
 * unsigned short keyLength, key, value, optional result path, optional stamp
 * </pre>
 *
 * <p>The sign bit of the length is set if the record ends with a {@link Stamp}, and the next bit if
 * it has a {@link ResultPath}.
 */
public final class Records {
  public static final int MAX_KEY_BYTES = 32 * 1024;

  /** A longer record has a frame and a blob of its own, so that it is copied and spilled alone. */
  public static final int LARGE_RECORD_BYTES = 1024 * 1024;

  /** Precedes a chunk among the bare records of a keyed sink. No record has this length. */
  public static final int CHUNK_PREFIX = 0;

  private static final int ORIGIN = 4;
  private static final int OFFSET = 8;
  private static final int TIMESTAMP = 16;
  private static final int LOG_TIME = 24;

  private Records() {}

  /**
   * Appends a header and a key. The caller appends the value and passes the result to {@link
   * #finishRecord}.
   */
  public static int startRecord(
      ByteWriter output, CurrentRecord record, byte[] key, int keyOffset, int keyLength) {
    int start = startKey(output, record);
    output.writeBytes(key, keyOffset, keyLength);
    finishKey(output, start);
    return start;
  }

  /** Appends a header. The caller appends the key, and passes the result to {@link #finishKey}. */
  public static int startKey(ByteWriter output, CurrentRecord record) {
    int start = output.getPosition();
    byte[] array = output.reserveBytes(KEY);
    Bytes.putInt(array, start + ORIGIN, record.origin);
    Bytes.putLong(array, start + OFFSET, record.offset);
    Bytes.putLong(array, start + TIMESTAMP, record.timestamp);
    Bytes.putLong(array, start + LOG_TIME, record.logTime);
    output.setPosition(start + KEY);
    return start;
  }

  /** Continues like {@link #startRecord}. It removes the record if its key is too long. */
  public static void finishKey(ByteWriter output, int start) {
    int keyLength = output.getPosition() - start - KEY;
    if (keyLength > MAX_KEY_BYTES) {
      output.setPosition(start);
      checkKeyLength(keyLength);
    }
    Bytes.putShort(output.getArray(), start + KEY_LENGTH, (short) keyLength);
  }

  /** Throws an IllegalArgumentException if no record can have a key of {@code keyLength} bytes. */
  public static void checkKeyLength(int keyLength) {
    if (keyLength > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "keyBytes=" + keyLength + " exceeds the limit of " + MAX_KEY_BYTES);
    }
  }

  /** Starts a record that consists of its length and its value. */
  public static int startBareRecord(ByteWriter output) {
    int start = output.getPosition();
    output.writeInt(0);
    return start;
  }

  public static void finishRecord(ByteWriter output, int start) {
    Bytes.putInt(output.getArray(), start, output.getPosition() - start);
  }

  /** Like {@link #finishRecord}, but appends {@code stamp} to the value. */
  public static void finishStampedRecord(ByteWriter output, int start, Stamp stamp) {
    stamp.writeTo(output);
    Bytes.putInt(output.getArray(), start, (output.getPosition() - start) | STAMP_FLAG);
  }

  /** Declares that the value of a finished record is followed by a {@link ResultPath}. */
  public static void markResultPath(byte[] array, int start) {
    Bytes.putInt(array, start, Bytes.getInt(array, start) | PATH_FLAG);
  }

  /** Appends a bare record whose value is {@code recordCount} and a sink's {@code chunk}. */
  public static void writeChunk(ByteWriter output, int recordCount, byte[] chunk) {
    int start = startBareRecord(output);
    output.writeInt(recordCount);
    output.writeBytes(chunk);
    finishRecord(output, start);
  }

  public static void copyRecord(byte[] array, int start, ByteWriter output) {
    output.writeBytes(array, start, getLength(array, start));
  }

  public static void copyWithoutStamp(byte[] array, int start, ByteWriter output) {
    int copyStart = output.getPosition();
    output.writeBytes(array, start, getStampStart(array, start) - start);
    finishRecord(output, copyStart);
    if (hasResultPath(array, start)) {
      markResultPath(output.getArray(), copyStart);
    }
  }

  /** Appends a copy of the record that has {@code stamp} in place of its own. */
  public static void copyWithStamp(byte[] array, int start, Stamp stamp, ByteWriter output) {
    int copyStart = output.getPosition();
    copyWithoutStamp(array, start, output);
    finishStampedRecord(output, copyStart, stamp);
    if (hasResultPath(array, start)) {
      markResultPath(output.getArray(), copyStart);
    }
  }

  /** Returns a copy of {@code records} without stamps. */
  public static byte[] removeStamps(byte[] records) {
    var output = new ByteWriter(records.length);
    for (int start = 0; start < records.length; start += getLength(records, start)) {
      copyWithoutStamp(records, start, output);
    }
    return output.toByteArray();
  }

  public static void readMetadata(byte[] array, int start, CurrentRecord record) {
    record.origin = getOrigin(array, start);
    record.offset = Bytes.getLong(array, start + OFFSET);
    record.timestamp = getTimestamp(array, start);
    record.logTime = getLogTime(array, start);
    record.setStamp(getStamp(array, start));
    record.setResultPath(getResultPath(array, start));
  }

  public static int getLength(byte[] array, int start) {
    return RecordFraming.getLength(array, start);
  }

  /** Returns the start of the last record in a range, or that of its {@link #CHUNK_PREFIX}. */
  public static int findLastRecord(byte[] array, int start, int end) {
    int lastStart = start;
    for (int position = start; position < end; position += getLength(array, position)) {
      lastStart = position;
      position += getLength(array, position) == CHUNK_PREFIX ? Integer.BYTES : 0;
    }
    return lastStart;
  }

  public static boolean hasStamp(byte[] array, int start) {
    return Bytes.getInt(array, start) < 0;
  }

  public static boolean hasAnyStamp(byte[] records) {
    for (int start = 0; start < records.length; start += getLength(records, start)) {
      if (hasStamp(records, start)) {
        return true;
      }
    }
    return false;
  }

  public static Stamp getStamp(byte[] array, int start) {
    return hasStamp(array, start)
        ? Stamp.readBefore(array, start + getLength(array, start))
        : Stamp.NONE;
  }

  public static ResultPath getResultPath(byte[] array, int start) {
    if (!hasResultPath(array, start)) {
      return ResultPath.EMPTY;
    }
    int pathStart = getValueEnd(array, start);
    return ResultPath.readFrom(
        new ByteReader().wrapRange(array, pathStart, getStampStart(array, start) - pathStart));
  }

  static int getValueEnd(byte[] array, int start) {
    int end = getStampStart(array, start);
    return hasResultPath(array, start) ? end - ResultPath.getLengthBefore(array, end) : end;
  }

  private static boolean hasResultPath(byte[] array, int start) {
    return (Bytes.getInt(array, start) & PATH_FLAG) != 0;
  }

  /** Returns the end of a record without a stamp. */
  private static int getStampStart(byte[] array, int start) {
    int end = start + getLength(array, start);
    return hasStamp(array, start) ? end - Stamp.getLengthBefore(array, end) : end;
  }

  /** Returns true if the record has the stamp of a window or an interval join. */
  public static boolean isAggregationResult(byte[] array, int start) {
    if (getOrigin(array, start) != Origins.NONE) {
      return false;
    }
    Stamp stamp = getStamp(array, start);
    return !stamp.isNone() && !stamp.isChild();
  }

  public static int getOrigin(byte[] array, int start) {
    return Bytes.getInt(array, start + ORIGIN);
  }

  /** Returns the input offset, or -1 for a record without an origin. */
  public static long getInputOffset(byte[] array, int start) {
    return getOrigin(array, start) == Origins.NONE ? -1 : getOffset(array, start);
  }

  /** Returns the stored {@link CurrentRecord#offset}. */
  public static long getOffset(byte[] array, int start) {
    return Bytes.getLong(array, start + OFFSET);
  }

  public static long getTimestamp(byte[] array, int start) {
    return Bytes.getLong(array, start + TIMESTAMP);
  }

  public static void setTimestamp(byte[] array, int start, long timestamp) {
    Bytes.putLong(array, start + TIMESTAMP, timestamp);
  }

  public static long getLogTime(byte[] array, int start) {
    return Bytes.getLong(array, start + LOG_TIME);
  }

  public static void setLogTime(byte[] array, int start, long logTime) {
    Bytes.putLong(array, start + LOG_TIME, logTime);
  }

  public static long findMinLogTime(byte[] records) {
    long minimum = Times.END;
    for (int start = 0; start < records.length; start += getLength(records, start)) {
      minimum = Math.min(minimum, getLogTime(records, start));
    }
    return minimum;
  }

  public static int getKeyStart(int start) {
    return start + KEY;
  }

  public static int getKeyLength(byte[] array, int start) {
    return RecordFraming.getKeyLength(array, start);
  }

  public static long computeKeyHash(byte[] array, int start) {
    return KeyHash.computeHash(array, start + KEY, getKeyLength(array, start));
  }
}
