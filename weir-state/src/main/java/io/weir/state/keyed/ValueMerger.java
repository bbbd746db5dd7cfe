package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.memory.Entry;

/** Combines the entries that one key has in several layers, from the newest to the oldest. */
final class ValueMerger {
  private ByteWriter merged = new ByteWriter();

  /** The value lies from here to the end of the array, so that older elements can precede it. */
  private int valueStart;

  private int kind;

  void startKey() {
    merged = ScratchBuffers.recycleBuffer(merged);
    valueStart = merged.getArray().length;
    kind = Entry.ABSENT;
  }

  /** Returns true while an older entry can still contribute. */
  boolean needsOlderEntries() {
    return kind == Entry.ABSENT || kind == Entry.APPEND;
  }

  int getByteCount() {
    return merged.getArray().length - valueStart;
  }

  void addOlderEntry(Entry entry) {
    if (entry.valueLength > valueStart) {
      int byteCount = getByteCount();
      var grown =
          new ByteWriter(Math.addExact(byteCount, Math.max(byteCount / 2, entry.valueLength)));
      int grownStart = grown.getArray().length - byteCount;
      System.arraycopy(merged.getArray(), valueStart, grown.getArray(), grownStart, byteCount);
      merged = grown;
      valueStart = grownStart;
    }
    valueStart -= entry.valueLength;
    System.arraycopy(
        entry.key.array, entry.getValueOffset(), merged.getArray(), valueStart, entry.valueLength);
    kind = kind == Entry.APPEND && entry.kind == Entry.DELETE ? Entry.PUT : entry.kind;
  }

  /** Appends the value, and returns false if there is none. */
  boolean copyValue(int maxListLength, ByteWriter output) {
    int start = findStart(maxListLength);
    output.writeBytes(merged.getArray(), start, merged.getArray().length - start);
    return kind == Entry.PUT || kind == Entry.APPEND;
  }

  void writeEntry(StateKey key, int maxListLength, ByteWriter output) {
    int start = findStart(maxListLength);
    Entry.writeEntry(key, kind, merged.getArray(), start, merged.getArray().length - start, output);
  }

  private int findStart(int maxListLength) {
    return maxListLength == KeyedStore.NO_LIST
        ? valueStart
        : Entry.findListStart(
            merged.getArray(), valueStart, merged.getArray().length, maxListLength);
  }
}
