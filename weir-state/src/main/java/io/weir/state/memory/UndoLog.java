package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import org.agrona.collections.LongArrayList;

/**
 * The off-heap before-images of one memory table's changes. A record is a {@link NativeEntry}
 * without spare capacity. A flagged one has only the earlier length of the value, in place of the
 * value. Records identify entries by key, so they stay valid when an entry moves.
 */
public final class UndoLog {
  private static final int SMALL_LOG_BYTES = 64 * 1024;

  /** Stores with large logs give up their before-images first. */
  private static final double SMALL_LOG_LIMIT_RATIO = 1.25;

  private final NativeMemory memory;
  private final EntryPages pages;

  /** What {@code memory} knows of the size of {@code pages}. */
  private long reportedBytes;

  private boolean overLimit;

  public UndoLog(NativeMemory memory) {
    this.memory = memory;
    this.pages = new EntryPages(memory);
  }

  /** Returns true if this log grew while the worker had too many before-images. */
  public boolean isOverLimit() {
    return overLimit;
  }

  /** Records the unflagged entry at {@code address}, or that {@code key} has none. */
  public void recordEntry(long address, StateKey key) {
    if (address == MemoryTable.NO_ENTRY) {
      writeKey(key, Entry.ABSENT, 0);
    } else {
      int length = getRecordLength(address);
      NativeMemory.copyBytes(address, length, allocateRecord(length));
    }
  }

  /** Like {@link #recordEntry}, for an entry that is about to be extended only. */
  public void recordLength(long address, StateKey key) {
    if (address == MemoryTable.NO_ENTRY) {
      recordEntry(address, key);
    } else {
      long record = writeKey(key, NativeEntry.getKind(address), Integer.BYTES);
      NativeEntry.setFlagged(record, true);
      NativeMemory.putInt(NativeEntry.getValueAddress(record), NativeEntry.getValueLength(address));
    }
  }

  /** Reverts the recorded changes of {@code table}, newest first. */
  public void undoChanges(MemoryTable table) {
    var buffer = new ByteWriter();
    var entry = new Entry();
    LongArrayList records = listRecords();
    for (int index = records.size() - 1; index >= 0; index--) {
      long record = records.getLong(index);
      readRecord(record, buffer, entry);
      if (entry.kind == Entry.ABSENT) {
        table.removeEntry(entry.key);
      } else if (NativeEntry.isFlagged(record)) {
        int keptLength = NativeMemory.getInt(NativeEntry.getValueAddress(record));
        table.writeEntry(
            table.findEntry(entry.key), entry.key, entry.kind, keptLength, entry.key.array, 0, 0);
      } else {
        table.putEntry(entry);
      }
    }
  }

  /**
   * Returns the log that applies once the table's values are written over {@code base}, and frees
   * this one. A key that had no entry then reverts to its entry in {@code base}.
   */
  public UndoLog rebaseOnto(MemoryTable base) {
    var result = new UndoLog(memory);
    var buffer = new ByteWriter();
    var entry = new Entry();
    listRecords()
        .forEachOrderedLong(
            record -> {
              readRecord(record, buffer, entry);
              result.recordEntry(
                  entry.kind == Entry.ABSENT ? base.findEntry(entry.key) : record, entry.key);
            });
    freePages();
    return result;
  }

  public void freePages() {
    pages.freePages();
    memory.addUndoBytes(-reportedBytes);
    reportedBytes = 0;
  }

  private static void readRecord(long record, ByteWriter buffer, Entry entry) {
    buffer.setPosition(0);
    NativeEntry.copyEntry(record, buffer);
    entry.wrapEntry(buffer.getArray(), 0);
  }

  private static int getRecordLength(long record) {
    return (int) (NativeEntry.getValueAddress(record) - record)
        + NativeEntry.getValueLength(record);
  }

  private LongArrayList listRecords() {
    var records = new LongArrayList();
    for (int page = 0; page < pages.getPageCount(); page++) {
      long end = pages.getPageEnd(page);
      for (long record = pages.getPageStart(page);
          record < end;
          record += getRecordLength(record)) {
        records.addLong(record);
      }
    }
    return records;
  }

  /** Returns the address of a new record, whose value the caller must write. */
  private long writeKey(StateKey key, int kind, int valueLength) {
    int header = NativeEntry.createHeader(key, valueLength);
    long record = allocateRecord(NativeEntry.getKeyOffset(header) + key.length + valueLength);
    NativeEntry.writeKey(record, header, key, valueLength);
    NativeEntry.setKindAndLength(record, kind, valueLength);
    return record;
  }

  private long allocateRecord(int length) {
    long record = pages.allocateBytes(length);
    if (pages.getSizeBytes() != reportedBytes) {
      reportGrowth();
    }
    return record;
  }

  private void reportGrowth() {
    double ratio = memory.addUndoBytes(pages.getSizeBytes() - reportedBytes);
    reportedBytes = pages.getSizeBytes();
    overLimit = ratio > (reportedBytes > SMALL_LOG_BYTES ? 1 : SMALL_LOG_LIMIT_RATIO);
  }
}
