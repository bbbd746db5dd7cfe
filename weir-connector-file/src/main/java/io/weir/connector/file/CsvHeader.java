package io.weir.connector.file;

import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A row of a file, matched against the columns as a header.
 *
 * @param cellIndexes by column, or -1 for a column that the row lacks
 */
record CsvHeader(
    char delimiter, CsvRows.Row row, List<CsvColumn> columns, List<Integer> cellIndexes) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  static final int MAX_ROW_COUNT = 100;

  /** Names match without their punctuation, so a row can also match at a wrong delimiter. */
  private static final Comparator<CsvHeader> MATCH_ORDER =
      Comparator.comparingLong(CsvHeader::countMatches)
          .thenComparingLong(header -> -header.countMatchesWithDelimiter())
          .thenComparing(header -> header.countCells() > 1);

  /**
   * Finds the first row below the declared title that names all required columns.
   *
   * @throws EOFException if there is none, and further rows can contain it
   */
  static CsvHeader findHeader(Block head, List<CsvColumn> columns, CsvOptions options)
      throws IOException {
    int start = head.findLineStart(0, options.titleRowCount);
    var candidates = new ArrayList<CsvHeader>();
    boolean mayFollow = !head.last();
    for (char delimiter : DELIMITERS) {
      List<CsvRows.Row> rows = CsvRows.splitBlock(head, start, delimiter, MAX_ROW_COUNT).getRows();
      mayFollow &= rows.size() < MAX_ROW_COUNT;
      rows.stream()
          .map(row -> matchColumns(delimiter, row, columns))
          .filter(header -> header.countMatches() > 0)
          .forEach(candidates::add);
    }
    CsvHeader found =
        candidates.stream()
            .filter(header -> header.listMissingNames().isEmpty())
            .max(
                Comparator.<CsvHeader>comparingInt(header -> -header.row.start())
                    .thenComparing(MATCH_ORDER))
            .orElse(null);
    if (found != null) {
      found.checkColumns(options.optionalColumns);
      return found;
    }
    candidates.add(matchColumns(',', new CsvRows.Row(0, 0, new String[0], null), columns));
    CsvHeader closest = Collections.max(candidates, MATCH_ORDER);
    closest.checkEncoding();
    String message =
        "no header in the first %d rows%s has columns=%s%s"
            .formatted(
                MAX_ROW_COUNT,
                start > 0 ? " after titleRowCount=" + options.titleRowCount : "",
                closest.listMissingNames(),
                closest.countCells() == 0 ? "" : "; the closest row is " + quoteRow(closest.row));
    throw mayFollow ? new EOFException(message) : new IOException(message);
  }

  /**
   * Throws if a row between the declared title and this header is a record. A malformed one must
   * have this header's delimiter, since any sentence with commas would be one at another.
   */
  void checkTitle(
      Block head,
      int titleRowCount,
      Predicate<CsvRows.Row> isRecord,
      Predicate<CsvRows.Row> isMalformedRecord)
      throws IOException {
    var above = new Block(head.array(), row.start(), true);
    int start = head.findLineStart(0, titleRowCount);
    for (char other : DELIMITERS) {
      for (CsvRows.Row title : CsvRows.splitBlock(above, start, other, MAX_ROW_COUNT).getRows()) {
        if (!title.isBlank()
            && (isRecord.test(title) || (other == delimiter && isMalformedRecord.test(title)))) {
          throw new IOException(
              "the row %s above the header can be a record: move it below the header, or if it is a title, set withTitleRowCount(%d)"
                  .formatted(quoteRow(title), head.countLinesBefore(row.start())));
        }
      }
    }
  }

  int countCells() {
    return row.cells().length;
  }

  /** Returns true if {@code other} has the same columns in the same cells. */
  boolean isRepeatedIn(CsvRows.Row other) {
    CsvHeader further = matchColumns(delimiter, other, columns);
    return further.countCells() == countCells()
        && further.cellIndexes.equals(cellIndexes)
        && further.countMatchesWithDelimiter() <= countMatchesWithDelimiter();
  }

  /** Returns true if {@code other} has a column name as a cell, under any delimiter. */
  boolean hasColumnNameIn(CsvRows.Row other, Block block) throws IOException {
    if (mayNameColumn(other.cells())
        && matchColumns(delimiter, other, columns).countMatches() > 0) {
      return true;
    }
    // This runs for most rows, so the parser splits a row only after a quick test without quoting.
    String text = block.getText(other.start(), other.end());
    for (char candidate : DELIMITERS) {
      if (candidate != delimiter
          && text.indexOf(candidate) >= 0
          && mayNameColumn(text.split("\\" + candidate, -1))) {
        var line = new Block(text.getBytes(StandardCharsets.ISO_8859_1), text.length(), true);
        CsvRows.Row split = CsvRows.splitBlock(line, 0, candidate, 1).getRows().getFirst();
        if (matchColumns(candidate, split, columns).countMatches() > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean mayNameColumn(String[] cells) {
    for (CsvColumn column : columns) {
      for (String cell : cells) {
        if (column.mayBeNamedBy(cell)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the columns that the row lacks, except {@code optionalNames}. */
  List<String> listAbsentNames(Set<String> optionalNames) {
    return listAbsentNames(column -> !optionalNames.contains(column.name()));
  }

  private List<String> listMissingNames() {
    return listAbsentNames(column -> !column.nullable());
  }

  private List<String> listAbsentNames(Predicate<CsvColumn> filter) {
    return IntStream.range(0, columns.size())
        .filter(index -> cellIndexes.get(index) < 0 && filter.test(columns.get(index)))
        .mapToObj(index -> columns.get(index).name())
        .toList();
  }

  /** An absent column may be an unmatched one under another name. */
  private void checkColumns(Set<String> optionalNames) throws IOException {
    checkEncoding();
    for (int index = 0; index < columns.size(); index++) {
      int cellIndex = cellIndexes.get(index);
      if (cellIndex >= 0) {
        String name = "the header's column=" + CellParser.quoteCell(row.getCell(cellIndex));
        CsvColumn other = columns.get(cellIndexes.lastIndexOf(cellIndex));
        if (listCandidates(columns.get(index), columns, row).size() > 1) {
          throw new IOException(name + " occurs twice");
        } else if (!other.equals(columns.get(index))) {
          throw new IOException(
              "%s fits both %s and %s: spell it like one of them"
                  .formatted(name, columns.get(index).name(), other.name()));
        }
      }
    }
    List<String> absentNames = listAbsentNames(optionalNames);
    List<String> unmatchedCells =
        IntStream.range(0, row.countUsedCells())
            .filter(index -> !cellIndexes.contains(index))
            .mapToObj(index -> CellParser.quoteCell(row.getCell(index)))
            .toList();
    if (!absentNames.isEmpty() && !unmatchedCells.isEmpty()) {
      throw new IOException(
          "the header lacks columns=%s, and no component reads its columns=%s: correct the name or use @JsonName, or set withOptionalColumns(\"%s\")"
              .formatted(absentNames, unmatchedCells, String.join("\", \"", absentNames)));
    }
  }

  static String quoteRow(CsvRows.Row row) {
    return CellParser.quoteCell(List.of(row.cells()).toString());
  }

  private static CsvHeader matchColumns(char delimiter, CsvRows.Row row, List<CsvColumn> columns) {
    List<Integer> cellIndexes =
        columns.stream()
            .map(column -> listCandidates(column, columns, row).stream().findFirst().orElse(-1))
            .toList();
    return new CsvHeader(delimiter, row, columns, cellIndexes);
  }

  /**
   * Returns the cells with the column's name in any letter case. If there are none, returns those
   * that differ in punctuation, unless they name another column or have the opposite sign.
   */
  private static List<Integer> listCandidates(
      CsvColumn column, List<CsvColumn> columns, CsvRows.Row row) {
    var equal = new ArrayList<Integer>();
    var similar = new ArrayList<Integer>();
    for (int index = 0; index < row.cells().length; index++) {
      if (!row.getCell(index).isEmpty() && column.mayBeNamedBy(row.getCell(index))) {
        String name = CsvRows.decodeCell(row.getCell(index));
        if (name.equalsIgnoreCase(column.name())) {
          equal.add(index);
        } else if (!column.hasOtherSigns(name)
            && columns.stream().noneMatch(other -> name.equalsIgnoreCase(other.name()))) {
          similar.add(index);
        }
      }
    }
    return equal.isEmpty() ? similar : equal;
  }

  private long countMatches() {
    return cellIndexes.stream().filter(index -> index >= 0).count();
  }

  private long countMatchesWithDelimiter() {
    return cellIndexes.stream()
        .filter(index -> index >= 0)
        .map(row::getCell)
        .filter(cell -> DELIMITERS.stream().anyMatch(other -> cell.indexOf(other) >= 0))
        .count();
  }

  /** A name that is not ASCII may be absent only because the header has another encoding. */
  private void checkEncoding() throws IOException {
    List<String> names =
        listAbsentNames(column -> !CsvRows.encodeCell(column.name()).equals(column.name()));
    for (String cell : row.cells()) {
      if (!names.isEmpty() && !CsvRows.encodeCell(CsvRows.decodeCell(cell)).equals(cell)) {
        throw new IOException(
            "the header lacks column=%s, and its cell %s is not UTF-8: save the file as UTF-8 text"
                .formatted(names.getFirst(), CellParser.quoteCell(cell)));
      }
    }
  }
}
