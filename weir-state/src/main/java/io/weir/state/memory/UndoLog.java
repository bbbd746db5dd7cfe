package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import org.agrona.collections.LongArrayList;

/**
 * The off-heap before-images of one memory table's changes. A record has the form of an {@link
 * Entry}. Records identify entries by key, so they stay valid when an entry moves.
 */
public final class UndoLog {
  /**
   * Added to the kind of a record that holds only the earlier length of the value, in place of the
   * value.
   */
  private static final int LENGTH_ONLY = 0x40;

  private static final int MIN_PAGE_BYTES = 128;
  private static final int MAX_PAGE_BYTES = 64 * 1024;

  /** Stores with large logs give up their before-images first. */
  private static final double SMALL_LOG_LIMIT_RATIO = 1.25;

  private final NativeMemory memory;

  /** The address, size and end of the records of each page. The last page ends at freeAddress. */
  private final LongArrayList pages = new LongArrayList();

  private long freeAddress;
  private long pageEnd;
  private long sizeBytes;
  private boolean overLimit;

  public UndoLog(NativeMemory memory) {
    this.memory = memory;
  }

  /** Returns true if this log grew while the worker had too many before-images. */
  public boolean isOverLimit() {
    return overLimit;
  }

  /** Records the entry at {@code address}, or that {@code key} has none. */
  public void recordEntry(long address, StateKey key) {
    if (address == MemoryTable.NO_ENTRY) {
      writeHeader(key, Entry.ABSENT, 0);
    } else {
      int length = MemoryTable.getEntryLength(address);
      NativeMemory.copyBytes(address, length, allocateRecord(length));
    }
  }

  /** Like {@link #recordEntry}, for an entry that is about to be extended only. */
  public void recordLength(long address, StateKey key) {
    if (address == MemoryTable.NO_ENTRY) {
      recordEntry(address, key);
    } else {
      NativeMemory.putInt(
          writeHeader(key, MemoryTable.getKind(address) | LENGTH_ONLY, Integer.BYTES),
          MemoryTable.getValueLength(address));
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
      } else if ((entry.kind & LENGTH_ONLY) != 0) {
        int keptLength = NativeMemory.getInt(record + entry.getValueOffset());
        table.writeEntry(
            table.findEntry(entry.key),
            entry.key,
            entry.kind & ~LENGTH_ONLY,
            keptLength,
            entry.key.array,
            0,
            0);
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
    for (int index = 0; index < pages.size(); index += 3) {
      memory.freeBytes(pages.getLong(index), pages.getLong(index + 1));
    }
    pages.clear();
    memory.addUndoBytes(-sizeBytes);
    sizeBytes = 0;
  }

  private static void readRecord(long record, ByteWriter buffer, Entry entry) {
    buffer.setPosition(0);
    MemoryTable.copyEntry(record, buffer);
    entry.wrapEntry(buffer.getArray(), 0);
  }

  private LongArrayList listRecords() {
    var records = new LongArrayList();
    for (int index = 0; index < pages.size(); index += 3) {
      long end = index + 3 == pages.size() ? freeAddress : pages.getLong(index + 2);
      for (long record = pages.getLong(index);
          record < end;
          record += MemoryTable.getEntryLength(record)) {
        records.addLong(record);
      }
    }
    return records;
  }

  /** Returns the address of the new record's value. */
  private long writeHeader(StateKey key, int kind, int valueLength) {
    long record = allocateRecord(Entry.HEADER_BYTES + key.length + valueLength);
    NativeMemory.putLong(record, key.hash);
    NativeMemory.putInt(record + Entry.VALUE_LENGTH, valueLength);
    NativeMemory.putInt(record + Entry.KEY_LENGTH, kind << 24 | key.length);
    NativeMemory.writeBytes(key.array, key.offset, key.length, record + Entry.HEADER_BYTES);
    return record + Entry.HEADER_BYTES + key.length;
  }

  private long allocateRecord(int length) {
    if (length > pageEnd - freeAddress) {
      addPage(Math.max(length, Math.clamp(sizeBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES)));
    }
    freeAddress += length;
    return freeAddress - length;
  }

  private void addPage(int pageBytes) {
    if (!pages.isEmpty()) {
      pages.setLong(pages.size() - 1, freeAddress);
    }
    freeAddress = memory.allocateBytes(pageBytes);
    pageEnd = freeAddress + pageBytes;
    sizeBytes += pageBytes;
    overLimit =
        memory.addUndoBytes(pageBytes) > (sizeBytes > MAX_PAGE_BYTES ? 1 : SMALL_LOG_LIMIT_RATIO);
    pages.addLong(freeAddress);
    pages.addLong(pageBytes);
    pages.addLong(freeAddress);
  }
}
