package io.weir.api.io;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** A reusable, growable output buffer. Fixed-width values are little-endian. */
public final class ByteWriter {
  /** A larger array grows by a quarter. */
  private static final int MAX_DOUBLED_BYTES = 8 << 20;

  private final IntConsumer lengthCheck;
  private byte[] array;
  private int position;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    this(initialCapacity, _ -> {});
  }

  /**
   * {@code lengthCheck} gets the required length before each growth, and may throw to refuse it.
   */
  public ByteWriter(int initialCapacity, IntConsumer lengthCheck) {
    this.lengthCheck = lengthCheck;
    array = new byte[initialCapacity];
  }

  /** Returns a new buffer with this one's length check. */
  public ByteWriter createEmptyCopy() {
    return new ByteWriter(64, lengthCheck);
  }

  /** Returns the backing array, which a later write may replace. */
  public byte[] getArray() {
    return array;
  }

  public int getPosition() {
    return position;
  }

  public void setPosition(int position) {
    this.position = position;
  }

  /** Ensures space for {@code byteCount} bytes at the position, and returns the backing array. */
  public byte[] reserveBytes(int byteCount) {
    if (byteCount > array.length - position) {
      growArray(byteCount);
    }
    return array;
  }

  public void writeByte(int value) {
    reserveBytes(1)[position++] = (byte) value;
  }

  public void writeInt(int value) {
    Bytes.putInt(reserveBytes(Integer.BYTES), position, value);
    position += Integer.BYTES;
  }

  public void writeLong(long value) {
    Bytes.putLong(reserveBytes(Long.BYTES), position, value);
    position += Long.BYTES;
  }

  /** Writes {@code value} as an unsigned LEB128 integer of 1 to 5 bytes. */
  public void writeVarInt(int value) {
    int remaining = value;
    while ((remaining & ~0x7F) != 0) {
      writeByte(remaining | 0x80);
      remaining >>>= 7;
    }
    writeByte(remaining);
  }

  /** Writes {@code value} as an unsigned LEB128 integer of 1 to 10 bytes. */
  public void writeVarLong(long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    writeByte((int) remaining);
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), position, length);
    position += length;
  }

  /** Returns a copy of the bytes before the position. */
  public byte[] toByteArray() {
    return Arrays.copyOf(array, position);
  }

  /** Leaves spare capacity, so that a few bytes after a large value do not copy it again. */
  private void growArray(int byteCount) {
    int requiredLength = Math.addExact(position, byteCount);
    lengthCheck.accept(requiredLength);
    int growthBytes = array.length < MAX_DOUBLED_BYTES ? array.length : array.length / 4;
    int preferredLength =
        Math.max(requiredLength + requiredLength / 128, array.length + growthBytes);
    array = Arrays.copyOf(array, Math.max(requiredLength, preferredLength));
  }
}
