package io.weir.connector.file;

import static io.weir.connector.file.DecimalSeparator.EXPECTED_POINT;
import static io.weir.connector.file.DecimalSeparator.UNKNOWN;
import static java.util.Objects.requireNonNullElse;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one CSV file. Each is converted to JSON, whose decoder checks UTF-8, the
 * components' annotations and the record's constructor. A row's result depends only on the header,
 * the row and the {@link DecimalSeparator} before it. See journal/csv-rules.md.
 */
final class CsvParser<T extends Record> implements BlockParser<T> {
  private final Decoder<T> jsonDecoder;
  private final CsvHeader header;
  private final CsvOptions options;
  private final CellParser cellParser;

  /** The columns that the header has. */
  private final List<Field> fields = new ArrayList<>();

  private final List<Field> numberFields;
  private final boolean infersSeparator;
  private final int namedCellCount;
  private final boolean requiresLastCell;
  private final boolean lacksColumn;
  private DecimalSeparator separator;

  private record Field(CsvColumn column, int cellIndex, String jsonPrefix) {}

  CsvParser(Decoder<T> jsonDecoder, CsvHeader header, CellParser cellParser, CsvOptions options) {
    this.jsonDecoder = jsonDecoder;
    this.header = header;
    this.options = options;
    this.cellParser = cellParser;
    for (int index = 0; index < header.columns().size(); index++) {
      CsvColumn column = header.columns().get(index);
      if (header.cellIndexes().get(index) >= 0) {
        String jsonPrefix = CellParser.quoteJson(CsvRows.encodeCell(column.name())) + ":";
        fields.add(new Field(column, header.cellIndexes().get(index), jsonPrefix));
      }
    }
    numberFields = fields.stream().filter(field -> cellParser.readsNumbers(field.column)).toList();
    infersSeparator = options.decimalSeparator == null && !numberFields.isEmpty();
    namedCellCount = header.row().countUsedCells();
    requiresLastCell =
        fields.stream()
            .filter(field -> field.cellIndex == header.countCells() - 1)
            .anyMatch(field -> !field.column.nullable() && field.column.type() != String.class);
    lacksColumn = !header.listAbsentNames(options.optionalColumns).isEmpty();
    separator = findInitialSeparator();
  }

  @Override
  public int getHeaderLength() {
    return header.row().end();
  }

  @Override
  public String getState() {
    return infersSeparator ? separator.name() : "";
  }

  @Override
  public void restoreState(String state) {
    separator = infersSeparator ? DecimalSeparator.valueOf(state) : separator;
  }

  @Override
  public int parseBlock(Block block, Collection<Row<T>> rows) throws IOException {
    CsvRows split = CsvRows.splitBlock(block, 0, header.delimiter(), Integer.MAX_VALUE);
    for (CsvRows.Row row : split.getRows()) {
      Decoder<T> decoder = createDecoder(row, block);
      if (decoder != null) {
        int end = row.end();
        while (TextFile.isLineBreak(block.array()[end - 1])) {
          end--;
        }
        rows.add(new Row<>(row.start(), end, decoder, getState()));
      }
    }
    return split.getLength();
  }

  @Override
  public QuoteSearch createQuoteSearch(long offset) {
    return new QuoteSearch(header.delimiter(), offset);
  }

  /**
   * Throws if the header has one name and the next row would stop the job. The header may then be a
   * title, and a position below that row, as release 0.3.0 stored it, would never reach the stop.
   */
  void checkFirstRow(Block head) throws IOException {
    if (Stream.of(header.row().cells()).filter(cell -> !cell.isBlank()).count() > 1) {
      return;
    }
    CsvRows.Row row =
        CsvRows.splitBlock(head, getHeaderLength(), header.delimiter(), CsvHeader.MAX_ROW_COUNT)
            .getRows()
            .stream()
            .filter(next -> !head.getText(next.start(), next.end()).matches("[,;|\\s]*"))
            .findFirst()
            .orElse(null);
    if (row != null && mayBeHeader(row, head) && !header.isRepeatedIn(row)) {
      throw new IOException(
          "the row %s may be the header below a title: set withTitleRowCount(%d), or if it is no header, withSingleHeader()"
              .formatted(CsvHeader.quoteRow(row), head.countLinesBefore(row.start())));
    }
  }

  /**
   * Returns true if {@code row} decodes with some decimal separator. If it has a number or time, it
   * may also lack cells.
   */
  boolean mayBeRecord(CsvRows.Row row) {
    if (row.error() != null
        || row.countUsedCells() > header.countCells()
        || (row.cells().length < header.countCells() && !hasNumberCell(row))) {
      return false;
    }
    for (var candidate : List.of(DecimalSeparator.POINT, DecimalSeparator.COMMA)) {
      try {
        byte[] json = convertToJson(row, candidate);
        var _ = jsonDecoder.decodeValue(json, 0, json.length);
        return true;
      } catch (MalformedRecordException _) {
        // The other separator may fit.
      }
    }
    return false;
  }

  /**
   * Returns true if {@code row} fills several columns, one of them with a valid value that is no
   * string. It may be a record with a bad cell.
   */
  boolean mayBeMalformedRecord(CsvRows.Row row) {
    List<Field> filled =
        fields.stream().filter(field -> !row.getCell(field.cellIndex).isBlank()).toList();
    return filled.size() > 1 && filled.stream().anyMatch(field -> hasTypedValue(row, field));
  }

  private boolean hasTypedValue(CsvRows.Row row, Field field) {
    for (var candidate : List.of(DecimalSeparator.POINT, DecimalSeparator.COMMA)) {
      try {
        var _ = cellParser.convertToJson(row.getCell(field.cellIndex), field.column, candidate);
        return field.column.type() != String.class;
      } catch (MalformedRecordException _) {
        // The other separator may fit.
      }
    }
    return false;
  }

  /**
   * Returns null for a row to skip. The decoder reports errors, so that skip-record can pass it.
   */
  private @Nullable Decoder<T> createDecoder(CsvRows.Row row, Block block) throws IOException {
    try {
      if (isEmptyRow(row, block) || skipRepeatedHeader(row, block)) {
        return null;
      }
      DecimalSeparator inferred = inferSeparator(row);
      checkCells(row);
      byte[] json = convertToJson(row, inferred);
      separator = inferred;
      return (_, _, _) -> jsonDecoder.decodeValue(json, 0, json.length);
    } catch (MalformedRecordException | AmbiguousRowException exception) {
      return (_, _, _) -> {
        throw exception;
      };
    }
  }

  /**
   * Returns the separator after {@code row} if that is valid. A row that is malformed or stops the
   * job proves no separator, but its decimal comma ends the expectation or assumption of a point.
   */
  private DecimalSeparator inferSeparator(CsvRows.Row row) {
    DecimalSeparator inferred = separator;
    try {
      for (int index = 0; index < numberFields.size() && !inferred.isProven(); index++) {
        Field field = numberFields.get(index);
        inferred =
            CellParser.inferSeparator(
                row.getCell(field.cellIndex), field.column, separator, inferred);
      }
    } catch (AmbiguousRowException exception) {
      separator = UNKNOWN;
      throw exception;
    }
    if (inferred == DecimalSeparator.COMMA && separator == EXPECTED_POINT) {
      separator = UNKNOWN;
    }
    return inferred;
  }

  /** The sink quotes the first cell of a record without values. */
  private boolean isEmptyRow(CsvRows.Row row, Block block) {
    return row.isBlank()
        && !(block.getText(row.start(), row.end()).contains("\"") && mayBeRecord(row));
  }

  private boolean mayBeHeader(CsvRows.Row row, Block block) throws IOException {
    return !options.singleHeader
        && header.hasColumnNameIn(row, block)
        && !(hasNumberCell(row) && mayBeRecord(row) && !mayBeRecord(header.row()));
  }

  /** Returns true for the header of a concatenated file, and throws for what may be another. */
  private boolean skipRepeatedHeader(CsvRows.Row row, Block block)
      throws IOException, MalformedRecordException {
    if (!mayBeHeader(row, block)) {
      return false;
    }
    if (!header.isRepeatedIn(row)) {
      throw new AmbiguousRowException(
          "a cell is a column name, so the row may be a header with another layout. If it is the first header, below a title, set withTitleRowCount. If it is a further header, give it and its rows the layout of the first, or in a followed directory move them to a file of their own; if this file gets shorter, then run `weir job repair accept-log` for its partition. If it is no header, set withSingleHeader(), or drop the row with `weir job repair skip-record`");
    }
    // The next part may come from another locale. After decimal commas, a point is not assumed.
    if (infersSeparator && separator.isProven()) {
      separator = separator.isPoint() ? findInitialSeparator() : UNKNOWN;
    }
    if (mayBeRecord(row)) {
      throw new MalformedRecordException(
          "the row equals the header, so it may be the header of a concatenated file: if it is a record, set withSingleHeader(), or if the first one is a title, withTitleRowCount");
    }
    return true;
  }

  /** An unquoted delimiter or an omitted cell would move the later values to other columns. */
  private void checkCells(CsvRows.Row row) throws MalformedRecordException {
    if (row.error() != null) {
      throw new MalformedRecordException(row.error());
    }
    int usedCount = row.countUsedCells();
    int cellCount = row.cells().length;
    if (options.trailingDelimiter
        && namedCellCount == header.countCells()
        && usedCount < cellCount) {
      cellCount--;
    }
    boolean tooShort = cellCount < header.countCells() && !options.shortRows;
    if (tooShort || (requiresLastCell ? usedCount : cellCount) > header.countCells()) {
      throw new MalformedRecordException(
          "the row has cellCount=%d and the header has %d: %s"
              .formatted(
                  cellCount,
                  header.countCells(),
                  tooShort
                      ? "write each empty cell, or set withShortRows() if rows omit only their last cells"
                      : "quote values that contain the delimiter, or set withTrailingDelimiter() if each row ends in one"));
    }
    if (usedCount > namedCellCount && lacksColumn) {
      throw new MalformedRecordException(
          "the row has a value in an unnamed column, and the header lacks a @Nullable one: name that column, or set withOptionalColumns");
    }
    for (Field field : fields) {
      cellParser.checkEscaping(row.getCell(field.cellIndex), field.column);
    }
  }

  private byte[] convertToJson(CsvRows.Row row, DecimalSeparator rowSeparator)
      throws MalformedRecordException {
    var json = new StringBuilder(256);
    for (Field field : fields) {
      if (field.cellIndex >= row.cells().length && !field.column.nullable()) {
        throw new MalformedRecordException("the row ends before column=" + field.column.name());
      }
      json.append(json.isEmpty() ? '{' : ',')
          .append(field.jsonPrefix)
          .append(
              cellParser.convertToJson(row.getCell(field.cellIndex), field.column, rowSeparator));
    }
    return json.append('}').toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  private boolean hasNumberCell(CsvRows.Row row) {
    return fields.stream()
        .filter(field -> field.column.isNumber() || field.column.acceptsTimes())
        .anyMatch(field -> !row.getCell(field.cellIndex).isBlank());
  }

  /** A file of one column has no delimiter that suggests a locale. */
  private DecimalSeparator findInitialSeparator() {
    boolean expectsPoint = header.delimiter() == ',' && header.countCells() > 1;
    return requireNonNullElse(options.decimalSeparator, expectsPoint ? EXPECTED_POINT : UNKNOWN);
  }
}
