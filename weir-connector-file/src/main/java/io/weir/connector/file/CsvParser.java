package io.weir.connector.file;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one CSV file. Each is converted to JSON, whose decoder checks UTF-8, the
 * components' annotations and the record's constructor.
 */
final class CsvParser<T extends Record> implements BlockParser<T> {
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d[-+\\d.,:/ TZ]*");

  private final Decoder<T> jsonDecoder;
  private final CsvHeader header;
  private final int maxCellCount;
  private final int sampleLength;
  private final boolean recordsAboveHeader;
  private final CellParser cellParser;
  private final List<String> fieldPrefixes;

  /** Normalized column names, at least one of which every header has. */
  private final String[] headerProbes;

  CsvParser(Class<T> type, JsonNaming naming, CsvHeader header, Block head, CellParser cellParser)
      throws IOException {
    this.jsonDecoder = Json.createDecoder(type, naming);
    this.header = header;
    List<CsvRows.Row> sampleRows = header.listSampleRows(head);
    this.sampleLength = sampleRows.isEmpty() ? 0 : sampleRows.getLast().end();
    this.cellParser = cellParser.adaptToFile(header, sampleRows);
    this.headerProbes =
        header.columns().stream()
            .map(column -> CsvColumn.normalizeName(column.name()))
            .toArray(String[]::new);
    this.fieldPrefixes =
        header.columns().stream()
            .map(column -> CellParser.quoteJson(CsvRows.encodeCell(column.name())) + ":")
            .toList();
    this.maxCellCount =
        new TrailingCells(header, row -> isRecord(row, Integer.MAX_VALUE))
            .findMaxCellCount(head, sampleRows);
    List<CsvRows.Row> precedingRows = header.listPrecedingRows(head);
    long recordCount =
        precedingRows.stream()
            .filter(row -> row.cells().length >= header.cells().size() && isRecordWithNumber(row))
            .count();
    this.recordsAboveHeader = 2 * recordCount > precedingRows.size();
  }

  @Override
  public boolean hasRecordsAboveHeader() {
    return recordsAboveHeader;
  }

  @Override
  public int getHeaderLength() {
    return header.end();
  }

  @Override
  public int getSampleLength() {
    return sampleLength;
  }

  @Override
  public int parseBlock(Block block, Collection<Row<T>> rows) throws IOException {
    CsvRows split = CsvRows.splitBlock(block, header.delimiter(), Integer.MAX_VALUE);
    for (CsvRows.Row row : split.getRows()) {
      CsvHeader further = findFurtherHeader(row);
      if ((further != null && header.isContradictedBy(further))
          || isIncompleteHeader(row)
          || (header.isDelimiterChangedBy(row, block)
              && (header.acceptsSingleCell() || !isRecord(row, maxCellCount)))) {
        if (row.start() > 0) {
          // The rows before it are emitted first.
          return row.start();
        }
        throw new IOException(
            "a further header has another delimiter or its columns in other positions than the first: give it and its rows the layout of the first, or in a followed directory move them to a file of their own. If this file gets shorter, then run `weir job repair accept-log` for its partition. If the row is a record, change a value that equals a column name");
      }
      Decoder<T> decoder = selectDecoder(row, block, further != null);
      if (decoder != null) {
        int end = row.end();
        while (TextFile.isLineBreak(block.array()[end - 1])) {
          end--;
        }
        rows.add(new Row<>(row.start(), end, decoder));
      }
    }
    return split.getLength();
  }

  @Override
  public QuoteSearch createQuoteSearch(long offset) {
    return new QuoteSearch(header.delimiter(), offset);
  }

  /**
   * Returns null for an empty row and for the repeated header of concatenated files, unless the row
   * can be a record.
   */
  private @Nullable Decoder<T> selectDecoder(CsvRows.Row row, Block block, boolean namesColumns) {
    if (row.error() == null && row.countUsedCells() == 0) {
      boolean quoted =
          IntStream.range(row.start(), row.end()).anyMatch(index -> block.array()[index] == '"');
      if (!quoted || !isRecord(row, maxCellCount)) {
        return null;
      }
    } else if (namesColumns || header.isRepeatedIn(row)) {
      return isRecord(row, maxCellCount)
          ? (_, _, _) -> {
            throw new MalformedRecordException(
                "the row equals the header, so it may be the header of a concatenated file: if it is a record, "
                    + (namesColumns
                        ? "take it from getRejects()"
                        : "write the header in another letter case"));
          }
          : null;
    }
    return (_, _, _) -> decodeRow(row, maxCellCount);
  }

  private @Nullable CsvHeader findFurtherHeader(CsvRows.Row row) {
    CsvHeader further = mayBeHeader(row) ? header.matchFurtherHeader(row) : null;
    return further == null || isRecordWithNumber(row) ? null : further;
  }

  /** Returns true for a header that lacks a required column, whose rows would pass as records. */
  private boolean isIncompleteHeader(CsvRows.Row row) {
    return mayBeHeader(row)
        && !hasNumber(row)
        && header.isPartlyRenamedBy(row)
        && !isRecord(row, maxCellCount);
  }

  /** A quick test, since it runs for each row. */
  private boolean mayBeHeader(CsvRows.Row row) {
    for (String cell : row.cells()) {
      for (String name : headerProbes) {
        if (CsvColumn.hasNormalizedName(cell, name)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isRecordWithNumber(CsvRows.Row row) {
    return hasNumber(row) && isRecord(row, maxCellCount);
  }

  /** A number, date or time is no column name, unless the file's header has such a name too. */
  private boolean hasNumber(CsvRows.Row row) {
    return Arrays.stream(row.cells()).anyMatch(NUMBER.asMatchPredicate())
        && header.cells().stream().noneMatch(NUMBER.asMatchPredicate());
  }

  private boolean isRecord(CsvRows.Row row, int cellLimit) {
    try {
      var _ = decodeRow(row, cellLimit);
      return true;
    } catch (MalformedRecordException _) {
      return false;
    }
  }

  private T decodeRow(CsvRows.Row row, int cellLimit) throws MalformedRecordException {
    if (row.error() != null) {
      throw new MalformedRecordException(row.error());
    }
    String[] cells = row.cells();
    if (row.countUsedCells() > header.cells().size() || cells.length > cellLimit) {
      throw new MalformedRecordException(
          "the row has cellCount=%d and the header has %d: quote values that contain the delimiter, or end the header in a delimiter if all rows do"
              .formatted(cells.length, header.cells().size()));
    }
    var json = new StringBuilder(256);
    for (int index = 0; index < fieldPrefixes.size(); index++) {
      CsvColumn column = header.columns().get(index);
      int cellIndex = header.cellIndexes().get(index);
      if (cellIndex >= cells.length && !column.nullable()) {
        throw new MalformedRecordException("the row ends before column=" + column.name());
      }
      String cell = cellIndex >= 0 && cellIndex < cells.length ? cells[cellIndex] : "";
      json.append(index == 0 ? '{' : ',')
          .append(fieldPrefixes.get(index))
          .append(cellParser.convertToJson(cell, column));
    }
    byte[] bytes = json.append('}').toString().getBytes(StandardCharsets.ISO_8859_1);
    return jsonDecoder.decodeValue(bytes, 0, bytes.length);
  }
}
