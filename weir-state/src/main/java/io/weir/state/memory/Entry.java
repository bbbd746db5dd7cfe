package io.weir.state.memory;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import java.util.Arrays;

/**
 * A view of one entry, whose binary form is the same in deltas and in files.
 *
 * <pre>long hash, int valueLength, int keyLength (low 24 bits) and kind (high 8 bits), key, value
 * </pre>
 *
 * Entries are sorted by {@link #toOrder} of their hash, then by key.
 */
public final class Entry {
  /** Replaces any older value. */
  public static final int PUT = 0;

  /** Hides any older value. */
  public static final int DELETE = 1;

  /** Holds list elements that follow those of the older value. */
  public static final int APPEND = 2;

  /** Never stored: no layer has an entry for the key. */
  public static final int ABSENT = 3;

  /**
   * A run holds a longer list as consecutive entries of one key, newest first. All but the last end
   * a segment, and have at least this size until their elements expire.
   */
  public static final int LIST_PART_BYTES = 256 * 1024;

  public static final int HEADER_BYTES = 16;
  static final int VALUE_LENGTH = 8;
  static final int KEY_LENGTH = 12;
  static final int KIND = 15;
  static final int KEY_LENGTH_MASK = 0xFFFFFF;

  public final StateKey key = new StateKey();
  public int kind;
  public int valueLength;

  /**
   * Puts the key group last, so that the many keys of one key group still spread over a table's
   * slots.
   */
  public static long toOrder(long hash) {
    return Long.rotateLeft(hash, KeyGroupRange.GROUP_BITS) >>> 1;
  }

  public static int compareKeys(StateKey left, StateKey right) {
    int result = Long.compare(toOrder(left.hash), toOrder(right.hash));
    return result != 0
        ? result
        : Arrays.compare(
            left.array,
            left.offset,
            left.offset + left.length,
            right.array,
            right.offset,
            right.offset + right.length);
  }

  public static void writeEntry(
      StateKey key, int kind, byte[] value, int offset, int length, ByteWriter output) {
    output.writeLong(key.hash);
    output.writeInt(length);
    output.writeInt(kind << 24 | key.length);
    output.writeBytes(key.array, key.offset, key.length);
    output.writeBytes(value, offset, length);
  }

  /**
   * Returns the index of the first of the newest {@code maxLength} elements in a range of {@code
   * array}.
   */
  public static int findListStart(byte[] array, int start, int end, int maxLength) {
    if (end - start <= maxLength) {
      return start;
    }
    int skippedCount = countElements(array, start, end) - maxLength;
    var input = new ByteReader(array).wrapRange(array, start, end - start);
    for (; skippedCount > 0; skippedCount--) {
      input.skipBytes(input.readVarInt());
    }
    return input.getPosition();
  }

  /** Returns the number of list elements in a range of {@code array}. */
  public static int countElements(byte[] array, int start, int end) {
    int count = 0;
    int position = start;
    // While the elements have one length, a step does not wait for the load of the next length.
    if (start < end && array[start] >= 0) {
      for (int length = array[start];
          position + length < end && array[position] == length;
          position += 1 + length) {
        count++;
      }
    }
    var input = new ByteReader(array).wrapRange(array, position, end - position);
    for (; input.getRemaining() > 0; count++) {
      input.skipBytes(input.readVarInt());
    }
    return count;
  }

  /**
   * Replaces the hash of the entry at {@code start} with its XOR with the {@link KeyHash} of the
   * key, which is 0 unless the key is derived. It is its own inverse.
   */
  public static void toggleHash(byte[] array, int start) {
    int keyLength = Bytes.getInt(array, start + KEY_LENGTH) & KEY_LENGTH_MASK;
    long keyHash = KeyHash.computeHash(array, start + HEADER_BYTES, keyLength);
    Bytes.putLong(array, start, Bytes.getLong(array, start) ^ keyHash);
  }

  /** Points this view at the entry at {@code start}, and returns the index after it. */
  public int wrapEntry(byte[] array, int start) {
    int keyField = Bytes.getInt(array, start + KEY_LENGTH);
    key.wrapRange(
        Bytes.getLong(array, start), array, start + HEADER_BYTES, keyField & KEY_LENGTH_MASK);
    kind = keyField >>> 24;
    valueLength = Bytes.getInt(array, start + VALUE_LENGTH);
    return getValueOffset() + valueLength;
  }

  public int getValueOffset() {
    return key.offset + key.length;
  }

  public void copyEntry(ByteWriter output) {
    output.writeBytes(
        key.array, key.offset - HEADER_BYTES, HEADER_BYTES + key.length + valueLength);
  }
}
