package io.weir.api.io;

import java.util.Arrays;

/** A reusable, growable output buffer. Fixed-width values are little-endian. */
public final class ByteWriter {
  private byte[] array;
  private int position;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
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

  private void growArray(int byteCount) {
    int requiredLength = Math.addExact(position, byteCount);
    array = Arrays.copyOf(array, Math.max(requiredLength, array.length * 2));
  }
}
