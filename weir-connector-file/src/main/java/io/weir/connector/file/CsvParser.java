package io.weir.connector.file;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;

/**
 * Reads the rows of one CSV file. Each is converted to JSON, whose decoder checks UTF-8, the
 * components' annotations and the record's constructor.
 */
final class CsvParser<T extends Record> implements BlockParser<T> {
  private final Decoder<T> jsonDecoder;
  private final CsvHeader header;
  private final CellParser cellParser;
  private final List<String> fieldPrefixes;

  CsvParser(Class<T> type, JsonNaming naming, CsvHeader header, CellParser cellParser) {
    this.jsonDecoder = Json.createDecoder(type, naming);
    this.header = header;
    this.cellParser = cellParser;
    this.fieldPrefixes =
        header.columns().stream()
            .map(column -> CellParser.quoteJson(CsvRows.encodeCell(column.name())) + ":")
            .toList();
  }

  @Override
  public int getHeaderLength() {
    return header.end();
  }

  @Override
  public int parseBlock(Block block, Collection<Row<T>> rows) throws IOException {
    CsvRows split = CsvRows.splitBlock(block, header.delimiter(), Integer.MAX_VALUE);
    for (CsvRows.Row row : split.getRows()) {
      if (row.error() != null || hasData(row.cells())) {
        int end = row.end();
        while (TextFile.isLineBreak(block.array()[end - 1])) {
          end--;
        }
        rows.add(new Row<>(row.start(), end, (_, _, _) -> decodeRow(row)));
      }
    }
    return split.getLength();
  }

  /** Returns false for an empty row, and for the repeated header of concatenated files. */
  private boolean hasData(String[] cells) {
    return countUsedCells(cells) > 0
        && !(cells[cells.length - 1].equals(header.cells().getLast())
            && header.cells().equals(List.of(cells)));
  }

  private T decodeRow(CsvRows.Row row) throws MalformedRecordException {
    if (row.error() != null) {
      throw new MalformedRecordException(row.error());
    }
    String[] cells = row.cells();
    if (countUsedCells(cells) > header.cells().size()) {
      throw new MalformedRecordException(
          "the row has cellCount=%d and the header has %d: quote values that contain the delimiter"
              .formatted(countUsedCells(cells), header.cells().size()));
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

  private static int countUsedCells(String[] cells) {
    int count = cells.length;
    while (count > 0 && cells[count - 1].isBlank()) {
      count--;
    }
    return count;
  }
}
