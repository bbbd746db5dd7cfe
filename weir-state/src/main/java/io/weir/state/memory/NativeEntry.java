package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;

/**
 * The off-heap form of an {@link Entry}, in a table and in an undo log.
 *
 * <pre>
 * int header, optional (int keyLength, int valueCapacity, int valueLength), optional long hash,
 * key, value
 * header, from its low bits: kind (2), FLAGGED, HAS_HASH, WIDE, keyLength (7), valueCapacity (10),
 *                            valueLength (10)
 * </pre>
 *
 * The lengths follow the header only if they exceed its fields, and the hash only if it is not the
 * {@link KeyHash} of the key. Most entries therefore have an overhead of 4 bytes.
 */
public final class NativeEntry {
  private static final int KIND_MASK = 3;

  /** {@link ChangedEntries} and {@link UndoLog} each define its meaning for their entries. */
  private static final int FLAGGED = 1 << 2;

  private static final int HAS_HASH = 1 << 3;
  private static final int WIDE = 1 << 4;
  private static final int KEY_LENGTH_SHIFT = 5;
  private static final int CAPACITY_SHIFT = 12;
  private static final int VALUE_LENGTH_SHIFT = 22;
  private static final int MAX_NARROW_KEY_LENGTH = (1 << 7) - 1;
  private static final int MAX_NARROW_CAPACITY = (1 << 10) - 1;
  private static final int HEADER_BYTES = 4;
  private static final int WIDE_KEY_LENGTH = 4;
  private static final int WIDE_CAPACITY = 8;
  private static final int WIDE_VALUE_LENGTH = 12;
  private static final int WIDE_HEADER_BYTES = 16;

  private NativeEntry() {}

  public static int getKind(long address) {
    return NativeMemory.getInt(address) & KIND_MASK;
  }

  public static int getValueLength(long address) {
    int header = NativeMemory.getInt(address);
    return (header & WIDE) == 0
        ? header >>> VALUE_LENGTH_SHIFT
        : NativeMemory.getInt(address + WIDE_VALUE_LENGTH);
  }

  public static int getValueCapacity(long address) {
    int header = NativeMemory.getInt(address);
    return (header & WIDE) == 0
        ? (header >>> CAPACITY_SHIFT) & MAX_NARROW_CAPACITY
        : NativeMemory.getInt(address + WIDE_CAPACITY);
  }

  /** Returns the number of bytes that {@link #copyEntry} writes. */
  public static int getEntryLength(long address) {
    return Entry.HEADER_BYTES + getKeyLength(address) + getValueLength(address);
  }

  public static void copyValue(long address, ByteWriter output) {
    NativeMemory.readBytes(getValueAddress(address), getValueLength(address), output);
  }

  /** Appends the entry in the form of {@link Entry}. */
  public static void copyEntry(long address, ByteWriter output) {
    copyPrefix(address, getValueLength(address), output);
  }

  /** Like {@link #copyEntry}, with only the first {@code valueLength} bytes of the value. */
  static void copyPrefix(long address, int valueLength, ByteWriter output) {
    int start = output.getPosition();
    copyWithoutHash(address, valueLength, output);
    byte[] array = output.getArray();
    int header = NativeMemory.getInt(address);
    Bytes.putLong(
        array,
        start,
        (header & HAS_HASH) == 0
            ? KeyHash.computeHash(array, start + Entry.HEADER_BYTES, getKeyLength(address))
            : NativeMemory.getLong(address + getKeyOffset(header) - Long.BYTES));
  }

  /** Like {@link #copyEntry} followed by {@link Entry#toggleHash}, mostly without hashing. */
  static void copyWithToggledHash(long address, ByteWriter output) {
    int start = output.getPosition();
    if ((NativeMemory.getInt(address) & HAS_HASH) == 0) {
      copyWithoutHash(address, getValueLength(address), output);
      Bytes.putLong(output.getArray(), start, 0);
    } else {
      copyEntry(address, output);
      Entry.toggleHash(output.getArray(), start);
    }
  }

  private static void copyWithoutHash(long address, int valueLength, ByteWriter output) {
    int header = NativeMemory.getInt(address);
    int keyLength = getKeyLength(address);
    long keyAddress = address + getKeyOffset(header);
    int start = output.getPosition();
    int keyStart = start + Entry.HEADER_BYTES;
    byte[] array = output.reserveBytes(Entry.HEADER_BYTES + keyLength + valueLength);
    NativeMemory.readBytes(keyAddress, keyLength + valueLength, array, keyStart);
    Bytes.putInt(array, start + Entry.VALUE_LENGTH, valueLength);
    Bytes.putInt(array, start + Entry.KEY_LENGTH, (header & KIND_MASK) << 24 | keyLength);
    output.setPosition(keyStart + keyLength + valueLength);
  }

  /** Returns the header of an entry without a value, for {@link #writeKey}. */
  static int createHeader(StateKey key, int valueCapacity) {
    if (key.length > Entry.KEY_LENGTH_MASK) {
      throw new IllegalArgumentException(
          "state keyBytes=" + key.length + " exceeds " + Entry.KEY_LENGTH_MASK);
    }
    return (key.hash == KeyHash.computeHash(key.array, key.offset, key.length) ? 0 : HAS_HASH)
        | (key.length > MAX_NARROW_KEY_LENGTH || valueCapacity > MAX_NARROW_CAPACITY
            ? WIDE
            : key.length << KEY_LENGTH_SHIFT | valueCapacity << CAPACITY_SHIFT);
  }

  static int getKeyOffset(int header) {
    return ((header & WIDE) == 0 ? HEADER_BYTES : WIDE_HEADER_BYTES)
        + ((header & HAS_HASH) == 0 ? 0 : Long.BYTES);
  }

  /** Initializes an entry, whose kind and value length the caller must then set. */
  static void writeKey(long address, int header, StateKey key, int valueCapacity) {
    long keyAddress = address + getKeyOffset(header);
    NativeMemory.putInt(address, header);
    if ((header & WIDE) != 0) {
      NativeMemory.putInt(address + WIDE_KEY_LENGTH, key.length);
      NativeMemory.putInt(address + WIDE_CAPACITY, valueCapacity);
    }
    if ((header & HAS_HASH) != 0) {
      NativeMemory.putLong(keyAddress - Long.BYTES, key.hash);
    }
    NativeMemory.writeBytes(key.array, key.offset, key.length, keyAddress);
  }

  /** {@code valueLength} must not exceed the capacity. */
  static void setKindAndLength(long address, int kind, int valueLength) {
    int header = (NativeMemory.getInt(address) & ~KIND_MASK) | kind;
    if ((header & WIDE) == 0) {
      header = (header & ((1 << VALUE_LENGTH_SHIFT) - 1)) | valueLength << VALUE_LENGTH_SHIFT;
    } else {
      NativeMemory.putInt(address + WIDE_VALUE_LENGTH, valueLength);
    }
    NativeMemory.putInt(address, header);
  }

  static boolean isFlagged(long address) {
    return (NativeMemory.getInt(address) & FLAGGED) != 0;
  }

  static void setFlagged(long address, boolean flagged) {
    NativeMemory.putInt(
        address, (NativeMemory.getInt(address) & ~FLAGGED) | (flagged ? FLAGGED : 0));
  }

  static long getValueAddress(long address) {
    return address + getKeyOffset(NativeMemory.getInt(address)) + getKeyLength(address);
  }

  static boolean hasKey(long address, StateKey key) {
    int header = NativeMemory.getInt(address);
    long keyAddress = address + getKeyOffset(header);
    return getKeyLength(address) == key.length
        && NativeMemory.equalBytes(keyAddress, key.array, key.offset, key.length)
        && ((header & HAS_HASH) == 0 || NativeMemory.getLong(keyAddress - Long.BYTES) == key.hash);
  }

  /** Orders as {@link Entry#compareKeys} does. It copies the stored key, so it must be rare. */
  static int compareKey(long address, StateKey key) {
    var copy = new ByteWriter();
    copyPrefix(address, 0, copy);
    var entry = new Entry();
    entry.wrapEntry(copy.getArray(), 0);
    return Entry.compareKeys(entry.key, key);
  }

  private static int getKeyLength(long address) {
    int header = NativeMemory.getInt(address);
    return (header & WIDE) == 0
        ? (header >>> KEY_LENGTH_SHIFT) & MAX_NARROW_KEY_LENGTH
        : NativeMemory.getInt(address + WIDE_KEY_LENGTH);
  }
}
