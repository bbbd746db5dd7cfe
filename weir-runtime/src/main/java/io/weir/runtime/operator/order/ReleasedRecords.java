package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** The ordered records that an operator has yet to take. A large one waits on local disk. */
final class ReleasedRecords {
  /** One large record, or the small ones between two. */
  private record Segment(Blob blob, Frontier minOffsets) {}

  private final JobStorage storage;
  private final RecordCursor cursor;

  /** Follow the records of {@code cursor}. */
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();

  private boolean cursorHasLargeRecord;

  ReleasedRecords(OperatorContext context) {
    storage = context.storage();
    cursor = new RecordCursor(context.record());
  }

  boolean hasNext() {
    return cursor.hasNext() || !segments.isEmpty();
  }

  /** Takes over {@code records}. No earlier record may be left. */
  void setRecords(ByteWriter records) {
    wrapRecords(records.getArray(), records.getPosition());
  }

  /** Returns the first records. Requires {@link #hasNext}, and may block. */
  RecordCursor openCursor() {
    if (!cursor.hasNext()) {
      byte[] records = LargeValueBudget.readBlob(segments.getFirst().blob());
      segments.removeFirst().blob().releaseBlob();
      wrapRecords(records, records.length);
    }
    return cursor;
  }

  /** Frees the heap of the consumed records, and that of the large ones. */
  void closeCursor() {
    if (cursorHasLargeRecord) {
      moveToSegments(cursor.getArray(), cursor.getPosition(), cursor.getEnd());
    }
    if (cursorHasLargeRecord || !cursor.hasNext()) {
      cursor.releaseArray();
      cursorHasLargeRecord = false;
    }
  }

  void lowerFrontier(Frontier frontier) {
    frontier.lowerToRecords(cursor.getArray(), cursor.getPosition(), cursor.getEnd());
    segments.forEach(segment -> frontier.lowerTo(segment.minOffsets()));
  }

  /** Adds the records to {@code snapshot}, and their blob indexes to {@code blobIndexes}. */
  void writeRecords(SnapshotWriter snapshot, List<Integer> blobIndexes) {
    if (cursor.hasNext()) {
      blobIndexes.add(snapshot.addCopy(cursor.getArray(), cursor.getPosition(), cursor.getEnd()));
    }
    segments.forEach(segment -> blobIndexes.add(snapshot.addBlob(segment.blob())));
  }

  void releaseBlobs() {
    segments.forEach(segment -> segment.blob().releaseBlob());
  }

  private void wrapRecords(byte[] array, int end) {
    cursor.wrapRange(array, 0, end);
    cursorHasLargeRecord = findLargeRecord(array, 0, end) < end;
  }

  private void moveToSegments(byte[] array, int firstStart, int lastEnd) {
    var added = new ArrayDeque<Segment>();
    try {
      for (int start = firstStart, end; start < lastEnd; start = end) {
        int largeStart = findLargeRecord(array, start, lastEnd);
        end = largeStart > start ? largeStart : start + Records.getLength(array, start);
        var minOffsets = new Frontier();
        minOffsets.lowerToRecords(array, start, end);
        Blob blob = storage.createBlob(Arrays.copyOfRange(array, start, end));
        added.addFirst(new Segment(blob, minOffsets));
        if (largeStart == start) {
          blob.spillBytes();
        }
      }
    } finally {
      added.forEach(segments::addFirst);
    }
  }

  /** Returns {@code end} if the range has no large record. */
  private static int findLargeRecord(byte[] array, int start, int end) {
    for (int position = start, length;
        end - position > Records.LARGE_RECORD_BYTES;
        position += length) {
      length = Records.getLength(array, position);
      if (length > Records.LARGE_RECORD_BYTES) {
        return position;
      }
    }
    return end;
  }
}
