package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;

/**
 * The keys of the timers of one time, in insertion order and in two arrays. A removed key keeps its
 * space.
 *
 * <pre>for each key: long hash, int length, byte removed, key</pre>
 */
final class TimerSet {
  private static final int LENGTH = 8;
  private static final int REMOVED = 12;
  private static final int KEY = 13;
  private static final int OVERHEAD_BYTES = 160;

  final long time;
  private final ByteWriter entries = new ByteWriter();

  /** A table with linear probing of each entry's position plus 1, or 0. */
  private int[] slots = new int[8];

  private int addedCount;
  private int remainingCount;
  private int pollPosition;
  private int peekPosition;

  TimerSet(long time) {
    this.time = time;
  }

  boolean isEmpty() {
    return remainingCount == 0;
  }

  long getSizeBytes() {
    return OVERHEAD_BYTES + entries.getArray().length + (long) slots.length * Integer.BYTES;
  }

  boolean containsKey(StateKey key) {
    return isPresent(findSlot(key));
  }

  void addKey(StateKey key) {
    int slot = findSlot(key);
    if (isPresent(slot)) {
      return;
    }
    slots[slot] = entries.getPosition() + 1;
    entries.writeLong(key.hash);
    entries.writeInt(key.length);
    entries.writeByte(0);
    entries.writeBytes(key.array, key.offset, key.length);
    remainingCount++;
    if (++addedCount * 2 > slots.length) {
      growSlots();
    }
  }

  void removeKey(StateKey key) {
    int slot = findSlot(key);
    if (isPresent(slot)) {
      removeEntry(slots[slot] - 1);
    }
  }

  /** Removes the first key of a set that is not empty, and returns {@code view} of it. */
  StateKey pollKey(StateKey view) {
    int position = pollPosition;
    while (isRemoved(position)) {
      position += KEY + getKeyLength(position);
    }
    removeEntry(position);
    pollPosition = position + KEY + getKeyLength(position);
    return view.wrapRange(
        getHash(position), entries.getArray(), position + KEY, getKeyLength(position));
  }

  /**
   * Fills {@code hashes} with those of the next timers' record keys, and returns their number. It
   * is 0 until the timers of the previous result have been polled.
   */
  int peekRecordKeyHashes(long[] hashes) {
    if (peekPosition > pollPosition) {
      return 0;
    }
    int count = 0;
    for (peekPosition = pollPosition;
        peekPosition < entries.getPosition() && count < hashes.length;
        peekPosition += KEY + getKeyLength(peekPosition)) {
      hashes[count++] =
          KeyHash.computeHash(
              entries.getArray(), peekPosition + KEY, getKeyLength(peekPosition) - Long.BYTES);
    }
    return count;
  }

  /** Returns the slot of {@code key}, even if it has been removed, or else an empty slot. */
  private int findSlot(StateKey key) {
    int mask = slots.length - 1;
    int slot = (int) key.hash & mask;
    while (slots[slot] != 0 && !matchesKey(slots[slot] - 1, key)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean matchesKey(int position, StateKey key) {
    return getHash(position) == key.hash
        && getKeyLength(position) == key.length
        && Bytes.equalRanges(entries.getArray(), position + KEY, key.array, key.offset, key.length);
  }

  private void growSlots() {
    int[] previous = slots;
    slots = new int[previous.length * 4];
    int mask = slots.length - 1;
    for (int value : previous) {
      if (value != 0) {
        int slot = (int) getHash(value - 1) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = value;
      }
    }
  }

  private void removeEntry(int position) {
    entries.getArray()[position + REMOVED] = 1;
    remainingCount--;
  }

  private boolean isPresent(int slot) {
    return slots[slot] != 0 && !isRemoved(slots[slot] - 1);
  }

  private boolean isRemoved(int position) {
    return entries.getArray()[position + REMOVED] != 0;
  }

  private long getHash(int position) {
    return Bytes.getLong(entries.getArray(), position);
  }

  private int getKeyLength(int position) {
    return Bytes.getInt(entries.getArray(), position + LENGTH);
  }
}
