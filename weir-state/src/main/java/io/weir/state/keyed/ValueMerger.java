package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.memory.Entry;

/** Combines the entries that one key has in several layers, from the newest to the oldest. */
final class ValueMerger {
  private ByteWriter merged = new ByteWriter();
  private int kind;

  void startKey() {
    merged = ScratchBuffers.recycleBuffer(merged);
    merged.setPosition(0);
    kind = Entry.ABSENT;
  }

  /** Returns true while an older entry can still contribute. */
  boolean needsOlderEntries() {
    return kind == Entry.ABSENT || kind == Entry.APPEND;
  }

  void addOlderEntry(Entry entry) {
    int newerLength = merged.getPosition();
    byte[] array = merged.reserveBytes(entry.valueLength);
    System.arraycopy(array, 0, array, entry.valueLength, newerLength);
    System.arraycopy(entry.key.array, entry.getValueOffset(), array, 0, entry.valueLength);
    merged.setPosition(newerLength + entry.valueLength);
    kind = kind == Entry.APPEND && entry.kind == Entry.DELETE ? Entry.PUT : entry.kind;
  }

  /** Appends the value, and returns false if there is none. */
  boolean copyValue(int maxListLength, ByteWriter output) {
    int start = findStart(maxListLength);
    output.writeBytes(merged.getArray(), start, merged.getPosition() - start);
    return kind == Entry.PUT || kind == Entry.APPEND;
  }

  void writeEntry(StateKey key, int maxListLength, ByteWriter output) {
    int start = findStart(maxListLength);
    Entry.writeEntry(key, kind, merged.getArray(), start, merged.getPosition() - start, output);
  }

  private int findStart(int maxListLength) {
    return maxListLength == KeyedStore.NO_LIST
        ? 0
        : Entry.findListStart(merged.getArray(), 0, merged.getPosition(), maxListLength);
  }
}
