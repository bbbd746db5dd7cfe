package io.weir.runtime.operator;

import java.util.Arrays;

/**
 * The slots of a hash table with linear probing. Each holds the high byte of a hash, and a value
 * that locates the entry. The caller compares keys, and keeps half of the slots empty.
 */
public final class TaggedSlots {
  /** The value of an empty slot. */
  public static final int NO_VALUE = -1;

  private static final int VALUE_BITS = 24;
  private static final int VALUE_MASK = (1 << VALUE_BITS) - 1;
  public static final int MAX_VALUE = VALUE_MASK - 1;

  /** A search starts at a multiple of this, so that its candidates share a cache line. */
  private static final int CANDIDATE_COUNT = 4;

  /** Holds each value plus one. */
  private final int[] slots;

  private final int mask;

  /** {@code slotCount} is a power of two, and at least 4. */
  public TaggedSlots(int slotCount) {
    slots = new int[slotCount];
    mask = slotCount - 1;
  }

  public int getSlotCount() {
    return mask + 1;
  }

  /**
   * Finds the value that each hash probably has. A result may also be that of another slot. The
   * loops have no unpredictable branch, so their cache misses overlap.
   */
  public void findCandidates(int[] hashes, int count, int[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = slots[getHomeSlot(hashes[index])];
    }
    for (int index = 0; index < count; index++) {
      int slot = getHomeSlot(hashes[index]);
      // A slot with the same high byte becomes the lowest number.
      int tag = (hashes[index] & ~VALUE_MASK) + Integer.MIN_VALUE;
      int best =
          Math.min(
              Math.min(values[index] ^ tag, slots[slot + 1] ^ tag),
              Math.min(slots[slot + 2] ^ tag, slots[slot + 3] ^ tag));
      values[index] = (best & VALUE_MASK) - 1;
    }
  }

  /** Returns the first slot that is empty or may belong to {@code hash}. */
  public int findFirstSlot(int hash) {
    return findNextSlot(hash, getHomeSlot(hash) - 1);
  }

  /** Continues the search for {@code hash} after {@code previousSlot}. */
  public int findNextSlot(int hash, int previousSlot) {
    int slot = previousSlot;
    do {
      slot = (slot + 1) & mask;
    } while ((slots[slot] ^ hash) >>> VALUE_BITS != 0 && slots[slot] != 0);
    return slot;
  }

  public int getValue(int slot) {
    return (slots[slot] & VALUE_MASK) - 1;
  }

  public void setValue(int slot, int hash, int value) {
    slots[slot] = (hash & ~VALUE_MASK) | (value + 1);
  }

  /** Adds the value of a key that has none. */
  public void addValue(int hash, int value) {
    int slot = getHomeSlot(hash);
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    setValue(slot, hash, value);
  }

  public void clearSlots() {
    Arrays.fill(slots, 0);
  }

  private int getHomeSlot(int hash) {
    return hash & (mask & -CANDIDATE_COUNT);
  }
}
