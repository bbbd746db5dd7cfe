package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;

/** Keys and values that are ranges of one array, and the position of their consumer. */
public final class EntryBatch {
  public final long[] hashes;
  private final int[] keyStarts;

  /** Each is also the end of its key. */
  private final int[] valueStarts;

  private final int[] valueEnds;
  private final StateKey key = new StateKey();
  private final ByteReader value = new ByteReader();
  private int count;
  private int index;

  public EntryBatch(int capacity) {
    hashes = new long[capacity];
    keyStarts = new int[capacity];
    valueStarts = new int[capacity];
    valueEnds = new int[capacity];
  }

  /** Returns a batch with a copy of one entry. */
  public static EntryBatch copyEntry(StateKey key, ByteReader value) {
    var bytes = new ByteWriter(key.length + value.getRemaining());
    bytes.writeBytes(key.array, key.offset, key.length);
    bytes.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
    var batch = new EntryBatch(1);
    batch.setEntry(0, key.hash, 0, key.length, bytes.getPosition());
    batch.startBatch(bytes.getArray(), 1);
    return batch;
  }

  public void setEntry(int entryIndex, long hash, int keyStart, int valueStart, int valueEnd) {
    hashes[entryIndex] = hash;
    keyStarts[entryIndex] = keyStart;
    valueStarts[entryIndex] = valueStart;
    valueEnds[entryIndex] = valueEnd;
  }

  /** Moves to before the first of {@code entryCount} entries in {@code array}. */
  public void startBatch(byte[] array, int entryCount) {
    key.array = array;
    value.wrapRange(array, 0, 0);
    count = entryCount;
    index = -1;
  }

  public int getCount() {
    return count;
  }

  /** Returns the index of the current entry, or -1 before the first. */
  public int getIndex() {
    return index;
  }

  /** Moves to the next entry, if there is one. */
  public boolean advance() {
    if (index + 1 == count) {
      return false;
    }
    key.hash = hashes[++index];
    key.offset = keyStarts[index];
    key.length = valueStarts[index] - key.offset;
    return true;
  }

  public StateKey getKey() {
    return key;
  }

  /** Returns a reader of the current value, valid until the next call. */
  public ByteReader getValue() {
    return value.wrapRange(key.array, valueStarts[index], valueEnds[index] - valueStarts[index]);
  }
}
