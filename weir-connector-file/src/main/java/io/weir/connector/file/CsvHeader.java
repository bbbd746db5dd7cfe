package io.weir.connector.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A file's header row.
 *
 * @param end the offset after the row
 * @param cellIndexes by column, or -1 for a nullable column that the file lacks
 * @param ambiguity why the cells and the columns do not match one to one, or null
 */
record CsvHeader(
    char delimiter,
    int end,
    List<String> cells,
    List<CsvColumn> columns,
    List<Integer> cellIndexes,
    @Nullable String ambiguity) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  static final int MAX_ROW_COUNT = 100;
  private static final Pattern COLUMN_NAME_PATTERN =
      Pattern.compile("\\x{feff}?\"?[\\p{L}_][\\p{L}\\p{M}\\p{N} _.%+-]*([(\\[].*[)\\]])?\"?");
  private static final String BYTE_ORDER_MARK = CsvRows.encodeCell("\ufeff");

  /** Names match without their punctuation, so a row can also match at a wrong delimiter. */
  private static final Comparator<CsvHeader> MATCH_ORDER =
      Comparator.comparingLong(CsvHeader::countMatches)
          .thenComparingLong(header -> -header.countMatchesWithDelimiter())
          .thenComparing(header -> header.countMatches() > 0 && header.cells.size() > 1);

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
          if (MATCH_ORDER.compare(header, closest) > 0) {
            closest = header;
          }
        }
      }
      if (closest.countMatches() > 0 && closest.listMissingNames().isEmpty()) {
        closest = closest.skipTitle(splits);
        closest.checkEncoding();
        if (closest.ambiguity != null) {
          throw new IOException(closest.ambiguity);
        }
        return closest;
      }
    }
    closest.checkEncoding();
    throw new IOException(
        "no header in the first %d rows has columns=%s%s"
            .formatted(
                MAX_ROW_COUNT,
                closest.listMissingNames(),
                closest.cells.isEmpty()
                    ? ""
                    : "; the closest row is " + CellParser.quoteCell(closest.cells.toString())));
  }

  /**
   * Returns the next row that is not empty if it is a header with several names and this one has a
   * single name, which is then a title. Otherwise returns this header. Throws if that row can also
   * be a record.
   */
  private CsvHeader skipTitle(List<List<CsvRows.Row>> splits) throws IOException {
    if (countNames() > 1) {
      return this;
    }
    var candidates = new ArrayList<CsvHeader>();
    for (int index = 0; index < splits.size(); index++) {
      char otherDelimiter = DELIMITERS.get(index);
      findNextRow(splits.get(index))
          .map(row -> matchColumns(otherDelimiter, row.end(), List.of(row.cells()), columns))
          .filter(this::isTitleOf)
          .ifPresent(candidates::add);
    }
    CsvHeader next = candidates.stream().max(MATCH_ORDER).orElse(null);
    if (next == null) {
      return this;
    }
    if (findNextRow(splits.get(DELIMITERS.indexOf(delimiter)))
        .filter(row -> mayBeRecord(row, next))
        .isPresent()) {
      throw new IOException(
          "the row %s can be the header or the first record: if it is the header, remove the title above it; otherwise %s"
              .formatted(
                  CellParser.quoteCell(String.join(String.valueOf(next.delimiter), next.cells)),
                  next.delimiter == delimiter ? "name the first column" : "quote its value"));
    }
    return next;
  }

  private Optional<CsvRows.Row> findNextRow(List<CsvRows.Row> rows) {
    return rows.stream()
        .filter(row -> row.end() > end && (row.error() != null || row.countUsedCells() > 0))
        .findFirst();
  }

  /** {@code row} is the line of {@code next}, split at this header's delimiter. */
  private boolean mayBeRecord(CsvRows.Row row, CsvHeader next) {
    int cellIndex = Collections.max(cellIndexes);
    boolean hasIndexColumn = cellIndex == cells.size() - 1 && cellIndexes.equals(next.cellIndexes);
    return next.countMatches() == 1
        && columns.get(cellIndexes.indexOf(cellIndex)).type() == String.class
        && row.error() == null
        && row.countUsedCells() > cellIndex
        && row.countUsedCells() <= cells.size()
        && (next.delimiter != delimiter || hasIndexColumn);
  }

  private boolean isTitleOf(CsvHeader next) {
    if (next.countNames() < 2 || next.countMatches() == 0 || !next.listMissingNames().isEmpty()) {
      return false;
    }
    // A number in an unnamed first column is the index of a record.
    return next.countMatches() > 1
        || !cells.getFirst().isBlank()
        || !next.cells.getFirst().matches("\\d+");
  }

  private long countNames() {
    return cells.stream().filter(cell -> !cell.isBlank()).count();
  }

  private static CsvHeader matchColumns(
      char delimiter, int end, List<String> cells, List<CsvColumn> columns) {
    List<String> names = cells.stream().map(CsvRows::decodeCell).toList();
    List<String> normalizedNames = names.stream().map(CsvColumn::normalizeName).toList();
    List<List<Integer>> candidates =
        columns.stream()
            .map(column -> listCandidates(column, columns, names, normalizedNames))
            .toList();
    List<Integer> cellIndexes =
        candidates.stream().map(indexes -> indexes.isEmpty() ? -1 : indexes.getFirst()).toList();
    String ambiguity = null;
    for (int index = 0; index < columns.size() && ambiguity == null; index++) {
      int cellIndex = cellIndexes.get(index);
      if (candidates.get(index).size() > 1) {
        ambiguity =
            "the header has column=" + CellParser.quoteCell(cells.get(cellIndex)) + " twice";
      } else if (cellIndex >= 0 && cellIndexes.lastIndexOf(cellIndex) != index) {
        ambiguity =
            "the header's column=%s fits both %s and %s: spell it like one of them"
                .formatted(
                    CellParser.quoteCell(cells.get(cellIndex)),
                    columns.get(index).name(),
                    columns.get(cellIndexes.lastIndexOf(cellIndex)).name());
      }
    }
    return new CsvHeader(delimiter, end, cells, columns, cellIndexes, ambiguity);
  }

  /**
   * Returns the cells with the column's name in any letter case. If there are none, returns those
   * that differ in punctuation, unless they name another column or have the opposite sign.
   */
  private static List<Integer> listCandidates(
      CsvColumn column, List<CsvColumn> columns, List<String> names, List<String> normalizedNames) {
    String normalizedName = CsvColumn.normalizeName(column.name());
    List<Integer> similar =
        IntStream.range(0, names.size())
            .filter(index -> normalizedNames.get(index).equals(normalizedName))
            .boxed()
            .toList();
    List<Integer> equal =
        similar.stream().filter(index -> names.get(index).equalsIgnoreCase(column.name())).toList();
    if (!equal.isEmpty()) {
      return equal;
    }
    String signs = CsvColumn.extractSigns(column.name());
    return similar.stream()
        .filter(
            index -> {
              String name = names.get(index);
              String cellSigns = CsvColumn.extractSigns(name);
              return !name.isEmpty()
                  && (signs.isEmpty() || cellSigns.isEmpty() || signs.equals(cellSigns))
                  && columns.stream().noneMatch(other -> name.equalsIgnoreCase(other.name()));
            })
        .toList();
  }

  /** Returns {@code row} as a header if it names all required columns, and at least two. */
  @Nullable CsvHeader matchFurtherHeader(CsvRows.Row row) {
    return matchFurtherHeader(row, delimiter);
  }

  private @Nullable CsvHeader matchFurtherHeader(CsvRows.Row row, char rowDelimiter) {
    CsvHeader other = matchColumns(rowDelimiter, row.end(), List.of(row.cells()), columns);
    return other.countMatches() > 1 && other.listMissingNames().isEmpty() ? other : null;
  }

  /**
   * Returns true if {@code row} names two columns, or one of only two required ones, and has
   * another name in the position of a column.
   */
  boolean isPartlyRenamedBy(CsvRows.Row row) {
    CsvHeader other =
        matchColumns(
            delimiter, row.end(), List.of(row.cells()).subList(0, row.countUsedCells()), columns);
    return (other.countMatches() >= 2 || isColumnPairRenamedBy(other)) && isContradictedBy(other);
  }

  /**
   * One name of two also occurs in malformed records, such as {@code Total,$1.50}. So it must have
   * this header's spelling and cell index, unless the cells of both columns have the form of a
   * name.
   */
  private boolean isColumnPairRenamedBy(CsvHeader other) {
    List<Integer> columnIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> columns.size() == 2 || !columns.get(index).nullable())
            .boxed()
            .toList();
    if (columnIndexes.size() != 2
        || columnIndexes.stream().allMatch(index -> other.cellIndexes.get(index) < 0)) {
      return false;
    }
    boolean hasEqualCell = false;
    boolean hasOnlyNames = true;
    for (int columnIndex : columnIndexes) {
      int cellIndex = cellIndexes.get(columnIndex);
      if (cellIndex >= 0) {
        String cell = cellIndex < other.cells.size() ? other.cells.get(cellIndex) : "";
        if (cell.isBlank()) {
          return false;
        }
        hasEqualCell |= cell.equals(cells.get(cellIndex));
        hasOnlyNames &= COLUMN_NAME_PATTERN.matcher(CsvRows.decodeCell(cell)).matches();
      }
    }
    return hasEqualCell || hasOnlyNames;
  }

  /** Returns true if a line without the delimiter can pass as a record. */
  boolean acceptsSingleCell() {
    return IntStream.range(0, columns.size())
        .noneMatch(index -> cellIndexes.get(index) > 0 && !columns.get(index).nullable());
  }

  /** Returns true if {@code row} is a further header at another delimiter. */
  boolean isDelimiterChangedBy(CsvRows.Row row, Block block) throws IOException {
    if ((row.cells().length > 1 && !containsDelimiter(row.cells()[0])) || columns.size() == 1) {
      return false;
    }
    byte[] bytes = Arrays.copyOfRange(block.array(), row.start(), row.end());
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    for (char other : DELIMITERS) {
      if (other != delimiter
          && text.indexOf(other) >= 0
          && CsvRows.splitBlock(new Block(bytes, bytes.length, true), other, 1).getRows().stream()
              .anyMatch(split -> matchFurtherHeader(split, other) != null)) {
        return true;
      }
    }
    return false;
  }

  /** Returns true if {@code other} puts a column into another cell. */
  boolean isContradictedBy(CsvHeader other) {
    return IntStream.range(0, columns.size())
        .anyMatch(
            index ->
                !other.cellIndexes.get(index).equals(cellIndexes.get(index))
                    && (other.cellIndexes.get(index) >= 0
                        || cellIndexes.get(index) < other.cells.size()));
  }

  /** Returns true if {@code row} is this header again, as in concatenated files. */
  boolean isRepeatedIn(CsvRows.Row row) {
    String[] other = row.cells();
    for (int index = cells.size() - 1; index > 0 && other.length == cells.size(); index--) {
      if (!other[index].equals(cells.get(index))) {
        return false;
      }
    }
    return other.length == cells.size()
        && (other[0].equals(cells.getFirst())
            || (other[0].startsWith(BYTE_ORDER_MARK)
                && other[0].replace("\"", "").equals(BYTE_ORDER_MARK + cells.getFirst())));
  }

  /** Returns the rows of {@code head} from which the file's conventions are inferred. */
  List<CsvRows.Row> listSampleRows(Block head) throws IOException {
    return CsvRows.splitBlock(head, delimiter, 2 * MAX_ROW_COUNT).getRows().stream()
        .filter(row -> row.start() >= end && row.countUsedCells() > 0 && !isRepeatedIn(row))
        .toList();
  }

  /** Returns the rows of {@code head} above this header that are not empty. */
  List<CsvRows.Row> listPrecedingRows(Block head) throws IOException {
    return CsvRows.splitBlock(head, delimiter, MAX_ROW_COUNT).getRows().stream()
        .filter(row -> row.end() < end && row.countUsedCells() > 0)
        .toList();
  }

  private long countMatches() {
    return cellIndexes.stream().filter(index -> index >= 0).count();
  }

  private long countMatchesWithDelimiter() {
    return cellIndexes.stream()
        .filter(index -> index >= 0)
        .map(cells::get)
        .filter(CsvHeader::containsDelimiter)
        .count();
  }

  private static boolean containsDelimiter(String cell) {
    for (char candidate : DELIMITERS) {
      if (cell.indexOf(candidate) >= 0) {
        return true;
      }
    }
    return false;
  }

  private List<String> listMissingNames() {
    return IntStream.range(0, columns.size())
        .filter(index -> cellIndexes.get(index) < 0 && !columns.get(index).nullable())
        .mapToObj(index -> columns.get(index).name())
        .toList();
  }

  /** A name that is not ASCII may be absent only because the header has another encoding. */
  private void checkEncoding() throws IOException {
    for (int index = 0; index < columns.size(); index++) {
      String name = columns.get(index).name();
      if (cellIndexes.get(index) < 0 && !CsvRows.encodeCell(name).equals(name)) {
        for (String cell : cells) {
          if (!CsvRows.encodeCell(CsvRows.decodeCell(cell)).equals(cell)) {
            throw new IOException(
                "the header lacks column=%s, and its cell %s is not UTF-8: save the file as UTF-8 text"
                    .formatted(name, CellParser.quoteCell(cell)));
          }
        }
      }
    }
  }
}
