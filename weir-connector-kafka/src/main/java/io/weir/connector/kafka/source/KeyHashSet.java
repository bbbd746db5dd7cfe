package io.weir.connector.kafka.source;

import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.Utils;

/** The 64-bit hashes of record keys, within a limit of heap. */
final class KeyHashSet {
  private static final int INITIAL_SLOT_COUNT = 1024;

  /** A growing table also has its former slots. */
  private static final int PEAK_SLOT_BYTES = Long.BYTES * 3 / 2;

  private final long maxSlotCount;
  private long[] slots = new long[INITIAL_SLOT_COUNT];
  private int hashCount;

  KeyHashSet(long memoryBytes) {
    maxSlotCount = Math.min(memoryBytes / PEAK_SLOT_BYTES, 1 << 30);
  }

  /** Returns false if the set has {@code key} already, or is full. */
  boolean addKey(byte[] key) {
    if (hashCount >= slots.length / 4 * 3) {
      if (2L * slots.length > maxSlotCount) {
        return false;
      }
      long[] previous = slots;
      slots = new long[2 * previous.length];
      for (long hash : previous) {
        slots[findSlot(hash)] = hash;
      }
    }
    var checksum = new CRC32C();
    checksum.update(key);
    // 0 marks an empty slot.
    long hash = Long.MIN_VALUE | checksum.getValue() << 32 | (Utils.murmur2(key) & 0xffffffffL);
    int slot = findSlot(hash);
    if (slots[slot] == hash) {
      return false;
    }
    slots[slot] = hash;
    hashCount++;
    return true;
  }

  private int findSlot(long hash) {
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    while (slots[slot] != 0 && slots[slot] != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
