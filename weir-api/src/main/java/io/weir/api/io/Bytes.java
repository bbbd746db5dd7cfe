package io.weir.api.io;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** Little-endian access to primitives in byte arrays. */
public final class Bytes {
  /**
   * True in a node, with the same bounds checks. A {@link VarHandle} access is ten calls until C2
   * has compiled its caller, and hundreds of bytecodes in each compilation. See
   * journal/cold-start.md.
   */
  private static final boolean USES_UNSAFE =
      Object.class.getModule().isOpen("jdk.internal.misc", Bytes.class.getModule())
          && ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

  private static final long ARRAY_BASE_OFFSET =
      USES_UNSAFE ? UnsafeApi.arrayBaseOffset(byte[].class) : 0;
  private static final VarHandle SHORT = createView(short[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private Bytes() {}

  public static short getShort(byte[] array, int offset) {
    return USES_UNSAFE
        ? UnsafeApi.getShortUnaligned(array, computeObjectOffset(array, offset, Short.BYTES))
        : (short) SHORT.get(array, offset);
  }

  public static int getInt(byte[] array, int offset) {
    return USES_UNSAFE
        ? UnsafeApi.getIntUnaligned(array, computeObjectOffset(array, offset, Integer.BYTES))
        : (int) INT.get(array, offset);
  }

  public static long getLong(byte[] array, int offset) {
    return USES_UNSAFE
        ? UnsafeApi.getLongUnaligned(array, computeObjectOffset(array, offset, Long.BYTES))
        : (long) LONG.get(array, offset);
  }

  public static void putShort(byte[] array, int offset, short value) {
    if (USES_UNSAFE) {
      UnsafeApi.putShortUnaligned(array, computeObjectOffset(array, offset, Short.BYTES), value);
    } else {
      SHORT.set(array, offset, value);
    }
  }

  public static void putInt(byte[] array, int offset, int value) {
    if (USES_UNSAFE) {
      UnsafeApi.putIntUnaligned(array, computeObjectOffset(array, offset, Integer.BYTES), value);
    } else {
      INT.set(array, offset, value);
    }
  }

  public static void putLong(byte[] array, int offset, long value) {
    if (USES_UNSAFE) {
      UnsafeApi.putLongUnaligned(array, computeObjectOffset(array, offset, Long.BYTES), value);
    } else {
      LONG.set(array, offset, value);
    }
  }

  /** Compares two ranges of {@code length} bytes, without a loop or a call for 4 to 16 bytes. */
  public static boolean equalRanges(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      int last = length - Long.BYTES;
      return getLong(left, leftOffset) == getLong(right, rightOffset)
          && getLong(left, leftOffset + last) == getLong(right, rightOffset + last);
    }
    if (length >= Integer.BYTES && length < Long.BYTES) {
      int last = length - Integer.BYTES;
      return getInt(left, leftOffset) == getInt(right, rightOffset)
          && getInt(left, leftOffset + last) == getInt(right, rightOffset + last);
    }
    return Arrays.equals(
        left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
  }

  /** Checks a range of {@code array}, and returns its distance from the object's header. */
  private static long computeObjectOffset(byte[] array, int offset, int length) {
    return ARRAY_BASE_OFFSET + Objects.checkIndex(offset, array.length - (length - 1));
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
