package io.weir.connector.file;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.Utf8;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/**
 * CSV with a header row. Reading finds the header and the delimiter (comma, semicolon, tab or bar),
 * and matches column names regardless of case, spaces and punctuation. Writing uses commas and
 * snake_case names.
 */
public final class CsvFormat<T extends Record> extends FileFormat<T> {
  private static final String FORMULA_STARTS = "=+-@\t\r";

  private final List<CsvColumn> columns;
  private final CellParser cellParser;
  private final boolean escapesFormulas;

  CsvFormat(Class<T> type, CellParser cellParser, boolean escapesFormulas) {
    super(type, JsonNaming.SNAKE_CASE);
    this.columns = CsvColumn.describeRecord(type, naming);
    this.cellParser = cellParser;
    this.escapesFormulas = escapesFormulas;
  }

  /**
   * Returns this format reading numbers with the decimal separator {@code '.'} or {@code ','}.
   * Otherwise both are accepted, and an ambiguous number such as {@code 1,234} is malformed.
   */
  public CsvFormat<T> withDecimalSeparator(char separator) {
    if (separator != '.' && separator != ',') {
      throw new IllegalArgumentException("decimal separator=" + separator + " is not . or ,");
    }
    return new CsvFormat<>(
        type, new CellParser(separator, cellParser.timeColumns()), escapesFormulas);
  }

  /**
   * Returns this format reading times with {@code timeFormat} instead of ISO 8601. A time in a
   * {@code long} column becomes epoch milliseconds, in UTC unless it or the formatter has a zone.
   *
   * @throws IllegalArgumentException if the times consist of digits and the record has several
   *     {@code long} components, whose integers could be taken for times
   */
  public CsvFormat<T> withTimeFormat(DateTimeFormatter timeFormat) {
    var parser = new TimeParser(timeFormat);
    List<String> names = listLongColumns();
    if (parser.isNumeric() && names.size() > 1) {
      throw new IllegalArgumentException(
          "timeFormat has only digits, so it could apply to any of columns="
              + names
              + ": use withTimeFormat(columnName, timeFormat)");
    }
    return withTimeColumns(names, new CellParser.TimeColumn(parser, !parser.isNumeric()));
  }

  /** Returns this format reading only times in {@code timeFormat} from one {@code long} column. */
  public CsvFormat<T> withTimeFormat(String columnName, DateTimeFormatter timeFormat) {
    List<String> names =
        listLongColumns().stream()
            .filter(
                name -> CsvColumn.normalizeName(name).equals(CsvColumn.normalizeName(columnName)))
            .toList();
    if (names.isEmpty()) {
      throw new IllegalArgumentException(
          "columnName=" + columnName + " is not one of the long columns " + listLongColumns());
    }
    return withTimeColumns(names, new CellParser.TimeColumn(new TimeParser(timeFormat), false));
  }

  /**
   * Returns this format writing all strings unchanged. Otherwise one that a spreadsheet would run
   * as a formula gets a leading apostrophe.
   */
  public CsvFormat<T> withoutFormulaEscaping() {
    return new CsvFormat<>(type, cellParser, false);
  }

  @Override
  String getExtension() {
    return "csv";
  }

  @Override
  byte[] createHeader() {
    return (CSVFormat.DEFAULT.format(columns.stream().map(CsvColumn::name).toArray()) + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  @Override
  Encoder<T> createEncoder() {
    return this::encodeRow;
  }

  @Override
  BlockParser<T> createParser(Block head) throws IOException {
    CsvHeader header = CsvHeader.findHeader(head, columns);
    return new CsvParser<>(type, naming, header, head, cellParser);
  }

  private List<String> listLongColumns() {
    return columns.stream()
        .filter(column -> column.type() == Long.class)
        .map(CsvColumn::name)
        .toList();
  }

  private CsvFormat<T> withTimeColumns(List<String> names, CellParser.TimeColumn timeColumn) {
    var timeColumns = new HashMap<>(cellParser.timeColumns());
    names.forEach(name -> timeColumns.put(name, timeColumn));
    return new CsvFormat<>(
        type,
        new CellParser(cellParser.decimalSeparator(), Map.copyOf(timeColumns)),
        escapesFormulas);
  }

  private void encodeRow(T value, ByteWriter output) {
    var row = new StringBuilder();
    try {
      for (int index = 0; index < columns.size(); index++) {
        CSVFormat.DEFAULT.print(formatCell(columns.get(index).getValue(value)), row, index == 0);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Utf8.writeText(row.append('\n').toString(), output);
  }

  private String formatCell(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Enum<?> constant -> naming.convertConstant(constant);
      case String text
          when escapesFormulas && !text.isEmpty() && FORMULA_STARTS.indexOf(text.charAt(0)) >= 0 ->
          "'" + text;
      default -> value.toString();
    };
  }
}
