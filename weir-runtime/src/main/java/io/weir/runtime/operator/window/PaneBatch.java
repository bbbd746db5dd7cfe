package io.weir.runtime.operator.window;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.InputPositions;
import io.weir.runtime.record.RecordBatch;
import io.weir.runtime.record.RecordCursor;
import io.weir.state.keyed.EntryBatch;
import io.weir.state.keyed.StateTable;

/** Divides a batch of records into groups of one pane, and keeps the order within each pane. */
final class PaneBatch {
  /** A word has a bit for each record. */
  static final int CAPACITY = Long.SIZE;

  /** Each group takes a pass over the batch. The records of further panes are a group each. */
  private static final int MAX_GROUPED_PANES = 8;

  private static final byte[] NO_BYTES = new byte[0];

  /** The current group. */
  final EntryBatch entries = new EntryBatch(CAPACITY);

  private final RecordBatch records = new RecordBatch(CAPACITY);
  private final PaneAssigner assigner;
  private final long[] panes = new long[CAPACITY];

  /** The index in {@code records} of each entry. */
  private final int[] recordIndexes = new int[CAPACITY];

  private byte[] array = NO_BYTES;
  private int recordCount;
  private int groupCount;
  private long remainingBits;

  /** The records that {@code entries} has. A batch of one pane fills it only once. */
  private long loadedBits;

  PaneBatch(PaneAssigner assigner) {
    this.assigner = assigner;
  }

  /** Loads the next records of {@code cursor}, without advancing it. */
  void peekRecords(RecordCursor cursor) {
    recordCount = cursor.peekBatch(records);
    array = cursor.getArray();
    loadedBits = 0;
    for (int index = 0; index < recordCount; index++) {
      panes[index] = assigner.findPane(records.timestamps[index]);
    }
    rewindGroups();
  }

  /** Calls {@link StateTable#requestEntries} for the first groups, and returns true if all do. */
  boolean requestEntries(StateTable table) {
    boolean ready = true;
    while (groupCount < StateTable.MAX_REQUESTED_NAMESPACES && selectGroup()) {
      ready &= table.requestEntries(getPane(), entries.hashes, entries.getCount());
    }
    rewindGroups();
    return ready;
  }

  /** Moves to the next group, if there is one. */
  boolean selectGroup() {
    if (remainingBits == 0) {
      return false;
    }
    int first = Long.numberOfTrailingZeros(remainingBits);
    int end = groupCount++ < MAX_GROUPED_PANES ? recordCount : first + 1;
    long groupBits = 0;
    for (int index = first; index < end; index++) {
      groupBits |= (panes[index] == panes[first] ? 1L : 0) << index;
    }
    remainingBits &= ~groupBits;
    if (groupBits != loadedBits) {
      loadEntries(groupBits);
    }
    entries.startBatch(array, Long.bitCount(groupBits));
    return true;
  }

  private void loadEntries(long groupBits) {
    loadedBits = groupBits;
    int count = 0;
    for (long bits = groupBits; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      recordIndexes[count] = index;
      entries.setEntry(
          count++,
          records.hashes[index],
          records.keyStarts[index],
          records.valueStarts[index],
          records.valueEnds[index]);
    }
  }

  long getPane() {
    return panes[recordIndexes[0]];
  }

  /** Returns the timestamp of the current entry. */
  long getTimestamp() {
    return records.timestamps[recordIndexes[entries.getIndex()]];
  }

  /** Appends the {@linkplain InputPositions position} of the current entry. */
  void writePosition(ByteWriter output) {
    InputPositions.writePosition(array, records.starts[recordIndexes[entries.getIndex()]], output);
  }

  /** Moves {@code cursor} past all records. */
  void skipRecords(RecordCursor cursor) {
    cursor.skipRecords(records, recordCount);
    releaseArray();
  }

  /** Moves {@code cursor} to the record of the current entry, which a failure report names. */
  void skipToFailure(RecordCursor cursor) {
    cursor.skipRecords(records, recordIndexes[Math.max(0, entries.getIndex())] + 1);
  }

  void releaseArray() {
    array = NO_BYTES;
    entries.startBatch(NO_BYTES, 0);
  }

  private void rewindGroups() {
    remainingBits = recordCount == 0 ? 0 : -1L >>> (CAPACITY - recordCount);
    groupCount = 0;
  }
}
