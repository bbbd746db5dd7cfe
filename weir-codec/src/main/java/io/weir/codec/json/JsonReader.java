package io.weir.codec.json;

import io.weir.api.io.Bytes;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Utf8;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Reads strict RFC 8259 tokens from a range of UTF-8 bytes. */
final class JsonReader {
  private static final int MAX_DEPTH = 64;

  /** Without a limit, each level of nested records could double the time. */
  private static final int MAX_REWIND_COUNT = 4;

  /** The time of arithmetic grows with the digits and the exponent. */
  private static final int MAX_DECIMAL_DIGITS = 1000;

  private static final int MAX_SAFE_DIGITS = 18;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private static final Literal NULL = Literal.encodeText("null");
  private static final Literal TRUE = Literal.encodeText("true");
  private static final Literal FALSE = Literal.encodeText("false");

  /** A double holds every integer of this many digits, and these powers of ten, exactly. */
  private static final int MAX_EXACT_DIGITS = 15;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
  };

  private final byte[] array;
  private final int start;
  private final int end;
  private int position;
  private int depth;
  private int rewindCount;

  /** The UTF-8 length of the last string, or -1 if it has an unpaired surrogate. */
  private int stringLength;

  JsonReader(byte[] array, int offset, int length) {
    this.array = array;
    this.start = offset;
    this.position = offset;
    this.end = offset + length;
  }

  boolean canRewind() {
    return rewindCount < MAX_REWIND_COUNT;
  }

  /** Returns the depth and the position, for {@link #rewindTo}. */
  long getMark() {
    return (long) depth << Integer.SIZE | position;
  }

  void rewindTo(long mark) {
    depth = (int) (mark >>> Integer.SIZE);
    position = (int) mark;
    rewindCount++;
  }

  MalformedRecordException createError(String message) {
    return new MalformedRecordException(message + " at byte " + (position - start));
  }

  /** Skips white space, and returns the next byte without consuming it, or -1 at the end. */
  int peekToken() {
    return position < end && array[position] > ' ' ? array[position] : skipWhiteSpace();
  }

  private int skipWhiteSpace() {
    for (; position < end; position++) {
      int next = array[position] & 0xFF;
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    return -1;
  }

  private boolean consumeToken(char token) {
    return consumeByte(token) || (peekToken() == token && consumeByte(token));
  }

  void expectToken(char token) throws MalformedRecordException {
    if (!consumeToken(token)) {
      throw createError("expected '" + token + "'");
    }
  }

  /** Consumes {@code literal} if it comes next, without white space before it. */
  boolean consumeLiteral(Literal literal) {
    if (end - position < literal.length() || !literal.matchesBytes(array, position)) {
      return false;
    }
    position += literal.length();
    return true;
  }

  /**
   * Enters an object or array, and returns false if it is empty, in which case it has been left
   * again.
   */
  boolean enterContainer(char opening, char closing) throws MalformedRecordException {
    expectToken(opening);
    if (depth == MAX_DEPTH) {
      throw createError("nesting exceeds depth=" + MAX_DEPTH);
    }
    boolean empty = consumeToken(closing);
    depth += empty ? 0 : 1;
    return !empty;
  }

  /** Consumes a comma and returns true, or leaves the container. */
  boolean continueContainer(char closing) throws MalformedRecordException {
    if (consumeToken(',')) {
      return true;
    }
    expectToken(closing);
    depth--;
    return false;
  }

  int getStringLength() {
    return stringLength;
  }

  String readString() throws MalformedRecordException {
    expectToken('"');
    int first = position;
    int next = Words.skipPlainBytes(array, first, end);
    if (next == end || array[next] != '"') {
      return readGeneralString();
    }
    position = next + 1;
    stringLength = next - first;
    return Utf8.createLatin1String(array, first, next - first);
  }

  /** Reads a number without fraction or exponent. */
  long readInteger() throws MalformedRecordException {
    // Without a loop: 1 to 15 digits, no sign, and a comma or closing brace directly after them.
    peekToken();
    int first = position;
    if (first > array.length - 2 * Long.BYTES) {
      return readGeneralInteger();
    }
    long word = Bytes.getLong(array, first);
    boolean startsWithZero = (byte) word == '0';
    int wordDigitCount = Words.countDigits(word);
    int digitCount = wordDigitCount;
    long value = Words.parseDigits(word, wordDigitCount);
    if (wordDigitCount == Long.BYTES) {
      word = Bytes.getLong(array, first + Long.BYTES);
      wordDigitCount = Words.countDigits(word);
      digitCount += wordDigitCount;
      value = Words.appendDigits(value, word, wordDigitCount);
    }
    // After 16 digits the shift has no effect, and yields a digit.
    byte terminator = (byte) (word >>> (Byte.SIZE * wordDigitCount));
    if (digitCount == 0
        || digitCount >= end - first
        || (startsWithZero && digitCount > 1)
        || (terminator != ',' && terminator != '}')) {
      return readGeneralInteger();
    }
    position = first + digitCount;
    return value;
  }

  private long readGeneralInteger() throws MalformedRecordException {
    int signLength = peekToken() == '-' ? 1 : 0;
    int first = position + signLength;
    int next = first;
    long value = 0;
    int digitCount;
    do {
      long word = Words.loadWord(array, next);
      digitCount = Math.min(Words.countDigits(word), end - next);
      value = Words.appendDigits(value, word, digitCount);
      next += digitCount;
    } while (digitCount == Long.BYTES);
    position = next;
    if (next == first || (array[first] == '0' && next - first > 1) || isAtFractionOrExponent()) {
      throw createError("expected an integer");
    }
    return next - first > MAX_SAFE_DIGITS
        ? parseLongInteger(first - signLength)
        : signLength == 0 ? value : -value;
  }

  private boolean isAtFractionOrExponent() {
    int next = position < end ? array[position] : -1;
    return next == '.' || next == 'e' || next == 'E';
  }

  double readDouble() throws MalformedRecordException {
    peekToken();
    int first = position;
    skipNumber();
    double value = parseShortDouble(first);
    if (!Double.isNaN(value)) {
      return value;
    }
    value = Double.parseDouble(Utf8.createLatin1String(array, first, position - first));
    if (Double.isInfinite(value)) {
      throw createError("number exceeds the range of double");
    }
    return value;
  }

  /**
   * Returns the valid number from {@code first} to the position, or NaN if it is long or has an
   * exponent. The quotient of two exact values is rounded correctly.
   */
  private double parseShortDouble(int first) {
    boolean negative = array[first] == '-';
    int digitsStart = negative ? first + 1 : first;
    if (position - digitsStart > MAX_EXACT_DIGITS) {
      return Double.NaN;
    }
    long digits = 0;
    int fractionLength = 0;
    for (int index = digitsStart; index < position; index++) {
      int character = array[index];
      if (character > '9') {
        return Double.NaN;
      } else if (character == '.') {
        fractionLength = position - index - 1;
      } else {
        digits = 10 * digits + (character - '0');
      }
    }
    double magnitude = digits / POWERS_OF_TEN[fractionLength];
    return negative ? -magnitude : magnitude;
  }

  /** Reads a number, or a string with one, which some writers use to keep its precision. */
  BigDecimal readDecimal() throws MalformedRecordException {
    boolean quoted = consumeToken('"');
    int first = position;
    skipNumber();
    int length = position - first;
    if (quoted && !consumeByte('"')) {
      throw createError("expected a decimal number");
    }
    try {
      if (length <= MAX_DECIMAL_DIGITS) {
        var value = new BigDecimal(Utf8.createLatin1String(array, first, length));
        if (Math.abs((long) value.scale()) <= MAX_DECIMAL_DIGITS) {
          return value;
        }
      }
    } catch (NumberFormatException _) {
      // The exponent exceeds 32 bits.
    }
    throw createError("the length or scale of a decimal exceeds " + MAX_DECIMAL_DIGITS);
  }

  /** Consumes the value null if it comes next. */
  boolean consumeNull() throws MalformedRecordException {
    if (peekToken() != 'n') {
      return false;
    }
    expectWord("null", NULL);
    return true;
  }

  boolean readBoolean() throws MalformedRecordException {
    boolean value = peekToken() == 't';
    if (value) {
      expectWord("true", TRUE);
    } else {
      expectWord("false", FALSE);
    }
    return value;
  }

  /** Checks and skips any value. */
  void skipValue() throws MalformedRecordException {
    switch (peekToken()) {
      case '"' -> skipString();
      case 't', 'f' -> readBoolean();
      case 'n' -> consumeNull();
      case '[' -> {
        for (boolean more = enterContainer('[', ']'); more; more = continueContainer(']')) {
          skipValue();
        }
      }
      case '{' -> {
        for (boolean more = enterContainer('{', '}'); more; more = continueContainer('}')) {
          skipString();
          expectToken(':');
          skipValue();
        }
      }
      default -> skipNumber();
    }
  }

  /** Skips a value, and returns its bytes as Latin-1 if their count is within the bounds. */
  @Nullable String readJsonText(int minLength, int maxLength) throws MalformedRecordException {
    peekToken();
    int first = position;
    skipValue();
    int length = position - first;
    return length < minLength || length > maxLength
        ? null
        : Utf8.createLatin1String(array, first, length);
  }

  private void skipString() throws MalformedRecordException {
    expectToken('"');
    int next = Words.skipPlainBytes(array, position, end);
    if (next == end || array[next] != '"') {
      readGeneralString();
    } else {
      position = next + 1;
    }
  }

  private void expectWord(String word, Literal literal) throws MalformedRecordException {
    if (consumeLiteral(literal)) {
      return;
    }
    for (int index = 0; index < word.length(); index++) {
      if (!consumeByte(word.charAt(index))) {
        throw createError("expected " + word);
      }
    }
  }

  private boolean consumeByte(char expected) {
    boolean matches = position < end && array[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  private void skipNumber() throws MalformedRecordException {
    consumeByte('-');
    if (!consumeByte('0')) {
      skipDigits();
    }
    if (consumeByte('.')) {
      skipDigits();
    }
    if (consumeByte('e') || consumeByte('E')) {
      if (!consumeByte('+')) {
        consumeByte('-');
      }
      skipDigits();
    }
  }

  private void skipDigits() throws MalformedRecordException {
    int first = position;
    while (position < end && array[position] >= '0' && array[position] <= '9') {
      position++;
    }
    if (position == first) {
      throw createError("expected a value");
    }
  }

  private long parseLongInteger(int first) throws MalformedRecordException {
    try {
      return Long.parseLong(Utf8.createLatin1String(array, first, position - first));
    } catch (NumberFormatException _) {
      throw createError("integer exceeds 64 bits");
    }
  }

  private String readGeneralString() throws MalformedRecordException {
    var text = new StringBuilder();
    while (!consumeByte('"')) {
      if (consumeByte('\\')) {
        text.append(readEscape());
        continue;
      }
      int first = position;
      while (position < end
          && (array[position] & 0xFF) >= ' '
          && array[position] != '"'
          && array[position] != '\\') {
        position++;
      }
      if (position == first) {
        throw createError(
            position == end ? "unterminated string" : "control character in a string");
      }
      text.append(decodeUtf8(first));
    }
    String result = text.toString();
    stringLength = computeUtf8Length(result);
    return result;
  }

  /** Decodes the bytes from {@code first} up to the position. */
  private String decodeUtf8(int first) throws MalformedRecordException {
    String text = new String(array, first, position - first, StandardCharsets.UTF_8);
    // Invalid input decodes to the replacement character, which valid input can also contain.
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
      if (!Arrays.equals(encoded, 0, encoded.length, array, first, position)) {
        throw createError("invalid UTF-8");
      }
    }
    return text;
  }

  private static int computeUtf8Length(String text) {
    int byteCount = 0;
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return -1;
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    return byteCount;
  }

  private char readEscape() throws MalformedRecordException {
    int index = position < end ? "\"\\/bfnrt".indexOf(array[position]) : -1;
    if (index >= 0) {
      position++;
      return "\"\\/\b\f\n\r\t".charAt(index);
    }
    String digits =
        consumeByte('u') && end - position >= 4 ? Utf8.createLatin1String(array, position, 4) : "?";
    if (!digits.chars().allMatch(HexFormat::isHexDigit)) {
      throw createError("invalid escape");
    }
    position += digits.length();
    return (char) HexFormat.fromHexDigits(digits);
  }
}
