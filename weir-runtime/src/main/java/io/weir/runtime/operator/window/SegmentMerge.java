package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;

/**
 * Merges the segments of a hot key by timestamp and position. Each segment that overlaps the
 * current record buffers only its share of {@code bufferBytes}, and is read again for the rest.
 */
final class SegmentMerge {
  /** A record with its encoded value, and its {@link io.weir.runtime.record.InputPositions}. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedRecord(long timestamp, byte[] position, byte[] value) {
    static final Comparator<EncodedRecord> ORDER =
        Comparator.comparingLong(EncodedRecord::timestamp)
            .thenComparing(EncodedRecord::position, Arrays::compareUnsigned)
            .thenComparing(EncodedRecord::value, Arrays::compare);
  }

  private final class Cursor implements Comparable<Cursor> {
    final int segmentIndex;
    final int segmentSize;
    final long firstTimestamp;
    final byte[] firstPosition;
    int nextIndex;
    long nextTimestamp;
    byte[] nextPosition;

    /** Each value from {@code nextIndex} on, followed by its successor's timestamp and position. */
    ByteReader buffer = new ByteReader();

    Cursor(int segmentIndex, List<EncodedRecord> records) {
      this.segmentIndex = segmentIndex;
      segmentSize = records.size();
      firstTimestamp = records.getFirst().timestamp();
      firstPosition = records.getFirst().position();
      nextPosition = firstPosition;
    }

    @Override
    public int compareTo(Cursor other) {
      if (nextTimestamp != other.nextTimestamp) {
        return Long.compare(nextTimestamp, other.nextTimestamp);
      }
      int order = Arrays.compareUnsigned(nextPosition, other.nextPosition);
      return order != 0 ? order : Integer.compare(segmentIndex, other.segmentIndex);
    }

    void rewindCursor() {
      nextIndex = 0;
      nextTimestamp = firstTimestamp;
      nextPosition = firstPosition;
      buffer = new ByteReader();
    }

    byte[] readValue() {
      if (nextIndex == 0) {
        overlapCount++;
      }
      if (buffer.getRemaining() == 0) {
        fillBuffer();
      }
      byte[] result = buffer.readBytes(buffer.readVarInt());
      if (++nextIndex < segmentSize) {
        nextTimestamp = buffer.readLong();
        nextPosition = buffer.readBytes(buffer.readVarInt());
      } else {
        overlapCount--;
      }
      if (buffer.getRemaining() == 0) {
        buffer = new ByteReader();
      }
      return result;
    }

    private void fillBuffer() {
      List<EncodedRecord> records = segmentReader.apply(segmentIndex);
      var output = new ByteWriter();
      int index = nextIndex;
      EncodedRecord record = records.get(index);
      do {
        writeArray(record.value(), output);
        if (++index < segmentSize) {
          record = records.get(index);
          output.writeLong(record.timestamp());
          writeArray(record.position(), output);
        }
      } while (index < segmentSize
          && output.getPosition() + record.value().length < bufferBytes / overlapCount);
      buffer = new ByteReader(output.toByteArray());
    }
  }

  private static final int SAMPLE_INTERVAL = 64;

  private final IntFunction<List<EncodedRecord>> segmentReader;
  private final long bufferBytes;
  private final List<Cursor> cursors = new ArrayList<>();
  private final PriorityQueue<Cursor> queue = new PriorityQueue<>();

  /** The number of segments of which some records, but not all, have been merged. */
  private int overlapCount;

  private long mergedCount;
  private byte[] lastValue = new byte[0];

  /** {@code segmentReader} returns the segment with an index, in {@link EncodedRecord#ORDER}. */
  SegmentMerge(int segmentCount, IntFunction<List<EncodedRecord>> segmentReader, long bufferBytes) {
    this.segmentReader = segmentReader;
    this.bufferBytes = bufferBytes;
    for (int index = 0; index < segmentCount; index++) {
      List<EncodedRecord> records = segmentReader.apply(index);
      if (!records.isEmpty()) {
        cursors.add(new Cursor(index, records));
      }
    }
    restartMerge();
  }

  long countRecords() {
    return cursors.stream().mapToLong(cursor -> cursor.segmentSize).sum();
  }

  /** A {@code recordIndex} below that of the previous call restarts the merge. */
  byte[] readValue(long recordIndex) {
    if (recordIndex < mergedCount - 1) {
      restartMerge();
    }
    if (mergedCount == 0) {
      skipRecords(recordIndex);
    }
    for (; mergedCount <= recordIndex; mergedCount++) {
      Cursor cursor = queue.remove();
      lastValue = cursor.readValue();
      if (cursor.nextIndex < cursor.segmentSize) {
        queue.add(cursor);
      }
    }
    return lastValue;
  }

  /**
   * Skips at most {@code recordCount} records in two reads of each segment. A restore would
   * otherwise repeat the whole merge in one call.
   */
  private void skipRecords(long recordCount) {
    // Each segment has fewer than SAMPLE_INTERVAL records between its last sample and the pivot.
    long pivotIndex = recordCount / SAMPLE_INTERVAL - cursors.size() - 1;
    if (pivotIndex < 0) {
      return;
    }
    var samples = new ArrayList<EncodedRecord>();
    for (Cursor cursor : cursors) {
      List<EncodedRecord> records = segmentReader.apply(cursor.segmentIndex);
      for (int index = SAMPLE_INTERVAL - 1; index < records.size(); index += SAMPLE_INTERVAL) {
        EncodedRecord record = records.get(index);
        samples.add(new EncodedRecord(record.timestamp(), record.position(), new byte[0]));
      }
    }
    samples.sort(EncodedRecord.ORDER);
    EncodedRecord pivot = samples.get((int) pivotIndex);
    queue.clear();
    for (Cursor cursor : cursors) {
      for (EncodedRecord record : segmentReader.apply(cursor.segmentIndex)) {
        if (EncodedRecord.ORDER.compare(record, pivot) >= 0) {
          cursor.nextTimestamp = record.timestamp();
          cursor.nextPosition = record.position();
          queue.add(cursor);
          overlapCount += cursor.nextIndex > 0 ? 1 : 0;
          break;
        }
        cursor.nextIndex++;
      }
      mergedCount += cursor.nextIndex;
    }
  }

  private void restartMerge() {
    queue.clear();
    cursors.forEach(Cursor::rewindCursor);
    queue.addAll(cursors);
    overlapCount = 0;
    mergedCount = 0;
  }

  private static void writeArray(byte[] array, ByteWriter output) {
    output.writeVarInt(array.length);
    output.writeBytes(array);
  }
}
