package io.weir.codec.json;

import io.weir.codec.Utf8;

/**
 * The steps that {@link CompactCompiler} chains. They read the common form of a flat document: no
 * white space, no escapes, ASCII strings and integers of up to 16 digits. After a value of another
 * form, no literal matches.
 */
final class CompactSteps {
  private CompactSteps() {}

  static boolean matchesLiteral(Literal literal, byte[] array, int position, int end) {
    return end - position >= literal.length() && literal.matchesBytes(array, position);
  }

  static boolean isAtEnd(int position, int end) {
    return position == end;
  }

  static boolean hasValidLength(Bounds bounds, int start, int end) {
    return bounds.containsValue(end - start);
  }

  static String createString(byte[] array, int start, int end) {
    return Utf8.createLatin1String(array, start, end - start);
  }

  /** Skips a minus sign without a branch. */
  static int skipSign(byte[] array, int start) {
    return start
        + (((((int) Words.loadWord(array, start) & 0xFF) ^ '-') - 1) >>> (Integer.SIZE - 1));
  }

  /** {@code word} has the bytes from {@code start}. */
  static int skipDigits(byte[] array, int start, long word) {
    int digitCount = Words.countDigits(word);
    return digitCount < Long.BYTES
        ? start + digitCount
        : start + Long.BYTES + Words.countDigits(Words.loadWord(array, start + Long.BYTES));
  }

  static long parseMagnitude(byte[] array, int start, int end, long word) {
    int digitCount = end - start;
    return digitCount < Long.BYTES
        ? Words.parseDigits(word, digitCount)
        : Words.appendDigits(
            Words.parseDigits(word, Long.BYTES),
            Words.loadWord(array, start + Long.BYTES),
            digitCount - Long.BYTES);
  }

  static long applySign(long magnitude, int start, int digitsStart) {
    int sign = start - digitsStart;
    return (magnitude ^ sign) - sign;
  }

  static boolean isValidInteger(Bounds bounds, long value, int start, int end, long word) {
    return end > start && ((byte) word != '0' || end - start == 1) && bounds.containsValue(value);
  }
}
