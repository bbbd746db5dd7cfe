package io.weir.runtime.combine;

import io.weir.api.graph.MergeException;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.KeyWords;
import io.weir.runtime.operator.TaggedSlots;
import io.weir.state.KeyHash;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;

/**
 * Encoded accumulators by pane and key, in one array that the garbage collector need not trace.
 * Checkpoints store that array.
 *
 * <pre>long paneStart, int keyLength, int valueLength, key, value</pre>
 */
final class AccumulatorTable {
  private static final int KEY_LENGTH = 8;
  private static final int VALUE_LENGTH = 12;
  private static final int KEY = 16;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int INITIAL_SLOT_COUNT = 64;

  private final Codec<Object> codec;
  private final EncodedMerger merger;
  private final ByteReader encoded = new ByteReader();
  private ByteWriter entries = new ByteWriter();
  private ByteWriter merged = new ByteWriter();

  /** Their values are the starts of the entries. */
  private TaggedSlots slots = new TaggedSlots(INITIAL_SLOT_COUNT);

  private int entryCount;

  /** Keeps the compiler from removing loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  AccumulatorTable(Codec<Object> codec, EncodedMerger merger) {
    this.codec = codec;
    this.merger = merger;
  }

  /** Returns the hash that identifies an entry in this table. */
  static int computeHash(long paneStart, int keyHash) {
    return keyHash + (int) ((paneStart * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }

  long getSizeBytes() {
    return entries.getPosition() + (long) Integer.BYTES * slots.getSlotCount();
  }

  /** Returns true if a slot cannot refer to a further entry. */
  boolean isExhausted() {
    return entries.getPosition() > TaggedSlots.MAX_VALUE;
  }

  /**
   * Finds for each hash the start of the entry that probably has it, or -1, and loads that entry.
   */
  void findCandidates(int[] hashes, int count, int[] starts) {
    slots.findCandidates(hashes, count, starts);
    int sum = 0;
    byte[] array = entries.getArray();
    int entryBytes =
        Math.min(2 * CACHE_LINE_BYTES, entries.getPosition() / Math.max(1, entryCount));
    for (int index = 0; index < count; index++) {
      int start = Math.max(0, starts[index]);
      int last = Math.min(start + entryBytes, array.length - 1);
      sum += array[start] + array[(start + last) >>> 1] + array[last];
    }
    loadedSum = sum;
  }

  /**
   * Merges {@code accumulator} into the entry of the pane and the key. {@code candidateStart} is
   * -1, or a result of {@link #findCandidates} since the last drain. The table is not exhausted.
   * Returns false if there is no such entry.
   */
  boolean mergeAccumulator(
      int hash,
      int candidateStart,
      long paneStart,
      KeyBatch keys,
      int keyIndex,
      Object accumulator) {
    int start =
        candidateStart >= 0 && matchesEntry(candidateStart, paneStart, keys, keyIndex)
            ? candidateStart
            : slots.getValue(findSlot(hash, paneStart, keys, keyIndex));
    if (start < 0) {
      return false;
    }
    byte[] array = entries.getArray();
    int valueStart = start + KEY + Bytes.getInt(array, start + KEY_LENGTH);
    int valueLength = Bytes.getInt(array, start + VALUE_LENGTH);
    boolean keptLength;
    try {
      keptLength = merger.mergeAccumulator(array, valueStart, valueLength, accumulator, merged);
    } catch (RuntimeException | AssertionError failure) {
      throw new MergeException(failure);
    }
    if (!keptLength) {
      // A value that changes its length moves, and leaves the complement of that length behind.
      slots.setValue(findSlot(hash, paneStart, keys, keyIndex), hash, entries.getPosition());
      Bytes.putInt(array, start + VALUE_LENGTH, ~valueLength);
      appendEntry(paneStart, keys.getKey(keyIndex));
    }
    return true;
  }

  /** Adds the entry that {@link #mergeAccumulator} has not found. */
  void insertEntry(int hash, long paneStart, StateKey key, Object accumulator) {
    var _ = encodeAccumulator(accumulator);
    slots.addValue(hash, entries.getPosition());
    appendEntry(paneStart, key);
    if (++entryCount > slots.getSlotCount() / 8 * 3) {
      growSlots();
    }
  }

  /** Returns {@code accumulator} in the form of an entry's value, valid until the next call. */
  ByteReader encodeAccumulator(Object accumulator) {
    merged.setPosition(0);
    codec.writeValue(accumulator, merged);
    return encoded.wrapRange(merged.getArray(), 0, merged.getPosition());
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the entries in the form that {@link #readEntries} takes. */
  ByteWriter getEntries() {
    return entries;
  }

  /** Passes the entries in the first {@code length} bytes of {@code array} to {@code output}. */
  static void readEntries(byte[] array, int length, Combiner.Output output) {
    var key = new StateKey();
    var value = new ByteReader();
    for (int start = 0; start < length; ) {
      int keyLength = Bytes.getInt(array, start + KEY_LENGTH);
      int valueLength = Bytes.getInt(array, start + VALUE_LENGTH);
      if (valueLength >= 0) {
        output.writeAccumulator(
            Bytes.getLong(array, start),
            key.wrapRange(
                KeyHash.computeHash(array, start + KEY, keyLength), array, start + KEY, keyLength),
            value.wrapRange(array, start + KEY + keyLength, valueLength));
      }
      start += KEY + keyLength + (valueLength >= 0 ? valueLength : ~valueLength);
    }
  }

  /** Passes every entry to {@code output}, and empties the table. */
  void drainEntries(Combiner.Output output) {
    readEntries(entries.getArray(), entries.getPosition(), output);
    int slotCount = slots.getSlotCount();
    if (entryCount < slotCount / 16 && slotCount > INITIAL_SLOT_COUNT) {
      slots = new TaggedSlots(slotCount / 2);
    } else {
      slots.clearSlots();
    }
    ByteWriter recycled = ScratchBuffers.recycleBuffer(merged);
    if (!recycled.equals(merged)) {
      // A large accumulator can have grown the array beyond the table's budget.
      merged = recycled;
      encoded.wrapRange(merged.getArray(), 0, 0);
      entries = new ByteWriter();
    }
    entries.setPosition(0);
    entryCount = 0;
  }

  private boolean matchesEntry(int start, long paneStart, KeyBatch keys, int keyIndex) {
    byte[] array = entries.getArray();
    return Bytes.getLong(array, start) == paneStart
        && Bytes.getInt(array, start + VALUE_LENGTH) >= 0
        && keys.matchesKey(keyIndex, array, start + KEY, Bytes.getInt(array, start + KEY_LENGTH));
  }

  /** Returns the slot of the pane and the key, or an empty one. */
  private int findSlot(int hash, long paneStart, KeyBatch keys, int keyIndex) {
    int slot = slots.findFirstSlot(hash);
    while (slots.getValue(slot) != TaggedSlots.NO_VALUE
        && !matchesEntry(slots.getValue(slot), paneStart, keys, keyIndex)) {
      slot = slots.findNextSlot(hash, slot);
    }
    return slot;
  }

  /** Appends an entry whose value is in {@code merged}. */
  private void appendEntry(long paneStart, StateKey key) {
    entries.writeLong(paneStart);
    entries.writeInt(key.length);
    entries.writeInt(merged.getPosition());
    entries.writeBytes(key.array, key.offset, key.length);
    entries.writeBytes(merged.getArray(), 0, merged.getPosition());
  }

  private void growSlots() {
    slots = new TaggedSlots(2 * slots.getSlotCount());
    readEntries(
        entries.getArray(),
        entries.getPosition(),
        (paneStart, key, _) ->
            slots.addValue(computeHash(paneStart, KeyWords.computeHash(key)), key.offset - KEY));
  }
}
