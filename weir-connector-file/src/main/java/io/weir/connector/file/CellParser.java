package io.weir.connector.file;

import io.weir.api.io.MalformedRecordException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a CSV cell, as people and spreadsheets write it, to a JSON value.
 *
 * @param decimalSeparator 0 if it is inferred from each number
 * @param timeColumns by name, the columns whose times are not in ISO 8601
 * @param prefersPoint whether {@code 1.234} is taken as a fraction when the separator is inferred
 */
record CellParser(
    char decimalSeparator, Map<String, TimeColumn> timeColumns, boolean prefersPoint) {
  /** The time format of a column, and whether values of another form are read as integers. */
  record TimeColumn(TimeParser parser, boolean acceptsIntegers) {}

  static final CellParser DEFAULT = new CellParser('\0', Map.of());

  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final Pattern POINT_NUMBER = createNumberPattern("\\.", ",");
  private static final Pattern COMMA_NUMBER = createNumberPattern(",", ".");

  /**
   * A spreadsheet rounds integers of 12 or more digits to such forms, and omits a zero fraction.
   */
  private static final Pattern ROUNDED_INTEGER =
      Pattern.compile(".*[.,][0-9]+[eE]\\+[0-9]+|.*[eE]\\+0*1[1-9]");

  CellParser(char decimalSeparator, Map<String, TimeColumn> timeColumns) {
    this(decimalSeparator, timeColumns, true);
  }

  /** Spreadsheets use semicolons in the locales where a point separates thousands. */
  CellParser adaptToFile(CsvHeader header, List<CsvRows.Row> sampleRows) {
    return new CellParser(
        decimalSeparator,
        timeColumns,
        header.delimiter() != ';' && !usesDecimalCommas(header, sampleRows));
  }

  /** Returns true if more {@code double} values fit only a decimal comma than only a point. */
  private static boolean usesDecimalCommas(CsvHeader header, List<CsvRows.Row> rows) {
    int commaCount = 0;
    int pointCount = 0;
    for (int index = 0; index < header.columns().size(); index++) {
      int cellIndex = header.cellIndexes().get(index);
      if (cellIndex >= 0 && header.columns().get(index).type() == Double.class) {
        for (CsvRows.Row row : rows) {
          String text =
              cellIndex < row.cells().length
                  ? decodeText(row.cells()[cellIndex]).replace('\u2212', '-')
                  : "";
          if (text.length() <= MAX_NUMBER_LENGTH) {
            commaCount += COMMA_NUMBER.matcher(text).matches() ? 1 : 0;
            pointCount += POINT_NUMBER.matcher(text).matches() ? 1 : 0;
          }
        }
      }
    }
    return commaCount > pointCount;
  }

  private static String decodeText(String cell) {
    return CsvRows.decodeCell(cell).replace('\u00a0', ' ').replace('\u202f', ' ').strip();
  }

  /** Both {@code cell} and the result hold one character per byte of UTF-8. */
  String convertToJson(String cell, CsvColumn column) throws MalformedRecordException {
    if (column.type() == String.class) {
      return cell.isEmpty() && column.nullable() ? "null" : quoteJson(cell);
    }
    boolean hasTimeFormat = timeColumns.containsKey(column.name());
    if (!hasTimeFormat && isPlainNumber(cell, column.type())) {
      return cell;
    }
    Long plainTime =
        column.type() == Long.class && !hasTimeFormat ? PlainTime.parseTime(cell) : null;
    if (plainTime != null) {
      return plainTime.toString();
    }
    String text = decodeText(cell);
    try {
      if (text.isEmpty() && !column.nullable()) {
        throw new MalformedRecordException("is empty, and the component is not @Nullable");
      }
      return text.isEmpty() ? "null" : convertText(text, column);
    } catch (MalformedRecordException exception) {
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

  private String convertText(String text, CsvColumn column) throws MalformedRecordException {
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
    Long epochMillis = column.type() == Long.class ? parseTime(text, column) : null;
    if (epochMillis != null) {
      return epochMillis.toString();
    }
    // As an integer, 1.000 is at least as likely to be a thousand as to be one.
    BigDecimal number = parseNumber(text, prefersPoint && column.type() == Double.class);
    if (number == null) {
      throw new MalformedRecordException(
          column.type() == Long.class
              ? "is neither an integer nor a time: use year-month-day, or set withTimeFormat"
              : "is not a number");
    }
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

  private @Nullable BigDecimal parseNumber(String text, boolean pointIsDecimal)
      throws MalformedRecordException {
    if (text.length() > MAX_NUMBER_LENGTH) {
      return null;
    }
    String signed = text.replace('\u2212', '-');
    boolean fitsPoint = decimalSeparator != ',' && POINT_NUMBER.matcher(signed).matches();
    if (fitsPoint && signed.indexOf(',') < 0 && (pointIsDecimal || signed.indexOf('.') < 0)) {
      return createDecimal(signed);
    }
    boolean fitsComma = decimalSeparator != '.' && COMMA_NUMBER.matcher(signed).matches();
    if (fitsPoint && fitsComma) {
      throw new MalformedRecordException("is ambiguous: set withDecimalSeparator");
    }
    if (fitsPoint) {
      return createDecimal(signed.replace(",", ""));
    }
    return fitsComma ? createDecimal(signed.replace(".", "").replace(',', '.')) : null;
  }

  /** Returns null for a value that may be an integer. */
  private @Nullable Long parseTime(String text, CsvColumn column) throws MalformedRecordException {
    TimeColumn timeColumn = timeColumns.get(column.name());
    if (timeColumn == null) {
      return TimeParser.ISO.parseTime(text);
    }
    Long epochMillis = timeColumn.parser().parseTime(text);
    if (epochMillis == null && !timeColumn.acceptsIntegers()) {
      throw new MalformedRecordException("is not a time in the format of withTimeFormat");
    }
    return epochMillis;
  }

  private static BigDecimal createDecimal(String text) {
    return new BigDecimal(text.replace(" ", "").replace("'", ""));
  }

  /** Returns true if {@code cell} is unambiguous and has JSON's syntax, as most numbers do. */
  private boolean isPlainNumber(String cell, Class<?> type) {
    int start = cell.startsWith("-") ? 1 : 0;
    int end = skipDigits(cell, start);
    if (end == start || (end > start + 1 && cell.charAt(start) == '0')) {
      return false;
    }
    if (end == cell.length()) {
      return type == Long.class || type == Integer.class || type == Double.class;
    }
    return type == Double.class
        && (decimalSeparator == '.' || (decimalSeparator != ',' && prefersPoint))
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

  private static Pattern createNumberPattern(String decimal, String grouping) {
    return Pattern.compile(
        "[+-]?(?:(?:[0-9]++|[1-9][0-9]{0,2}([%2$s '])[0-9]{3}(?:\\1[0-9]{3})*+)(?:%1$s[0-9]*+)?|%1$s[0-9]++)(?:[eE][+-]?[0-9]{1,3})?"
            .formatted(decimal, grouping));
  }
}
