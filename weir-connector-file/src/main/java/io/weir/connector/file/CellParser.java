package io.weir.connector.file;

import static io.weir.connector.file.DecimalSeparator.ASSUMED_POINT;
import static io.weir.connector.file.DecimalSeparator.COMMA;
import static io.weir.connector.file.DecimalSeparator.POINT;
import static io.weir.connector.file.DecimalSeparator.UNKNOWN;

import io.weir.api.io.MalformedRecordException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a CSV cell, as people and spreadsheets write it, to a JSON value. */
record CellParser(Map<String, TimeParser> timeFormats, @Nullable Boolean escapesFormulas) {
  private static final String FORMULA_STARTS = "=+-@\t\r";
  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final Pattern POINT_NUMBER = createNumberPattern("\\.", ",");
  private static final Pattern COMMA_NUMBER = createNumberPattern(",", ".");

  /**
   * A spreadsheet rounds integers of 12 or more digits to such forms, and omits a zero fraction.
   */
  private static final Pattern ROUNDED_INTEGER =
      Pattern.compile(".*[.,][0-9]+[eE]\\+[0-9]+|.*[eE]\\+0*1[1-9]");

  /** Returns true if {@code text} is a formula after any apostrophes, so escaping is reversible. */
  static boolean needsEscape(String text) {
    int index = 0;
    while (index < text.length() && text.charAt(index) == '\'') {
      index++;
    }
    return index < text.length() && FORMULA_STARTS.indexOf(text.charAt(index)) >= 0;
  }

  /**
   * Returns {@code inferred}, which is not proven, with the evidence of {@code cell}.
   *
   * @param earlier the result of the preceding rows
   * @throws AmbiguousRowException if the cell puts their assumption in doubt
   */
  static DecimalSeparator inferSeparator(
      String cell, CsvColumn column, DecimalSeparator earlier, DecimalSeparator inferred) {
    int index = Math.max(cell.lastIndexOf('.'), cell.lastIndexOf(','));
    // Times and ordinals such as "1." are no evidence.
    if (index < 0 || skipDigits(cell, index + 1) == index + 1 || cell.indexOf(':') >= 0) {
      return inferred;
    }
    // A file whose numbers all have three decimals gets here for each, so this avoids the patterns.
    boolean plain = isPlainNumber(cell, true);
    boolean fitsPoint = plain || matchesNumber(POINT_NUMBER, decodeText(cell));
    boolean grouped = plain && index <= 3 && cell.length() == index + 4 && cell.charAt(0) > '0';
    if (!grouped && !matchesNumber(COMMA_NUMBER, decodeText(cell))) {
      return fitsPoint ? POINT : inferred;
    }
    if (fitsPoint && cell.charAt(index) == '.' && column.type() == Double.class) {
      return inferred == UNKNOWN ? inferred : ASSUMED_POINT;
    }
    if (earlier == ASSUMED_POINT) {
      throw new AmbiguousRowException(
          "value=%s of column=%s fits a decimal comma, but earlier numbers such as 1.234 were read as fractions: set withDecimalSeparator. If it is ',', those results are wrong, so run the job again from the start"
              .formatted(quoteCell(cell), column.name()));
    }
    return fitsPoint ? inferred : COMMA;
  }

  boolean readsNumbers(CsvColumn column) {
    return column.isNumber() && !timeFormats.containsKey(column.name());
  }

  /** Only the user knows whether the file's writer has escaped formulas. */
  void checkEscaping(String cell, CsvColumn column) throws MalformedRecordException {
    if (escapesFormulas == null && column.type() == String.class && mayBeEscaped(cell)) {
      throw new MalformedRecordException(
          "value=%s of column=%s starts with an apostrophe that may escape a formula: set withFormulaEscaping() to remove it, as for the output of a CSV sink, or withoutFormulaEscaping() to keep it"
              .formatted(quoteCell(cell), column.name()));
    }
  }

  private static boolean mayBeEscaped(String cell) {
    return cell.startsWith("'") && needsEscape(cell);
  }

  private static String decodeText(String cell) {
    return CsvRows.decodeCell(cell).replace('\u00a0', ' ').replace('\u202f', ' ').strip();
  }

  /** Both {@code cell} and the result hold one character per byte of UTF-8. */
  String convertToJson(String cell, CsvColumn column, DecimalSeparator separator)
      throws MalformedRecordException {
    if (column.type() == String.class) {
      boolean escaped = mayBeEscaped(cell) && Boolean.TRUE.equals(escapesFormulas);
      return cell.isEmpty() && column.nullable()
          ? "null"
          : quoteJson(escaped ? cell.substring(1) : cell);
    }
    if (!timeFormats.containsKey(column.name())) {
      if (column.isNumber()
          && isPlainNumber(cell, column.type() == Double.class && separator.isPoint())) {
        return cell;
      }
      if (column.acceptsTimes() && PlainTime.parseTime(cell) instanceof Long epochMillis) {
        return formatTime(Instant.ofEpochMilli(epochMillis), column);
      }
    }
    String text = decodeText(cell);
    try {
      if (text.isEmpty() && !column.nullable()) {
        throw new MalformedRecordException("is empty, and the component is not @Nullable");
      }
      return text.isEmpty() ? "null" : convertText(text, column, separator);
    } catch (MalformedRecordException | ArithmeticException exception) {
      throw new MalformedRecordException(
          "value=%s of column=%s %s"
              .formatted(quoteCell(cell), column.name(), exception.getMessage()));
    }
  }

  static String quoteJson(String text) {
    var json = new StringBuilder(text.length() + 2).append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        json.append("\\u00")
            .append(Character.forDigit(character >> 4, 16))
            .append(Character.forDigit(character & 15, 16));
      } else {
        json.append(character);
      }
    }
    return json.append('"').toString();
  }

  /** Returns the start of a cell, for a message. */
  static String quoteCell(String cell) {
    return '"'
        + CsvRows.decodeCell(cell.substring(0, Math.min(cell.length(), MAX_QUOTED_LENGTH)))
        + '"';
  }

  private String convertText(String text, CsvColumn column, DecimalSeparator separator)
      throws MalformedRecordException {
    if (column.type().isEnum()) {
      String constant = column.constants().get(CsvColumn.normalizeConstant(text));
      if (constant == null) {
        throw new MalformedRecordException(
            "is not one of " + new TreeSet<>(column.constants().values()));
      }
      return quoteJson(CsvRows.encodeCell(constant));
    }
    if (column.type() == Boolean.class) {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "true", "t", "yes", "y", "1" -> "true";
        case "false", "f", "no", "n", "0" -> "false";
        default -> throw new MalformedRecordException("is not true or false");
      };
    }
    TimeParser timeParser = timeFormats.getOrDefault(column.name(), TimeParser.ISO);
    if (column.acceptsTimes() && timeParser.parseTime(text) instanceof Instant time) {
      return formatTime(time, column);
    }
    if (!readsNumbers(column)) {
      throw new MalformedRecordException(
          timeFormats.containsKey(column.name())
              ? "is not a time in the format of withTimeFormat"
              : "is not a time as year-month-day: set withTimeFormat, also for a number, which has no unit");
    }
    BigDecimal number = parseNumber(text, column, separator);
    return column.type() == Double.class ? number.toString() : formatInteger(text, number);
  }

  private static String formatInteger(String text, BigDecimal number)
      throws MalformedRecordException {
    if (number.scale() < 0 && ROUNDED_INTEGER.matcher(text).matches()) {
      throw new MalformedRecordException("has lost digits: export it without an exponent");
    }
    try {
      return Long.toString(number.longValueExact());
    } catch (ArithmeticException _) {
      throw new MalformedRecordException("is not a 64-bit integer");
    }
  }

  private static BigDecimal parseNumber(String text, CsvColumn column, DecimalSeparator separator)
      throws MalformedRecordException {
    boolean fitsPoint = separator != COMMA && matchesNumber(POINT_NUMBER, text);
    boolean fitsComma = separator != POINT && matchesNumber(COMMA_NUMBER, text);
    // As an integer, 1.000 is at least as likely to be a thousand as to be one.
    boolean assumesPoint = separator == ASSUMED_POINT && column.type() == Double.class;
    if (fitsPoint && fitsComma && (text.contains(",") || (text.contains(".") && !assumesPoint))) {
      throw new MalformedRecordException("is ambiguous: set withDecimalSeparator");
    }
    if (fitsPoint || fitsComma) {
      String digits = fitsPoint ? text.replace(",", "") : text.replace(".", "").replace(',', '.');
      return new BigDecimal(digits.replace('\u2212', '-').replace(" ", "").replace("'", ""));
    }
    if (matchesNumber(separator == COMMA ? POINT_NUMBER : COMMA_NUMBER, text)) {
      throw new MalformedRecordException(
          "contradicts decimalSeparator=%s, which withDecimalSeparator or else an earlier number has set"
              .formatted(separator));
    }
    throw new MalformedRecordException(
        column.type() == Long.class
            ? "is neither an integer nor a time: use year-month-day, or set withTimeFormat"
            : "is not a number");
  }

  private static boolean matchesNumber(Pattern pattern, String text) {
    return text.length() <= MAX_NUMBER_LENGTH && pattern.matcher(text).matches();
  }

  private static String formatTime(Instant time, CsvColumn column) {
    return column.type() == Long.class ? Long.toString(time.toEpochMilli()) : "\"" + time + "\"";
  }

  /** Returns true if {@code cell} has JSON's syntax, as most numbers do. */
  private static boolean isPlainNumber(String cell, boolean allowsFraction) {
    int start = cell.startsWith("-") ? 1 : 0;
    int end = skipDigits(cell, start);
    if (end == start || (end > start + 1 && cell.charAt(start) == '0')) {
      return false;
    }
    if (end == cell.length()) {
      return true;
    }
    return allowsFraction
        && cell.charAt(end) == '.'
        && end + 1 < cell.length()
        && skipDigits(cell, end + 1) == cell.length();
  }

  private static int skipDigits(String text, int start) {
    int end = start;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return end;
  }

  /** A number has either grouped digits or an exponent. */
  private static Pattern createNumberPattern(String decimal, String grouping) {
    return Pattern.compile(
        "[-+\u2212]?(?:(?:[0-9]++(?:%1$s[0-9]*+)?|%1$s[0-9]++)(?:[eE][-+\u2212]?[0-9]{1,3})?|[1-9][0-9]{0,2}([%2$s '])[0-9]{3}(?:\\1[0-9]{3})*+(?:%1$s[0-9]*+)?)"
            .formatted(decimal, grouping));
  }
}
