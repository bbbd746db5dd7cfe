package io.weir.codec.json;

import io.weir.api.io.Bytes;
import io.weir.codec.Utf8;

/**
 * The steps that {@link CompactCompiler} chains. They read the common form of a flat document: no
 * white space, no escapes, ASCII strings and integers of up to 16 digits. After a value of another
 * form, no literal matches.
 *
 * <p>A check adds bits to {@code errors} instead of branching, because the first malformed document
 * that takes a branch discards the compiled decoder. Every step therefore accepts any bytes, and
 * any position beyond the document's end, from which the last literal cannot end exactly there. The
 * array must extend that far; see {@link CompactCompiler#computePadding}.
 */
final class CompactSteps {
  private CompactSteps() {}

  /** Compares the bytes at {@code position} with those of {@code expected} in {@code mask}. */
  static long checkWord(long errors, byte[] array, int position, long expected, long mask) {
    return errors | ((Bytes.getLong(array, position) ^ expected) & mask);
  }

  static long checkPlainBytes(long errors, byte[] array, int position, long mask) {
    return errors | (Words.markSpecialBytes(Bytes.getLong(array, position)) & mask);
  }

  static long checkDigits(long errors, byte[] array, int position, long mask) {
    return errors | (Words.markNonDigits(Bytes.getLong(array, position)) & mask);
  }

  static long checkEnd(long errors, int position, int end) {
    return errors | (position ^ end);
  }

  static long checkLength(long errors, Bounds bounds, int start, int end) {
    return errors | findViolation(bounds, end - start);
  }

  static boolean isValid(long errors) {
    return errors == 0;
  }

  static String createString(byte[] array, int start, int end) {
    return Utf8.createLatin1String(array, start, end - start);
  }

  /** Skips a minus sign without a branch. */
  static int skipSign(byte[] array, int start) {
    return start
        + (((((int) Bytes.getLong(array, start) & 0xFF) ^ '-') - 1) >>> (Integer.SIZE - 1));
  }

  /** {@code word} has the bytes from {@code start}. */
  static int skipDigits(byte[] array, int start, long word) {
    int digitCount = Words.countDigits(word);
    return digitCount < Long.BYTES
        ? start + digitCount
        : start + Long.BYTES + Words.countDigits(Bytes.getLong(array, start + Long.BYTES));
  }

  static long parseMagnitude(byte[] array, int start, int end, long word) {
    int digitCount = end - start;
    return digitCount < Long.BYTES
        ? Words.parseDigits(word, digitCount)
        : Words.appendDigits(
            Words.parseDigits(word, Long.BYTES),
            Bytes.getLong(array, start + Long.BYTES),
            digitCount - Long.BYTES);
  }

  static long applySign(long magnitude, int start, int digitsStart) {
    int sign = start - digitsStart;
    return (magnitude ^ sign) - sign;
  }

  static long checkInteger(long errors, Bounds bounds, long value, int start, int end, long word) {
    int furtherDigitCount = end - start - 1;
    int leadingZero = ((((int) word & 0xFF) ^ '0') - 1) & -furtherDigitCount;
    return errors
        | ((furtherDigitCount | leadingZero) >>> (Integer.SIZE - 1))
        | findViolation(bounds, value);
  }

  /** Returns 1 for a value outside {@code bounds}, and otherwise 0. */
  private static long findViolation(Bounds bounds, long value) {
    return ((value - limitBound(bounds.minimum())) | (limitBound(bounds.maximum()) - value))
        >>> (Long.SIZE - 1);
  }

  /** Keeps the difference from a value of 16 digits from overflowing. */
  private static long limitBound(long bound) {
    return Math.clamp(bound, Long.MIN_VALUE / 2, Long.MAX_VALUE / 2);
  }
}
