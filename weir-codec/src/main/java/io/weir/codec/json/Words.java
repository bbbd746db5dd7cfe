package io.weir.codec.json;

import io.weir.api.io.Bytes;

/** Operations on eight bytes of text in one little-endian long (SWAR). */
final class Words {
  /** Eight '0' characters. */
  static final long ZEROS = 0x3030303030303030L;

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  private Words() {}

  /** Returns the bytes from {@code offset}. Those beyond the end of {@code array} are zero. */
  static long loadWord(byte[] array, int offset) {
    return offset <= array.length - Long.BYTES
        ? Bytes.getLong(array, offset)
        : loadPartialWord(array, offset);
  }

  /**
   * Returns the index of the first quote, backslash, control character or non-ASCII byte from
   * {@code start}, or {@code end}.
   */
  static int skipPlainBytes(byte[] array, int start, int end) {
    int next = start;
    int byteCount = countPlainBytes(loadWord(array, next));
    while (byteCount == Long.BYTES && next < end) {
      // A constant step lets the next load start before the count is known.
      next += Long.BYTES;
      byteCount = countPlainBytes(loadWord(array, next));
    }
    return Math.min(next + byteCount, end);
  }

  private static int countPlainBytes(long word) {
    return Long.numberOfTrailingZeros(markSpecialBytes(word)) >>> 3;
  }

  /** Sets the high bit of the first byte that {@link #skipPlainBytes} ends at, and no lower bit. */
  static long markSpecialBytes(long word) {
    // The first term maps a quote to the value just above the control characters.
    long special =
        ((word ^ (('"' ^ ' ') * ONES)) - '!' * ONES) | ((word ^ ('\\' * ONES)) - ONES) | word;
    return special & HIGH_BITS;
  }

  /** Counts the bytes before the first that is not a decimal digit. */
  static int countDigits(long word) {
    return Long.numberOfTrailingZeros(markNonDigits(word)) >>> 3;
  }

  /** Sets the high bit of the first byte that is not a decimal digit, and no lower bit. */
  static long markNonDigits(long word) {
    return ((word + (0x7F - '9') * ONES) | (word - ZEROS)) & HIGH_BITS;
  }

  /** Returns the value of the first {@code digitCount} bytes, which are 0 to 8 decimal digits. */
  static long parseDigits(long word, int digitCount) {
    // Two shifts, because a shift by 64 has no effect.
    int halfShift = 4 * (Long.BYTES - digitCount);
    long digits = (word - ZEROS) << halfShift << halfShift;
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }

  /** Returns {@code value} followed by the digits that {@link #parseDigits} reads. */
  static long appendDigits(long value, long word, int digitCount) {
    return value * POWERS_OF_TEN[digitCount] + parseDigits(word, digitCount);
  }

  /** Returns the eight decimal digits of {@code value}, 0 to 99,999,999, as bytes from 0 to 9. */
  static long splitDigits(long value) {
    // Each product and shift is an exact division in its range: by 10,000, 100 and 10.
    long highQuad = (value * 109_951_163) >>> 40;
    long quads = highQuad | ((value - highQuad * 10_000) << 32);
    long highPairs = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = highPairs | ((quads - highPairs * 100) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - tens * 10) << 8);
  }

  private static long loadPartialWord(byte[] array, int offset) {
    long word = 0;
    for (int index = array.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | (array[index] & 0xFF);
    }
    return word;
  }
}
