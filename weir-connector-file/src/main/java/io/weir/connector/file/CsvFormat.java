package io.weir.connector.file;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.Utf8;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/**
 * CSV with a header row. Reading finds the header and the delimiter (comma, semicolon, tab or bar),
 * and matches column names regardless of case, spaces and punctuation. Where a file has two
 * readings, the error names the method of this class that selects one. Writing uses commas and
 * snake_case names.
 */
public final class CsvFormat<T extends Record> extends FileFormat<T> {
  private final List<CsvColumn> columns;
  private final Consumer<CsvOptions> declarations;
  private final CsvOptions options = new CsvOptions();

  CsvFormat(Class<T> type, Consumer<CsvOptions> declarations) {
    super(type, JsonNaming.SNAKE_CASE);
    this.columns = CsvColumn.describeRecord(type, naming);
    this.declarations = declarations;
    declarations.accept(options);
  }

  /**
   * Returns this format reading numbers with the decimal separator {@code '.'} or {@code ','}.
   * Otherwise each file's first number with a separator determines it.
   */
  public CsvFormat<T> withDecimalSeparator(char separator) {
    if (separator != '.' && separator != ',') {
      throw new IllegalArgumentException("decimal separator=" + separator + " is not . or ,");
    }
    var declared = separator == '.' ? DecimalSeparator.POINT : DecimalSeparator.COMMA;
    return addDeclaration(copy -> copy.decimalSeparator = declared);
  }

  /**
   * Returns this format reading only times in {@code timeFormat} from the {@code Instant} columns,
   * or without any from the only {@code long} column. The default zone is UTC.
   */
  public CsvFormat<T> withTimeFormat(DateTimeFormatter timeFormat) {
    return addDeclaration(copy -> copy.timeFormat = new TimeParser(timeFormat));
  }

  /** Returns this format reading only times in {@code timeFormat} from one column. */
  public CsvFormat<T> withTimeFormat(String columnName, DateTimeFormatter timeFormat) {
    String name = findName(columnName, CsvColumn::acceptsTimes, "Instant or long");
    return addDeclaration(copy -> copy.timeFormatsByColumn.put(name, new TimeParser(timeFormat)));
  }

  /**
   * Returns this format skipping the first {@code count} lines of each file, empty ones included.
   */
  public CsvFormat<T> withTitleRowCount(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("title row count=" + count + " is negative");
    }
    return addDeclaration(copy -> copy.titleRowCount = count);
  }

  /**
   * Returns this format reading null for these {@code @Nullable} columns if a header lacks them,
   * even if it has a column that no component reads.
   */
  public CsvFormat<T> withOptionalColumns(String... columnNames) {
    List<String> names =
        Stream.of(columnNames)
            .map(name -> findName(name, CsvColumn::nullable, "@Nullable"))
            .toList();
    return addDeclaration(copy -> copy.optionalColumns.addAll(names));
  }

  /**
   * Returns this format reading rows that each end in a delimiter, although the header does not.
   */
  public CsvFormat<T> withTrailingDelimiter() {
    return addDeclaration(copy -> copy.trailingDelimiter = true);
  }

  /** Returns this format reading rows that omit their last cells, if those may be null. */
  public CsvFormat<T> withShortRows() {
    return addDeclaration(copy -> copy.shortRows = true);
  }

  /**
   * Returns this format reading each row below a file's header as a record, whatever it contains.
   */
  public CsvFormat<T> withSingleHeader() {
    return addDeclaration(copy -> copy.singleHeader = true);
  }

  /**
   * Returns this format removing, when it reads, the apostrophe that it writes before a string that
   * a spreadsheet would run as a formula. By default, such a cell is malformed.
   */
  public CsvFormat<T> withFormulaEscaping() {
    return addDeclaration(copy -> copy.escapesFormulas = true);
  }

  /** Returns this format writing and reading all strings unchanged, also formulas. */
  public CsvFormat<T> withoutFormulaEscaping() {
    return addDeclaration(copy -> copy.escapesFormulas = false);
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
    CsvHeader header = CsvHeader.findHeader(head, columns, options);
    var cellParser = new CellParser(resolveTimeFormats(), options.escapesFormulas);
    var parser = new CsvParser<>(Json.createDecoder(type, naming), header, cellParser, options);
    header.checkTitle(
        head, options.titleRowCount, parser::mayBeRecord, parser::mayBeMalformedRecord);
    parser.checkFirstRow(head);
    return parser;
  }

  private CsvFormat<T> addDeclaration(Consumer<CsvOptions> declaration) {
    return new CsvFormat<>(type, declarations.andThen(declaration));
  }

  /** Among several {@code long} columns, a number in the time's column would pass as an integer. */
  private Map<String, TimeParser> resolveTimeFormats() throws IOException {
    var formats = new HashMap<>(options.timeFormatsByColumn);
    if (options.timeFormat != null) {
      List<String> names = listNames(column -> column.type() == Instant.class);
      if (names.isEmpty()) {
        names = listNames(column -> column.type() == Long.class);
        if (names.size() > 1) {
          throw new IOException(
              "timeFormat could apply to any of columns=%s: use withTimeFormat(columnName, timeFormat), or Instant components"
                  .formatted(names));
        }
      }
      for (String name : names) {
        formats.putIfAbsent(name, options.timeFormat);
      }
    }
    return formats;
  }

  private List<String> listNames(Predicate<CsvColumn> filter) {
    return columns.stream().filter(filter).map(CsvColumn::name).toList();
  }

  private String findName(String columnName, Predicate<CsvColumn> filter, String kind) {
    String normalized = CsvColumn.normalizeName(columnName);
    List<String> names =
        listNames(filter.and(column -> column.normalizedName().equals(normalized)));
    if (names.size() != 1 && !names.contains(columnName)) {
      throw new IllegalArgumentException(
          "columnName=%s is not one of the %s columns %s"
              .formatted(columnName, kind, listNames(filter)));
    }
    return names.size() == 1 ? names.getFirst() : columnName;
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
          when CellParser.needsEscape(text) && !Boolean.FALSE.equals(options.escapesFormulas) ->
          "'" + text;
      default -> value.toString();
    };
  }
}
