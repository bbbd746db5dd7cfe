package io.weir.state.memory;

/**
 * An off-heap table of (order, entry address) with linear probing. A slot's home is the top bits of
 * its order, and insertion keeps each cluster sorted, so a scan of the slots is a sorted scan.
 */
final class HashIndex {
  private static final int SLOT_BYTES = 16;
  private static final int INITIAL_BITS = 3;
  private static final int CLEARED_SLOTS_PER_STEP = 256;
  private static final int LINEAR_PROBE_COUNT = 8;

  /** An insertion into a longer cluster grows the table early, down to a load of 1/32. */
  private static final int MAX_CLUSTER_LENGTH = 256;

  /** A smaller table doubles without noticeable page faults. */
  private static final int MIN_PREPARED_BITS = 17;

  private final NativeMemory memory;
  private long slots;
  private long slotCount;
  private int shift;
  private long entryCount;

  /** The slot after the last entry. */
  private long endSlot;

  /** Slots are cleared on demand, so insertions in sorted order spread their page faults. */
  private long clearedCount;

  private long maxOrder = -1;

  /** The slots for the next doubling, or 0. The insertions before it touch their pages. */
  private long nextSlots;

  private long nextBytes;

  HashIndex(NativeMemory memory) {
    this.memory = memory;
    allocateSlots(INITIAL_BITS, 0);
  }

  /**
   * Returns the first slot from the home of {@code order} that is empty or has at least that order.
   */
  long findSlot(long order) {
    long slot = order >>> shift;
    if (order > maxOrder) {
      return Math.max(slot, endSlot);
    }
    for (long end = slot + LINEAR_PROBE_COUNT; slot < end; slot++) {
      if (!precedesOrder(slot, order)) {
        return slot;
      }
    }
    return searchCluster(slot, order);
  }

  /**
   * Insertions in sorted order, as during a drain, build one long cluster, which needs a
   * logarithmic search.
   */
  private long searchCluster(long start, long order) {
    long low = start;
    long high = start;
    for (long step = LINEAR_PROBE_COUNT; precedesOrder(high, order); step *= 2) {
      low = high + 1;
      high = Math.min(slotCount - 1, high + step);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (precedesOrder(middle, order)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean precedesOrder(long slot, long order) {
    return getAddress(slot) != 0 && getOrder(slot) < order;
  }

  long getHomeSlot(long order) {
    return order >>> shift;
  }

  /** Returns 0 for an empty slot. The last slot is always empty. */
  long getAddress(long slot) {
    return slot < endSlot ? NativeMemory.getLong(slots + slot * SLOT_BYTES + Long.BYTES) : 0;
  }

  long getOrder(long slot) {
    return NativeMemory.getLong(slots + slot * SLOT_BYTES);
  }

  long getEndSlot() {
    return endSlot;
  }

  long getSizeBytes() {
    return slotCount * SLOT_BYTES;
  }

  void setSlot(long slot, long order, long address) {
    NativeMemory.putLong(slots + slot * SLOT_BYTES, order);
    NativeMemory.putLong(slots + slot * SLOT_BYTES + Long.BYTES, address);
  }

  /** Inserts at {@code slot}, after which slot numbers are no longer valid. */
  void insertSlot(long slot, long order, long address) {
    long end = slot;
    while (getAddress(end) != 0) {
      end++;
    }
    extendThrough(end);
    maxOrder = Math.max(maxOrder, order);
    for (long target = end; target > slot; target--) {
      setSlot(target, getOrder(target - 1), getAddress(target - 1));
    }
    setSlot(slot, order, address);
    int bits = Long.SIZE - 1 - shift;
    if (++entryCount
        > (end - getHomeSlot(order) > MAX_CLUSTER_LENGTH ? 1L << bits : 20L << bits) / 32) {
      rebuildSlots(bits + 1);
    } else if (end == slotCount - 1) {
      rebuildSlots(bits);
    } else if (bits >= MIN_PREPARED_BITS && entryCount > (18L << bits) / 32) {
      prepareDoubling(bits);
    }
  }

  /** Removes a slot, after which slot numbers are no longer valid. */
  void removeSlot(long slot) {
    long target = slot;
    for (; getAddress(target + 1) != 0 && getHomeSlot(getOrder(target + 1)) <= target; target++) {
      setSlot(target, getOrder(target + 1), getAddress(target + 1));
    }
    setSlot(target, 0, 0);
    entryCount--;
    while (endSlot > 0 && getAddress(endSlot - 1) == 0) {
      endSlot--;
    }
    maxOrder = endSlot == 0 ? -1 : getOrder(endSlot - 1);
  }

  /**
   * Makes room for {@code expectedCount} entries. Insertions in sorted order need it, or they would
   * form one cluster.
   */
  void reserveSlots(long expectedCount) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(expectedCount * 8 / 5);
    if (bits > Long.SIZE - 1 - shift) {
      rebuildSlots(bits);
    }
  }

  long getEntryCount() {
    return entryCount;
  }

  void freeSlots() {
    memory.freeBytes(slots, getSizeBytes());
    freeNextSlots();
  }

  /** Must precede the first write of {@code slot}. */
  private void extendThrough(long slot) {
    endSlot = Math.max(endSlot, slot + 1);
    if (slot >= clearedCount) {
      long count = Math.min(slotCount, slot + CLEARED_SLOTS_PER_STEP) - clearedCount;
      NativeMemory.clearBytes(slots + clearedCount * SLOT_BYTES, count * SLOT_BYTES);
      clearedCount += count;
    }
  }

  /**
   * Spreads the page faults of the next slots over the insertions from a load of 18/32 to 20/32.
   */
  private void prepareDoubling(int bits) {
    if (nextSlots == 0) {
      nextBytes = countSlots(bits + 1, getOverflowCount()) * SLOT_BYTES;
      nextSlots = memory.allocateBytes(nextBytes);
    }
    NativeMemory.putByte(nextSlots + (entryCount * 32 - (18L << bits)) * SLOT_BYTES, (byte) 0);
  }

  private void freeNextSlots() {
    if (nextSlots != 0) {
      memory.freeBytes(nextSlots, nextBytes);
      nextSlots = 0;
    }
  }

  private void rebuildSlots(int bits) {
    long oldSlots = slots;
    long oldBytes = getSizeBytes();
    long oldEnd = oldSlots + endSlot * SLOT_BYTES;
    allocateSlots(bits, (endSlot == slotCount ? 2 : 1) * getOverflowCount());
    for (long source = oldSlots; source < oldEnd; source += SLOT_BYTES) {
      copySlot(source);
    }
    memory.freeBytes(oldSlots, oldBytes);
  }

  private void copySlot(long source) {
    long address = NativeMemory.getLong(source + Long.BYTES);
    if (address != 0) {
      long order = NativeMemory.getLong(source);
      long slot = Math.max(endSlot, getHomeSlot(order));
      extendThrough(slot);
      setSlot(slot, order, address);
    }
  }

  private void allocateSlots(int bits, long overflowCount) {
    shift = Long.SIZE - 1 - bits;
    slotCount = countSlots(bits, overflowCount);
    endSlot = 0;
    clearedCount = 0;
    if (nextBytes != getSizeBytes()) {
      freeNextSlots();
    }
    slots = nextSlots == 0 ? memory.allocateBytes(getSizeBytes()) : nextSlots;
    nextSlots = 0;
  }

  private long getOverflowCount() {
    return slotCount - (1L << (Long.SIZE - 1 - shift));
  }

  /** Probes do not wrap around, so {@code overflowCount} slots follow the last home. */
  private static long countSlots(int bits, long overflowCount) {
    return (1L << bits) + Math.max(overflowCount, 2L * bits);
  }
}
