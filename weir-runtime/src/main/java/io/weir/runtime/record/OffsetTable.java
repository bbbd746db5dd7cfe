package io.weir.runtime.record;

import java.util.Arrays;

/**
 * A hash table from origins to offsets, in the order of insertion. An entry takes 18 bytes at full
 * capacity, which need not be a power of two, since each input channel can keep thousands.
 */
final class OffsetTable {
  private static final int MIN_GROWN_CAPACITY = 8;

  private int[] origins;
  private long[] offsets;

  /** For each slot, 1 more than the index of an entry, or 0. */
  private int[] slots;

  private int entryCount;

  OffsetTable(int capacity) {
    origins = new int[capacity];
    offsets = new long[capacity];
    slots = createSlots(capacity);
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the index of the entry of {@code origin}, or -1. */
  int findIndex(int origin) {
    return slots[findSlot(origin)] - 1;
  }

  int getOrigin(int index) {
    return origins[index];
  }

  long getOffset(int index) {
    return offsets[index];
  }

  void putOffset(int origin, long offset) {
    int index = findIndex(origin);
    if (index < 0) {
      if (entryCount == origins.length) {
        growArrays();
      }
      index = entryCount++;
      origins[index] = origin;
      slots[findSlot(origin)] = entryCount;
    }
    offsets[index] = offset;
  }

  private void growArrays() {
    int capacity = Math.max(MIN_GROWN_CAPACITY, 2 * entryCount);
    origins = Arrays.copyOf(origins, capacity);
    offsets = Arrays.copyOf(offsets, capacity);
    slots = createSlots(capacity);
    for (int index = 0; index < entryCount; index++) {
      slots[findSlot(origins[index])] = index + 1;
    }
  }

  /** Returns the slot of {@code origin}, or else the empty one that it would take. */
  private int findSlot(int origin) {
    int slot =
        (int) ((Integer.toUnsignedLong(origin * 0x9E3779B9) * slots.length) >>> Integer.SIZE);
    while (slots[slot] != 0 && origins[slots[slot] - 1] != origin) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private static int[] createSlots(int capacity) {
    return new int[capacity + capacity / 2 + 1];
  }
}
