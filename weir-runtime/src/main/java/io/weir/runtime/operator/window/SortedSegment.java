package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * A segment of format 5 in {@link EncodedRecord#ORDER}. A merge first reads only the first and the
 * last record, so {@link #get} runs only the steps of a quicksort that its index needs.
 */
final class SortedSegment extends AbstractList<EncodedRecord> {
  private final byte[] bytes;
  private final ByteReader reader = new ByteReader();
  private final SplittableRandom random = new SplittableRandom(0);

  /** The indexes at which {@code timestamps} and {@code offsets} have their final entry. */
  private final BitSet sortedIndexes = new BitSet();

  private long[] timestamps = new long[1024];

  /** The start of each element in {@code bytes}. */
  private int[] offsets = new int[1024];

  private int recordCount;

  /** {@code bytes} is a list of {@link RecordLists}, as {@link RecordSegments} stores it. */
  SortedSegment(byte[] bytes) {
    this.bytes = bytes;
    boolean isAscending = true;
    for (var list = new ByteReader(bytes); list.getRemaining() > 0; recordCount++) {
      if (recordCount == offsets.length) {
        timestamps = Arrays.copyOf(timestamps, 4 * recordCount);
        offsets = Arrays.copyOf(offsets, 4 * recordCount);
      }
      offsets[recordCount] = list.getPosition();
      int length = list.readVarInt();
      timestamps[recordCount] = list.readLong();
      var _ = list.skipBytes(length - Long.BYTES);
      isAscending =
          isAscending && (recordCount == 0 || compareRecords(recordCount - 1, recordCount) <= 0);
    }
    sortedIndexes.set(0, recordCount, isAscending);
    sortedIndexes.set(recordCount);
  }

  @Override
  public int size() {
    return recordCount;
  }

  @Override
  public EncodedRecord get(int index) {
    Objects.checkIndex(index, recordCount);
    while (!sortedIndexes.get(index)) {
      int start = sortedIndexes.previousSetBit(index) + 1;
      sortedIndexes.set(partitionRange(start, sortedIndexes.nextSetBit(index)));
    }
    return readRecord(index);
  }

  /** Returns the pivot's final index. Both scans stop at equal records, which balances them. */
  private int partitionRange(int start, int end) {
    swapRecords(start, random.nextInt(start, end));
    int low = start + 1;
    int high = end - 1;
    while (true) {
      while (low <= high && compareRecords(low, start) < 0) {
        low++;
      }
      while (low <= high && compareRecords(high, start) > 0) {
        high--;
      }
      if (low >= high) {
        swapRecords(start, high);
        return high;
      }
      swapRecords(low++, high--);
    }
  }

  private int compareRecords(int first, int second) {
    return timestamps[first] != timestamps[second]
        ? Long.compare(timestamps[first], timestamps[second])
        : EncodedRecord.ORDER.compare(readRecord(first), readRecord(second));
  }

  private void swapRecords(int first, int second) {
    long timestamp = timestamps[first];
    timestamps[first] = timestamps[second];
    timestamps[second] = timestamp;
    int offset = offsets[first];
    offsets[first] = offsets[second];
    offsets[second] = offset;
  }

  private EncodedRecord readRecord(int index) {
    reader.wrapRange(bytes, offsets[index], bytes.length - offsets[index]);
    int length = reader.readVarInt();
    int end = reader.getPosition() + length;
    long timestamp = reader.readLong();
    byte[] value = reader.readBytes(reader.readVarInt());
    return new EncodedRecord(timestamp, reader.readBytes(end - reader.getPosition()), value);
  }
}
