package io.weir.runtime.operator.join;

import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.KeyWords;
import io.weir.runtime.operator.TaggedSlots;
import io.weir.state.StateKey;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the latest lookup of each short key, which is emptied when it is full. Its dense
 * arrays stay in the processor's caches, where a {@link VersionHistory} costs four dependent
 * misses.
 */
final class RecentLookups {
  /** The result of a lookup that the cache does not hold. */
  static final Object MISS = new Object();

  private static final int MAX_ENTRY_COUNT = 16 * 1024;
  private static final int SLOTS_PER_ENTRY = 2;
  private static final int HIGH_WORD = 1;
  private static final int FROM_TIME = 2;
  private static final int UNTIL_TIME = 3;
  private static final int ENTRY_WORDS = 4;

  /** Their values are the indexes of the entries. */
  private final TaggedSlots slots;

  /** For each entry: its {@link KeyWords}, and the times for which its value holds. */
  private final long[] words;

  private final @Nullable Object[] values;
  private final int[] candidates = new int[KeyBatch.MAX_SIZE];
  private int entryCount;

  /** Keeps the compiler from removing loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** {@code keyCount} is a power of two. */
  RecentLookups(int keyCount) {
    int capacity = Math.min(MAX_ENTRY_COUNT, keyCount);
    slots = new TaggedSlots(SLOTS_PER_ENTRY * capacity);
    words = new long[ENTRY_WORDS * capacity];
    values = new Object[capacity];
  }

  /** Looks up all {@code keys}, in loops whose cache misses overlap. */
  void findValues(KeyBatch keys, long[] times, @Nullable Object[] results) {
    int count = keys.getCount();
    slots.findCandidates(keys.packKeys(), count, candidates);
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int entry = Math.max(0, candidates[index]);
      sum += words[ENTRY_WORDS * entry] + words[ENTRY_WORDS * entry + UNTIL_TIME];
    }
    for (int index = 0; index < count; index++) {
      sum += values[Math.max(0, candidates[index])] instanceof String ? 1 : 0;
    }
    for (int index = 0; index < count; index++) {
      int entry = candidates[index];
      results[index] =
          entry >= 0 && matchesKey(entry, keys.getLowWord(index), keys.getHighWord(index))
              ? getValue(entry, times[index])
              : MISS;
    }
    loadedSum = sum;
  }

  /** Returns the value of {@code key} at {@code time}, or {@link #MISS}. */
  @Nullable Object findValue(StateKey key, long time) {
    int entry = findEntry(KeyWords.getLowWord(key), KeyWords.getHighWord(key));
    return entry >= 0 ? getValue(entry, time) : MISS;
  }

  void putValue(StateKey key, long fromTime, long untilTime, @Nullable Object value) {
    long lowWord = KeyWords.getLowWord(key);
    long highWord = KeyWords.getHighWord(key);
    if (highWord == KeyWords.UNPACKED) {
      return;
    }
    int entry = findEntry(lowWord, highWord);
    if (entry < 0) {
      if (entryCount == values.length) {
        slots.clearSlots();
        entryCount = 0;
      }
      entry = entryCount++;
      slots.addValue(KeyWords.computeHash(lowWord, highWord), entry);
    }
    int start = ENTRY_WORDS * entry;
    words[start] = lowWord;
    words[start + HIGH_WORD] = highWord;
    words[start + FROM_TIME] = fromTime;
    words[start + UNTIL_TIME] = untilTime;
    values[entry] = value;
  }

  void removeKey(StateKey key) {
    if (findEntry(KeyWords.getLowWord(key), KeyWords.getHighWord(key)) >= 0) {
      putValue(key, 0, 0, null);
    }
  }

  private @Nullable Object getValue(int entry, long time) {
    int start = ENTRY_WORDS * entry;
    return time >= words[start + FROM_TIME] && time < words[start + UNTIL_TIME]
        ? values[entry]
        : MISS;
  }

  private boolean matchesKey(int entry, long lowWord, long highWord) {
    return words[ENTRY_WORDS * entry] == lowWord
        && words[ENTRY_WORDS * entry + HIGH_WORD] == highWord;
  }

  private int findEntry(long lowWord, long highWord) {
    int hash = KeyWords.computeHash(lowWord, highWord);
    for (int slot = slots.findFirstSlot(hash); ; slot = slots.findNextSlot(hash, slot)) {
      int entry = slots.getValue(slot);
      if (entry < 0 || matchesKey(entry, lowWord, highWord)) {
        return entry;
      }
    }
  }
}
