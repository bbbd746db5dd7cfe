package io.weir.state.memory;

/**
 * An off-heap table with linear probing. A slot is one word: its high bits are a <i>prefix</i> of
 * an entry's order, and its low bits the entry's reference. The home slot grows with the prefix,
 * and insertion keeps each cluster sorted, so a scan of the slots is a sorted scan. The caller
 * orders the entries of one prefix.
 */
final class HashIndex {
  /** Has no prefix, and follows every other slot in unsigned order. */
  static final long EMPTY = -1;

  private static final int INITIAL_HOME_COUNT = 8;
  private static final int INITIAL_REFERENCE_BITS = 24;
  private static final int CLEARED_SLOTS_PER_STEP = 512;

  /** The slots that a probe compares at once. As many empty ones follow the last entry. */
  private static final int PROBE_WIDTH = 4;

  /** An insertion into a longer cluster grows the table early, down to a load of 1/32. */
  private static final int MAX_CLUSTER_LENGTH = 256;

  private final NativeMemory memory;
  private long slots;
  private long slotCount;
  private long homeCount;
  private long entryCount;

  /** Widens with the references, at the expense of the prefixes. */
  private long referenceMask = (1L << INITIAL_REFERENCE_BITS) - 1;

  /** The slot after the last entry. */
  private long endSlot;

  /** Slots are cleared on demand, so insertions in sorted order spread their page faults. */
  private long clearedCount;

  private long maxPrefix = -1;

  HashIndex(NativeMemory memory) {
    this.memory = memory;
    allocateSlots(INITIAL_HOME_COUNT, 0);
  }

  /** Returns the prefix of an order or of a slot's word. That of {@link #EMPTY} is negative. */
  long getPrefix(long order) {
    return order & ~referenceMask;
  }

  long getReference(long word) {
    return word & referenceMask;
  }

  /** Returns the first slot from the home of {@code prefix} that is empty or has at least it. */
  long findSlot(long prefix) {
    long home = getHomeSlot(prefix);
    if (prefix > maxPrefix) {
      return Math.max(home, endSlot);
    }
    long slot = skipPrecedingSlots(home, prefix);
    return slot < home + PROBE_WIDTH ? slot : searchCluster(slot, prefix);
  }

  /** Loads the slots that {@link #findSlot} starts with, and returns a value that needs them. */
  long loadSlots(long prefix) {
    long address = slots + Math.min(getHomeSlot(prefix), endSlot) * Long.BYTES;
    return NativeMemory.getLong(address)
        + NativeMemory.getLong(address + (PROBE_WIDTH - 1) * Long.BYTES);
  }

  /** The last slot is always {@link #EMPTY}. */
  long getWord(long slot) {
    return slot < endSlot ? NativeMemory.getLong(slots + slot * Long.BYTES) : EMPTY;
  }

  long getEndSlot() {
    return endSlot;
  }

  long getEntryCount() {
    return entryCount;
  }

  long getSizeBytes() {
    return (slotCount + PROBE_WIDTH) * Long.BYTES;
  }

  /** Returns true if {@code reference} did not fit, so that slot numbers are no longer valid. */
  boolean reserveReference(long reference) {
    if (reference <= referenceMask) {
      return false;
    }
    long oldMask = referenceMask;
    referenceMask = 4 * Long.highestOneBit(reference) - 1;
    rebuildSlots(homeCount, oldMask);
    return true;
  }

  void setSlot(long slot, long word) {
    NativeMemory.putLong(slots + slot * Long.BYTES, word);
  }

  /** Inserts at {@code slot}, after which slot numbers are no longer valid. */
  void insertSlot(long slot, long word) {
    long end = slot;
    long moved = word;
    for (long next; (next = getWord(end)) != EMPTY; moved = next) {
      setSlot(end++, moved);
    }
    extendThrough(end);
    setSlot(end, moved);
    long prefix = getPrefix(word);
    maxPrefix = Math.max(maxPrefix, prefix);
    if (++entryCount > homeCount * 3 / 4
        || (end - getHomeSlot(prefix) > MAX_CLUSTER_LENGTH && entryCount > homeCount / 32)) {
      rebuildSlots(homeCount * 3 / 2, referenceMask);
    } else if (end == slotCount - 1) {
      rebuildSlots(homeCount, referenceMask);
    }
  }

  /** Removes a slot, after which slot numbers are no longer valid. */
  void removeSlot(long slot) {
    long target = slot;
    for (long next;
        (next = getWord(target + 1)) != EMPTY && getHomeSlot(getPrefix(next)) <= target; ) {
      setSlot(target++, next);
    }
    setSlot(target, EMPTY);
    entryCount--;
    while (endSlot > 0 && getWord(endSlot - 1) == EMPTY) {
      endSlot--;
    }
    updateMaxPrefix();
  }

  /**
   * Makes room for {@code expectedCount} entries. Insertions in sorted order need it, or they would
   * form one cluster.
   */
  void reserveSlots(long expectedCount) {
    if (expectedCount > homeCount * 3 / 4) {
      rebuildSlots(Math.max(expectedCount, homeCount) * 3 / 2, referenceMask);
    }
  }

  void freeSlots() {
    memory.freeBytes(slots, getSizeBytes());
  }

  private long getHomeSlot(long prefix) {
    return Math.multiplyHigh(prefix, 2 * homeCount);
  }

  /** Skips up to {@link #PROBE_WIDTH} slots without a branch, which would be mispredicted. */
  private long skipPrecedingSlots(long slot, long prefix) {
    long address = slots + slot * Long.BYTES;
    return slot
        + countPreceding(NativeMemory.getLong(address), prefix)
        + countPreceding(NativeMemory.getLong(address + Long.BYTES), prefix)
        + countPreceding(NativeMemory.getLong(address + 2 * Long.BYTES), prefix)
        + countPreceding(NativeMemory.getLong(address + 3 * Long.BYTES), prefix);
  }

  /** Returns 1 if {@code word} has a lower prefix, and 0 otherwise. */
  private static long countPreceding(long word, long prefix) {
    return ((word - prefix) & ~word) >>> (Long.SIZE - 1);
  }

  /**
   * Insertions in sorted order, as during a drain, build one long cluster, which needs a
   * logarithmic search.
   */
  private long searchCluster(long start, long prefix) {
    long low = skipPrecedingSlots(start, prefix);
    if (low < start + PROBE_WIDTH) {
      return low;
    }
    long high = low;
    for (long step = PROBE_WIDTH; countPreceding(getWord(high), prefix) == 1; step *= 2) {
      low = high + 1;
      high += step;
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (countPreceding(getWord(middle), prefix) == 1) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Must precede the first write of {@code slot}. */
  private void extendThrough(long slot) {
    endSlot = Math.max(endSlot, slot + 1);
    if (slot + PROBE_WIDTH >= clearedCount) {
      clearSlots(Math.min(slotCount + PROBE_WIDTH, slot + CLEARED_SLOTS_PER_STEP));
    }
  }

  private void clearSlots(long end) {
    NativeMemory.fillBytes(
        slots + clearedCount * Long.BYTES, (end - clearedCount) * Long.BYTES, (byte) EMPTY);
    clearedCount = end;
  }

  private void updateMaxPrefix() {
    maxPrefix = endSlot == 0 ? -1 : getPrefix(getWord(endSlot - 1));
  }

  private void rebuildSlots(long newHomeCount, long oldReferenceMask) {
    long oldSlots = slots;
    long oldBytes = getSizeBytes();
    long oldEnd = oldSlots + endSlot * Long.BYTES;
    allocateSlots(newHomeCount, (endSlot == slotCount ? 2 : 1) * (slotCount - homeCount));
    long keptBits = ~referenceMask | oldReferenceMask;
    for (long source = oldSlots; source < oldEnd; source += Long.BYTES) {
      long word = NativeMemory.getLong(source);
      if (word != EMPTY) {
        long slot = Math.max(endSlot, getHomeSlot(getPrefix(word)));
        extendThrough(slot);
        setSlot(slot, word & keptBits);
      }
    }
    updateMaxPrefix();
    memory.freeBytes(oldSlots, oldBytes);
  }

  /** Probes do not wrap around, so at least {@code overflowCount} slots follow the last home. */
  private void allocateSlots(long newHomeCount, long overflowCount) {
    homeCount = newHomeCount;
    slotCount =
        homeCount
            + Math.max(overflowCount, 2L * (Long.SIZE - Long.numberOfLeadingZeros(homeCount)));
    slots = memory.allocateBytes(getSizeBytes());
    endSlot = 0;
    clearedCount = 0;
    clearSlots(PROBE_WIDTH);
  }
}
