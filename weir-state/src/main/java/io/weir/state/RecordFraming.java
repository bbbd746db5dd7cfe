package io.weir.state;

import io.weir.api.io.Bytes;
import java.util.Arrays;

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

  /** Returns true if each value in {@code records} starts with {@code prefix}. */
  public static boolean hasValuePrefix(byte[] records, byte[] prefix) {
    for (int start = 0; start < records.length; start += getLength(records, start)) {
      int valueStart = start + KEY + getKeyLength(records, start);
      int prefixEnd = valueStart + prefix.length;
      if (prefixEnd > start + getLength(records, start)
          || !Arrays.equals(records, valueStart, prefixEnd, prefix, 0, prefix.length)) {
        return false;
      }
    }
    return true;
  }
}
