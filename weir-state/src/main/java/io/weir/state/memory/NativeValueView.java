package io.weir.state.memory;

import io.weir.codec.ValueView;
import java.util.Objects;

/** A reusable view of the value of a {@link NativeEntry}. */
public final class NativeValueView implements ValueView {
  private long address;
  private int length;

  /** The view is valid until the entry's table changes otherwise. */
  public void wrapEntry(long entryAddress) {
    address = NativeEntry.getValueAddress(entryAddress);
    length = NativeEntry.getValueLength(entryAddress);
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public byte getByte(int offset) {
    return NativeMemory.getByte(computeAddress(offset, Byte.BYTES));
  }

  @Override
  public int getInt(int offset) {
    return NativeMemory.getInt(computeAddress(offset, Integer.BYTES));
  }

  @Override
  public long getLong(int offset) {
    return NativeMemory.getLong(computeAddress(offset, Long.BYTES));
  }

  @Override
  public void putByte(int offset, byte value) {
    NativeMemory.putByte(computeAddress(offset, Byte.BYTES), value);
  }

  @Override
  public void putInt(int offset, int value) {
    NativeMemory.putInt(computeAddress(offset, Integer.BYTES), value);
  }

  @Override
  public void putLong(int offset, long value) {
    NativeMemory.putLong(computeAddress(offset, Long.BYTES), value);
  }

  @Override
  public boolean containsRange(int offset, byte[] array, int arrayOffset, int rangeLength) {
    return offset >= 0
        && rangeLength >= 0
        && rangeLength <= length - offset
        && NativeMemory.equalBytes(address + offset, array, arrayOffset, rangeLength);
  }

  private long computeAddress(int offset, int byteCount) {
    return address + Objects.checkIndex(offset, length - (byteCount - 1));
  }
}
