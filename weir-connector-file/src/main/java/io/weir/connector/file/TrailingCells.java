package io.weir.connector.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides how many empty cells may follow the header's. An unquoted delimiter before an empty last
 * value looks like a delimiter at the row's end.
 */
final class TrailingCells {
  /** A number below a trillion has at most this many separators. */
  private static final int MAX_DELIMITERS_PER_VALUE = 3;

  private final CsvHeader header;
  private final Predicate<CsvRows.Row> isRecord;

  TrailingCells(CsvHeader header, Predicate<CsvRows.Row> isRecord) {
    this.header = header;
    this.isRecord = isRecord;
  }

  /**
   * Returns how many cells a row may have. If the last value may be empty, that is the count of
   * most of the file's first rows, unless an unquoted delimiter explains each of them.
   */
  int findMaxCellCount(Block head, List<CsvRows.Row> sampleRows) {
    int headerCount = header.cells().size();
    int columnIndex = header.cellIndexes().indexOf(headerCount - 1);
    if (!isText(headerCount - 1) && !header.columns().get(columnIndex).nullable()) {
      return Integer.MAX_VALUE;
    }
    var rowsByCellCount = new TreeMap<Integer, List<CsvRows.Row>>();
    for (CsvRows.Row row : sampleRows) {
      rowsByCellCount
          .computeIfAbsent(Math.max(row.cells().length, headerCount), _ -> new ArrayList<>())
          .add(row);
    }
    List<CsvRows.Row> majority =
        rowsByCellCount.values().stream()
            .reduce((first, second) -> second.size() > first.size() ? second : first)
            .orElse(List.of());
    // Any two text cells can be one value, so only a number outweighs the agreement of several
    // rows.
    // A followed file may get further rows.
    return majority.stream()
            .allMatch(
                row ->
                    mayHaveSplitValue(
                        row, (majority.size() == 1 && head.last()) || hasMixedSpacing(row, head)))
        ? headerCount
        : Math.max(headerCount, majority.getFirst().cells().length);
  }

  /** Returns true if a space follows only some delimiters, as in {@code name,Smith, John,}. */
  private boolean hasMixedSpacing(CsvRows.Row row, Block head) {
    byte[] bytes = head.array();
    boolean quoted = false;
    boolean hasSpacedValue = false;
    boolean hasUnspacedValue = false;
    for (int index = row.start(); index < row.end(); index++) {
      if (!quoted && (bytes[index] & 0xFF) > ' ' && bytes[index] != header.delimiter()) {
        hasUnspacedValue |= index > row.start() && bytes[index - 1] == header.delimiter();
        hasSpacedValue |=
            index > row.start() + 1
                && (bytes[index] < 0 || Character.isLetter(bytes[index]))
                && bytes[index - 1] == ' '
                && bytes[index - 2] == header.delimiter();
      }
      quoted ^= bytes[index] == '"';
    }
    return hasSpacedValue && hasUnspacedValue;
  }

  /** Returns true if the row is a record once adjacent cells are joined into one value. */
  private boolean mayHaveSplitValue(CsvRows.Row row, boolean includesText) {
    int headerCount = header.cells().size();
    int maxCount = Math.min(MAX_DELIMITERS_PER_VALUE, row.cells().length - headerCount);
    for (int delimiterCount = 1; delimiterCount <= maxCount; delimiterCount++) {
      for (int index = 0; index < headerCount - 1; index++) {
        if ((includesText || !isText(index))
            && index + delimiterCount < row.countUsedCells()
            && isRecord.test(joinCells(row, index, delimiterCount))) {
          return true;
        }
      }
    }
    return false;
  }

  private CsvRows.Row joinCells(CsvRows.Row row, int index, int delimiterCount) {
    var cells = new ArrayList<>(Arrays.asList(row.cells()));
    List<String> parts = cells.subList(index, index + delimiterCount + 1);
    String value = String.join(String.valueOf(header.delimiter()), parts);
    parts.clear();
    cells.add(index, value);
    return new CsvRows.Row(row.start(), row.end(), cells.toArray(String[]::new), null);
  }

  /** A cell that no component reads counts as text. */
  private boolean isText(int cellIndex) {
    int columnIndex = header.cellIndexes().indexOf(cellIndex);
    return columnIndex < 0 || header.columns().get(columnIndex).type() == String.class;
  }
}
