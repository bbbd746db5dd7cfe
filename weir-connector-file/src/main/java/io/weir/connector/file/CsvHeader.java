package io.weir.connector.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A file's header row.
 *
 * @param end the offset after the row
 * @param cellIndexes by column, or -1 for a nullable column that the file lacks
 */
record CsvHeader(
    char delimiter,
    int end,
    List<String> cells,
    List<CsvColumn> columns,
    List<Integer> cellIndexes) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_ROW_COUNT = 100;

  /** Finds the first row that names all required columns; what is above it is a title. */
  static CsvHeader findHeader(Block head, List<CsvColumn> columns) throws IOException {
    var splits = new ArrayList<List<CsvRows.Row>>();
    for (char delimiter : DELIMITERS) {
      splits.add(CsvRows.splitBlock(head, delimiter, MAX_ROW_COUNT).getRows());
    }
    var closest = matchColumns(',', 0, List.of(), columns);
    for (int rowIndex = 0; rowIndex < MAX_ROW_COUNT; rowIndex++) {
      for (int index = 0; index < splits.size(); index++) {
        if (rowIndex < splits.get(index).size()) {
          CsvRows.Row row = splits.get(index).get(rowIndex);
          var header =
              matchColumns(DELIMITERS.get(index), row.end(), List.of(row.cells()), columns);
          if (header.countMatches() > closest.countMatches()) {
            closest = header;
          }
        }
      }
      if (closest.countMatches() > 0 && closest.listMissingNames().isEmpty()) {
        closest.checkNoDuplicates();
        return closest;
      }
    }
    throw new IOException(
        "no header in the first %d rows has columns=%s%s"
            .formatted(
                MAX_ROW_COUNT,
                closest.listMissingNames(),
                closest.cells.isEmpty()
                    ? ""
                    : "; the closest row is " + CellParser.quoteCell(closest.cells.toString())));
  }

  private static CsvHeader matchColumns(
      char delimiter, int end, List<String> cells, List<CsvColumn> columns) {
    List<String> names = normalizeCells(cells);
    return new CsvHeader(
        delimiter,
        end,
        cells,
        columns,
        columns.stream()
            .map(column -> names.indexOf(CsvColumn.normalizeName(column.name())))
            .toList());
  }

  private static List<String> normalizeCells(List<String> cells) {
    return cells.stream().map(CsvRows::decodeCell).map(CsvColumn::normalizeName).toList();
  }

  private long countMatches() {
    return cellIndexes.stream().filter(index -> index >= 0).count();
  }

  private List<String> listMissingNames() {
    return IntStream.range(0, columns.size())
        .filter(index -> cellIndexes.get(index) < 0 && !columns.get(index).nullable())
        .mapToObj(index -> columns.get(index).name())
        .toList();
  }

  private void checkNoDuplicates() throws IOException {
    List<String> names = normalizeCells(cells);
    for (int index : cellIndexes) {
      if (index >= 0 && names.lastIndexOf(names.get(index)) != index) {
        throw new IOException(
            "the header has column=" + CellParser.quoteCell(cells.get(index)) + " twice");
      }
    }
  }
}
