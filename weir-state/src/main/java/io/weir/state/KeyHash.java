package io.weir.state;

import io.weir.api.io.Bytes;

/** The hash of key bytes. Stored state is sorted and partitioned by it, so it must never change. */
public final class KeyHash {
  private static final long MULTIPLIER_A = 0x9E3779B97F4A7C15L;
  private static final long MULTIPLIER_B = 0xD6E8FEB86659FD93L;

  private KeyHash() {}

  public static long computeHash(byte[] array, int offset, int length) {
    long hash = (length + 1) * MULTIPLIER_B;
    int end = offset + length;
    long lastWord;
    if (length >= Long.BYTES) {
      for (int position = offset; end - position > Long.BYTES; position += Long.BYTES) {
        hash = foldProduct(hash ^ Bytes.getLong(array, position), MULTIPLIER_A);
      }
      lastWord = Bytes.getLong(array, end - Long.BYTES);
    } else {
      lastWord = packShortRange(array, offset, length);
    }
    return mixWords(hash ^ lastWord, 0);
  }

  /** Returns the hash of {@code first} followed by {@code rest}, which has at least 8 bytes. */
  public static long computePrefixedHash(byte first, byte[] rest) {
    long firstWord = (first & 0xFF) | Bytes.getLong(rest, 0) << Byte.SIZE;
    long hash = foldProduct((rest.length + 2) * MULTIPLIER_B ^ firstWord, MULTIPLIER_A);
    for (int position = Long.BYTES - 1;
        rest.length - position > Long.BYTES;
        position += Long.BYTES) {
      hash = foldProduct(hash ^ Bytes.getLong(rest, position), MULTIPLIER_A);
    }
    return mixWords(hash ^ Bytes.getLong(rest, rest.length - Long.BYTES), 0);
  }

  /** Returns a word that identifies a range among those of its {@code length}, which is below 8. */
  public static long packShortRange(byte[] array, int offset, int length) {
    if (length >= Integer.BYTES) {
      return (long) Bytes.getInt(array, offset) << Integer.SIZE
          | Integer.toUnsignedLong(Bytes.getInt(array, offset + length - Integer.BYTES));
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word = word << Byte.SIZE | (array[offset + index] & 0xFF);
    }
    return word;
  }

  public static long mixWords(long first, long second) {
    return foldProduct(foldProduct(first, MULTIPLIER_A) ^ second, MULTIPLIER_B);
  }

  private static long foldProduct(long left, long right) {
    return left * right ^ Math.multiplyHigh(left, right);
  }
}
