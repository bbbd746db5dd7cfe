package io.weir.runtime.operator.join;

import io.weir.api.io.Bytes;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.KeyWords;
import io.weir.state.StateKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the latest lookup of each key, which is emptied when it is full. The loads of a hit
 * depend only on the hash, where a {@link VersionHistory} costs four dependent cache misses.
 */
final class RecentLookups {
  /** The result of a lookup that the cache does not hold. */
  static final Object MISS = new Object();

  private static final int MAX_ENTRY_COUNT = 16 * 1024;
  private static final int SLOTS_PER_ENTRY = 2;

  /** Bounds the heap of {@code longKeys}. */
  static final int MAX_KEY_BYTES = 80;

  /** Flipped in a stored high word, so that 0 is an empty slot. No packed key has this bit. */
  private static final long USED_BIT = 0x80;

  private static final int HIGH_WORD = 1;

  private static final int FROM_TIME = 2;
  private static final int UNTIL_TIME = 3;
  private static final int SLOT_WORDS = 4;

  /** For each slot: its {@link KeyWords}, and the times for which its value holds. */
  private final long[] words;

  private final @Nullable Object[] values;

  /** The slot of each key of the current batch. */
  private final int[] slots = new int[KeyBatch.MAX_SIZE];

  /** For each slot, a key that its words do not identify. Allocated for the first such key. */
  private byte @Nullable [][] longKeys;

  private int entryCount;

  /** Keeps the compiler from removing loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** {@code keyCount} is a power of two. */
  RecentLookups(int keyCount) {
    values = new Object[SLOTS_PER_ENTRY * Math.min(MAX_ENTRY_COUNT, keyCount)];
    words = new long[SLOT_WORDS * values.length];
  }

  /** Looks up all {@code keys}, in loops whose cache misses overlap. */
  void findValues(KeyBatch keys, long[] times, @Nullable Object[] results) {
    int count = keys.getCount();
    int[] hashes = keys.packKeys();
    int mask = values.length - 1;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int start = SLOT_WORDS * (hashes[index] & mask);
      sum += words[start] + words[start + UNTIL_TIME];
    }
    for (int index = 0; index < count; index++) {
      int slot = findSlot(hashes[index], keys.getLowWord(index), keys.getHighWord(index));
      slots[index] = slot;
      results[index] = getValue(slot, times[index]);
    }
    if (longKeys != null) {
      sum += verifyLongKeys(keys, longKeys, slots, results);
    }
    for (int index = 0; index < count; index++) {
      sum += results[index] instanceof String ? 1 : 0;
    }
    loadedSum = sum;
  }

  /** Returns the value of {@code key} at {@code time}, or {@link #MISS}. */
  @Nullable Object findValue(StateKey key, long time) {
    long highWord = KeyWords.getHighWord(key);
    int slot = findSlot(KeyWords.getLowWord(key), highWord);
    return highWord != KeyWords.UNPACKED || hasLongKey(slot, key) ? getValue(slot, time) : MISS;
  }

  void putValue(StateKey key, long fromTime, long untilTime, @Nullable Object value) {
    long lowWord = KeyWords.getLowWord(key);
    long highWord = KeyWords.getHighWord(key);
    if (key.length > MAX_KEY_BYTES) {
      return;
    }
    int slot = findSlot(lowWord, highWord);
    if (words[SLOT_WORDS * slot + HIGH_WORD] == 0) {
      if (entryCount == values.length / SLOTS_PER_ENTRY) {
        Arrays.fill(words, 0);
        Arrays.fill(values, null);
        longKeys = null;
        entryCount = 0;
        slot = findSlot(lowWord, highWord);
      }
      entryCount++;
    }
    int start = SLOT_WORDS * slot;
    words[start] = lowWord;
    words[start + HIGH_WORD] = highWord ^ USED_BIT;
    words[start + FROM_TIME] = fromTime;
    words[start + UNTIL_TIME] = untilTime;
    values[slot] = value;
    if (highWord == KeyWords.UNPACKED && !hasLongKey(slot, key)) {
      if (longKeys == null) {
        longKeys = new byte[values.length][];
      }
      longKeys[slot] = Arrays.copyOfRange(key.array, key.offset, key.offset + key.length);
    }
  }

  void removeKey(StateKey key) {
    int slot = findSlot(KeyWords.getLowWord(key), KeyWords.getHighWord(key));
    words[SLOT_WORDS * slot + UNTIL_TIME] = words[SLOT_WORDS * slot + FROM_TIME];
    values[slot] = null;
  }

  /** Turns the result for another key of the same hash into a miss. Returns a sum of its loads. */
  private static long verifyLongKeys(
      KeyBatch keys, byte[][] storedKeys, int[] slots, @Nullable Object[] results) {
    long sum = 0;
    for (int index = 0; index < keys.getCount(); index++) {
      byte[] stored = storedKeys[slots[index]];
      sum += stored == null || stored.length == 0 ? 0 : stored[stored.length - 1];
    }
    for (int index = 0; index < keys.getCount(); index++) {
      byte[] stored = storedKeys[slots[index]];
      if (stored != null && !keys.matchesKey(index, stored, 0, stored.length)) {
        results[index] = MISS;
      }
    }
    return sum;
  }

  private boolean hasLongKey(int slot, StateKey key) {
    byte[] stored = longKeys == null ? null : longKeys[slot];
    return stored != null
        && stored.length == key.length
        && Bytes.equalRanges(stored, 0, key.array, key.offset, key.length);
  }

  private @Nullable Object getValue(int slot, long time) {
    int start = SLOT_WORDS * slot;
    return time >= words[start + FROM_TIME] && time < words[start + UNTIL_TIME]
        ? values[slot]
        : MISS;
  }

  private int findSlot(long lowWord, long highWord) {
    return findSlot(KeyWords.computeHash(lowWord, highWord), lowWord, highWord);
  }

  /** Returns the key's slot, or else an empty one, whose range of times is empty too. */
  private int findSlot(int hash, long lowWord, long highWord) {
    int mask = values.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long storedWord = words[SLOT_WORDS * slot + HIGH_WORD];
      if ((storedWord == (highWord ^ USED_BIT) && words[SLOT_WORDS * slot] == lowWord)
          || storedWord == 0) {
        return slot;
      }
    }
  }
}
