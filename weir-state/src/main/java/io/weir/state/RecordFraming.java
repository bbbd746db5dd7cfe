package io.weir.state;

import io.weir.api.io.Bytes;

/** The part of the runtime's record format that locates the values in a stored buffer. */
public final class RecordFraming {
  public static final int STAMP_FLAG = Integer.MIN_VALUE;
  public static final int PATH_FLAG = 1 << 30;
  public static final int KEY_LENGTH = 32;
  public static final int KEY = 34;

  private RecordFraming() {}

  public static int getLength(byte[] array, int start) {
    return Bytes.getInt(array, start) & ~(STAMP_FLAG | PATH_FLAG);
  }

  public static int getKeyLength(byte[] array, int start) {
    return Bytes.getShort(array, start + KEY_LENGTH) & 0xffff;
  }
}
