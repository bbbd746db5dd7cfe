package io.weir.codec;

/**
 * The binary form of a value where it is stored, which may be outside the heap. Numbers are
 * little-endian, and an access outside the value throws an IndexOutOfBoundsException.
 */
public interface ValueView {
  int getLength();

  byte getByte(int offset);

  int getInt(int offset);

  long getLong(int offset);

  void putByte(int offset, byte value);

  void putInt(int offset, int value);

  void putLong(int offset, long value);

  /** Returns true if the value has a range of {@code array} at {@code offset}. */
  boolean containsRange(int offset, byte[] array, int arrayOffset, int length);

  default boolean getBoolean(int offset) {
    return getByte(offset) != 0;
  }

  default void putBoolean(int offset, boolean value) {
    putByte(offset, (byte) (value ? 1 : 0));
  }

  default double getDouble(int offset) {
    return Double.longBitsToDouble(getLong(offset));
  }

  default void putDouble(int offset, double value) {
    putLong(offset, Double.doubleToLongBits(value));
  }
}
