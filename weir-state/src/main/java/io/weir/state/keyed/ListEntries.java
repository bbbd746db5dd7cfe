package io.weir.state.keyed;

import io.weir.state.StateKey;
import io.weir.state.memory.Entry;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeEntry;
import io.weir.state.memory.NativeLists;

/**
 * Appends to the lists of a memory table. It drops the oldest elements whenever a list outgrows its
 * space, which keeps appends amortized constant.
 */
final class ListEntries {
  private final int maxListLength;

  ListEntries(int maxListLength) {
    this.maxListLength = maxListLength;
  }

  /** Returns the entry's address. See {@link MemoryTable#writeEntry} for {@code address}. */
  long appendElements(
      MemoryTable table, long address, StateKey key, byte[] array, int offset, int length) {
    if (address == MemoryTable.NO_ENTRY) {
      return table.writeEntry(address, key, Entry.APPEND, 0, array, offset, length);
    }
    int kind = NativeEntry.getKind(address) == Entry.APPEND ? Entry.APPEND : Entry.PUT;
    if (needsTrimming(address, length)) {
      NativeLists.trimList(address, maxListLength);
    }
    return table.writeEntry(
        address, key, kind, NativeEntry.getValueLength(address), array, offset, length);
  }

  boolean needsTrimming(long address, int addedLength) {
    return address != MemoryTable.NO_ENTRY
        && NativeEntry.getValueLength(address) + addedLength > NativeEntry.getValueCapacity(address)
        && NativeEntry.getValueLength(address) > maxListLength;
  }
}
