package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.Blob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges the segments of a hot key by timestamp and position, in short steps. It holds a block of
 * each run that overlaps the current record. If those would exceed {@code bufferBytes}, it first
 * merges groups of runs to the local disk, as an external sort does.
 */
final class SegmentMerge {
  /** Above the size of a segment, so that only a key's own lists take several blocks. */
  private static final int MAX_SEGMENT_BLOCK_BYTES = 256 * 1024;

  /** The number of spilled runs whose blocks fit the buffer together. */
  private static final int FAN_IN = 32;

  private static final int RECORDS_PER_STEP = 256;

  /** A record with its encoded value, and its {@link io.weir.runtime.record.InputPositions}. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedRecord(long timestamp, byte[] position, byte[] value) {
    static final Comparator<EncodedRecord> ORDER = EncodedRecord::compareRecords;

    static EncodedRecord readFrom(ByteReader input) {
      return new EncodedRecord(
          input.readLong(),
          input.readBytes(input.readVarInt()),
          input.readBytes(input.readVarInt()));
    }

    void writeTo(ByteWriter output) {
      output.writeLong(timestamp);
      output.writeVarInt(position.length);
      output.writeBytes(position);
      output.writeVarInt(value.length);
      output.writeBytes(value);
    }

    /** Returns a lower bound of this record, whose size does not depend on the value. */
    EncodedRecord removeValue() {
      return new EncodedRecord(timestamp, position, new byte[0]);
    }

    private static int compareRecords(EncodedRecord left, EncodedRecord right) {
      if (left.timestamp != right.timestamp) {
        return Long.compare(left.timestamp, right.timestamp);
      }
      int order = Arrays.compareUnsigned(left.position, right.position);
      return order != 0 ? order : Arrays.compare(left.value, right.value);
    }
  }

  /** The records of a segment in {@link EncodedRecord#ORDER}, and their stored size. */
  record SegmentRecords(List<EncodedRecord> records, long sizeBytes) {}

  /** A segment or a spilled run, and the position of a merge in it. */
  private abstract static class Run {
    /** The first record without its value. */
    final EncodedRecord lowerBound;

    long recordCount;
    long maxBlockBytes;

    /** The next record, or {@code lowerBound} while {@code readCount} is 0. */
    EncodedRecord head;

    long readCount;
    ByteReader block = new ByteReader();

    Run(EncodedRecord first) {
      lowerBound = first.removeValue();
      head = lowerBound;
    }

    /** Returns records from the index {@code readCount} on. */
    abstract byte[] readBlock();

    void rewindRun() {
      head = lowerBound;
      readCount = 0;
      block = new ByteReader();
    }

    /** Returns false at the end, where it frees its block. */
    final boolean advanceHead() {
      if (readCount == recordCount) {
        rewindRun();
        return false;
      }
      if (block.getRemaining() == 0) {
        block = new ByteReader(readBlock());
      }
      head = EncodedRecord.readFrom(block);
      readCount++;
      return true;
    }
  }

  private final class SegmentRun extends Run {
    final int segmentIndex;

    /** The last record without its value. */
    final EncodedRecord last;

    SegmentRun(int segmentIndex, SegmentRecords segment) {
      super(segment.records().getFirst());
      this.segmentIndex = segmentIndex;
      last = segment.records().getLast().removeValue();
      recordCount = segment.records().size();
      maxBlockBytes =
          Math.min(
              segment.sizeBytes(), MAX_SEGMENT_BLOCK_BYTES + segment.sizeBytes() / recordCount);
    }

    @Override
    byte[] readBlock() {
      List<EncodedRecord> records = segmentReader.apply(segmentIndex).records();
      var output = new ByteWriter();
      for (int index = (int) readCount;
          index < recordCount && output.getPosition() < MAX_SEGMENT_BLOCK_BYTES;
          index++) {
        records.get(index).writeTo(output);
      }
      return output.toByteArray();
    }
  }

  private final class SpilledRun extends Run {
    final List<Blob> blocks = new ArrayList<>();
    ByteWriter tail = new ByteWriter();
    int blockIndex;

    SpilledRun(EncodedRecord first) {
      super(first);
    }

    void appendRecord(EncodedRecord record) {
      record.writeTo(tail);
      recordCount++;
      if (tail.getPosition() >= bufferBytes / FAN_IN) {
        spillTail();
      }
    }

    void spillTail() {
      if (tail.getPosition() > 0) {
        maxBlockBytes = Math.max(maxBlockBytes, tail.getPosition());
        blocks.add(blobFactory.apply(tail.toByteArray()));
        blocks.getLast().spillBytes();
        tail = new ByteWriter();
      }
    }

    @Override
    byte[] readBlock() {
      return blocks.get(blockIndex++).readBytes();
    }

    @Override
    void rewindRun() {
      super.rewindRun();
      blockIndex = 0;
    }
  }

  private final IntFunction<SegmentRecords> segmentReader;
  private final Function<byte[], Blob> blobFactory;
  private final long bufferBytes;
  private final long totalRecordCount;

  /** The runs that are not in {@code group}, oldest first. */
  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  /** The runs that are being merged to {@code output}. */
  private final List<Run> group = new ArrayList<>();

  private @Nullable SpilledRun output;

  /** The unfinished runs of the current merge. */
  private final PriorityQueue<Run> queue =
      new PriorityQueue<>((left, right) -> EncodedRecord.compareRecords(left.head, right.head));

  /** True once {@code runs} can be merged within the buffer. */
  private boolean fitsBuffer;

  private long mergedCount;
  private byte[] lastValue = new byte[0];

  /** {@code segmentReader} returns the segment with an index. */
  SegmentMerge(
      int segmentCount,
      IntFunction<SegmentRecords> segmentReader,
      Function<byte[], Blob> blobFactory,
      long bufferBytes) {
    this.segmentReader = segmentReader;
    this.blobFactory = blobFactory;
    this.bufferBytes = bufferBytes;
    var segments = new ArrayList<SegmentRun>();
    for (int index = 0; index < segmentCount; index++) {
      SegmentRecords segment = segmentReader.apply(index);
      if (!segment.records().isEmpty()) {
        segments.add(new SegmentRun(index, segment));
      }
    }
    runs.addAll(segments);
    totalRecordCount = segments.stream().mapToLong(run -> run.recordCount).sum();
    fitsBuffer = segments.size() <= 2 || findMaxOverlapBytes(segments) <= bufferBytes;
  }

  long countRecords() {
    return totalRecordCount;
  }

  /**
   * Takes a step towards a record, and returns true once {@link #getValue} has its value. A {@code
   * recordIndex} below that of the previous call repeats the last merge.
   */
  boolean seekRecord(long recordIndex) {
    if (!fitsBuffer) {
      mergeGroup();
      return false;
    }
    if (mergedCount == 0 || recordIndex < mergedCount - 1) {
      startMerge(runs);
      mergedCount = 0;
    }
    long endCount = Math.min(recordIndex + 1, mergedCount + RECORDS_PER_STEP);
    for (; mergedCount < endCount; mergedCount++) {
      lastValue = pollRecord().value();
    }
    return mergedCount > recordIndex;
  }

  byte[] getValue() {
    return lastValue;
  }

  /** Deletes the spilled runs. */
  void releaseBlobs() {
    runs.forEach(SegmentMerge::releaseRun);
    group.forEach(SegmentMerge::releaseRun);
    releaseRun(output);
  }

  private void mergeGroup() {
    if (group.isEmpty()) {
      long groupBytes = 0;
      while (group.size() < 2
          || (!runs.isEmpty() && groupBytes + runs.getFirst().maxBlockBytes <= bufferBytes)) {
        group.add(runs.removeFirst());
        groupBytes += group.getLast().maxBlockBytes;
      }
      startMerge(group);
    }
    for (int count = 0; count < RECORDS_PER_STEP && !queue.isEmpty(); count++) {
      EncodedRecord record = pollRecord();
      if (output == null) {
        output = new SpilledRun(record);
      }
      output.appendRecord(record);
    }
    if (queue.isEmpty()) {
      requireNonNull(output).spillTail();
      runs.addLast(output);
      output = null;
      group.forEach(SegmentMerge::releaseRun);
      group.clear();
      fitsBuffer =
          runs.size() <= 2
              || runs.stream().mapToLong(run -> run.maxBlockBytes).sum() <= bufferBytes;
    }
  }

  private void startMerge(Collection<Run> inputs) {
    queue.clear();
    inputs.forEach(Run::rewindRun);
    queue.addAll(inputs);
  }

  /** A run is first read when the merge has reached its lower bound. */
  private EncodedRecord pollRecord() {
    while (true) {
      Run run = queue.remove();
      EncodedRecord record = run.head;
      boolean isLowerBound = run.readCount == 0;
      if (run.advanceHead()) {
        queue.add(run);
      }
      if (!isLowerBound) {
        return record;
      }
    }
  }

  private static long findMaxOverlapBytes(List<SegmentRun> segments) {
    segments.sort(Comparator.comparing(run -> run.lowerBound, EncodedRecord.ORDER));
    var overlapping =
        new PriorityQueue<SegmentRun>(Comparator.comparing(run -> run.last, EncodedRecord.ORDER));
    long byteCount = 0;
    long maxByteCount = 0;
    for (SegmentRun run : segments) {
      overlapping.add(run);
      byteCount += run.maxBlockBytes;
      while (EncodedRecord.ORDER.compare(overlapping.element().last, run.lowerBound) < 0) {
        byteCount -= overlapping.remove().maxBlockBytes;
      }
      maxByteCount = Math.max(maxByteCount, byteCount);
    }
    return maxByteCount;
  }

  private static void releaseRun(@Nullable Run run) {
    if (run instanceof SpilledRun spilled) {
      spilled.blocks.forEach(Blob::releaseBlob);
      spilled.blocks.clear();
    }
  }
}
