package io.weir.connector.file;

import java.io.CharArrayReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Splits a block into rows by the quoting rules of RFC 4180. Where a row violates them, its first
 * line is a malformed row, and parsing resumes at the next line.
 *
 * <p>Cells hold one character per byte of the file, so that positions are byte offsets, and UTF-8
 * is decoded later.
 */
final class CsvRows {
  /** The parser reads this far ahead, so a shorter scan does not count as a rescan. */
  private static final int READ_AHEAD_LENGTH = 16 * 1024;

  /** Each unclosed quote can cause a scan to the end of the block, which takes quadratic time. */
  static final long MAX_RESCANNED_LENGTH = 2L * FileSource.MAX_RECORD_BYTES;

  static final String INVALID_QUOTE =
      "a quote is not closed, or a closing quote is followed by text: write a quote in a quoted value as \"\"";

  /**
   * One row, with the offset after its line break as {@code end}.
   *
   * @param error why the row has no cells, or null
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(int start, int end, String[] cells, @Nullable String error) {
    /** Returns the count without the blank cells at the end. */
    int countUsedCells() {
      int count = cells.length;
      while (count > 0 && cells[count - 1].isBlank()) {
        count--;
      }
      return count;
    }

    boolean isBlank() {
      return error == null && countUsedCells() == 0;
    }

    /** Returns "" beyond the last cell. */
    String getCell(int index) {
      return index < cells.length ? cells[index] : "";
    }
  }

  /** Reports how far the parser has read. */
  private static final class TrackingReader extends CharArrayReader {
    private boolean reachedEnd;

    TrackingReader(char[] text, int start) {
      super(text, start, text.length - start);
    }

    @Override
    public int read(char[] target, int offset, int length) throws IOException {
      int count = super.read(target, offset, length);
      reachedEnd |= count < 0;
      return count;
    }

    int getPosition() {
      return pos;
    }
  }

  private final Block block;
  private final char[] text;
  private final List<Row> rows = new ArrayList<>();
  private int length;
  private long rescannedLength;

  private CsvRows(Block block, int start) {
    this.block = block;
    length = start;
    text = block.getText(0, block.length()).toCharArray();
  }

  /** Splits {@code block} from {@code start} into at most {@code maxRowCount} rows. */
  static CsvRows splitBlock(Block block, int start, char delimiter, int maxRowCount)
      throws IOException {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreEmptyLines(false)
            .setIgnoreSurroundingSpaces(true)
            .get();
    var split = new CsvRows(block, start);
    for (boolean resuming = true; resuming; ) {
      resuming = split.parseUntilError(format, maxRowCount);
    }
    return split;
  }

  List<Row> getRows() {
    return rows;
  }

  /** Returns where the rows end: before the block's end if a quoted cell continues beyond it. */
  int getLength() {
    return length;
  }

  static IOException createRescanError(long searchedBytes) {
    return new IOException(
        "the search for closing quotes has taken %d bytes: many rows have an unclosed quote"
            .formatted(searchedBytes));
  }

  static String encodeCell(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }

  static String decodeCell(String cell) {
    return new String(cell.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
  }

  /** Returns true if the last row that it has added is malformed. */
  private boolean parseUntilError(CSVFormat format, int maxRowCount) throws IOException {
    var reader = new TrackingReader(text, length);
    try (CSVParser parser = CSVParser.parse(reader, format)) {
      long lineCount = 0;
      for (Iterator<CSVRecord> records = parser.iterator();
          rows.size() < maxRowCount && records.hasNext();
          lineCount = parser.getCurrentLineNumber()) {
        addRow(parser.getCurrentLineNumber() - lineCount, records.next().values(), null);
      }
      return false;
    } catch (UncheckedIOException _) {
      if (reader.reachedEnd && !block.last()) {
        return false;
      }
      rescannedLength += Math.max(0, reader.getPosition() - length - READ_AHEAD_LENGTH);
      if (rescannedLength > MAX_RESCANNED_LENGTH) {
        throw createRescanError(rescannedLength);
      }
      addRow(
          1,
          new String[0],
          reader.reachedEnd ? "a quote is not closed before the file ends" : INVALID_QUOTE);
      return true;
    }
  }

  /** Adds the row that consists of the next {@code lineCount} lines. */
  private void addRow(long lineCount, String[] cells, @Nullable String error) {
    int end = block.findLineStart(length, lineCount);
    rows.add(new Row(length, end, cells, error));
    length = end;
  }
}
