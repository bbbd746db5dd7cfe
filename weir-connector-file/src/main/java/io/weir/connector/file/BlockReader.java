package io.weir.connector.file;

import io.weir.api.io.MalformedRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads rows from a file. A block is longer than usual only if it is a single row. */
final class BlockReader {
  static final int BLOCK_BYTES = 128 * 1024;

  private static final int MIN_BLOCK_BYTES = 4 * 1024;

  /** The parsed rows and cells of a block are this much larger than its text. */
  private static final int HEAP_BYTES_PER_BLOCK_BYTE = 16;

  /** A writer may be in the middle of a value for this long. */
  private static final long QUOTE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final TextFile file;
  private final int blockBytes;
  private @Nullable QuoteSearch search;
  private long searchOffset;

  /** The start of the line after the one whose quote is searched. */
  private long nextLineOffset;

  /** When {@link #search} first reached the end of a followed file. */
  private @Nullable Long waitStartNanos;

  private boolean searching;

  /** Each unclosed quote can cause a search to the end of the file, which takes quadratic time. */
  private long futileSearchBytes;

  BlockReader(TextFile file, int blockBytes) {
    this.file = file;
    this.blockBytes = blockBytes;
  }

  /** Returns a power of two, so that doubling it reaches the size limit of a record. */
  static int selectBlockBytes(long memoryBytes) {
    return Integer.highestOneBit(
        Math.clamp(memoryBytes / HEAP_BYTES_PER_BLOCK_BYTE, MIN_BLOCK_BYTES, BLOCK_BYTES));
  }

  /** Returns true if the last call has returned no rows because it has more to search. */
  boolean isSearching() {
    return searching;
  }

  /** Describes a long wait for a closing quote, or returns "". */
  String describeWait(int partition) {
    return waitStartNanos == null || System.nanoTime() - waitStartNanos < QUOTE_WAIT_NANOS
        ? ""
        : "file=%s line=%d has a quote that is not closed yet. The line is rejected once %d bytes follow it; to skip it now, run `weir job repair set-position` with --partition %d --offset %d, and with --operator REGION/ID if regions share the source"
            .formatted(
                file.path,
                file.findLineNumber(searchOffset),
                FileSource.MAX_RECORD_BYTES,
                partition,
                nextLineOffset);
  }

  /** Returns the whole lines of a block from {@code offset}, or one longer line. */
  Block readLines(long offset) throws IOException {
    Block block = file.readBlock(offset, blockBytes);
    for (int maxLength = blockBytes; block.length() == 0 && block.array().length == maxLength; ) {
      if (maxLength >= FileSource.MAX_RECORD_BYTES) {
        throw createSizeError(offset);
      }
      maxLength *= 2;
      block = file.readBlock(offset, maxLength).selectFirstLine();
    }
    return block;
  }

  /**
   * Adds the rows that start {@code block}, which is at {@code offset}, and returns the block that
   * they fill.
   */
  <T> Block parseRows(
      BlockParser<T> parser, Block block, long offset, Collection<BlockParser.Row<T>> rows)
      throws IOException {
    searching = false;
    int length = block.length() == 0 ? 0 : parser.parseBlock(block, rows);
    if (length > 0 || block.length() == 0) {
      search = null;
      waitStartNanos = null;
      return new Block(block.array(), length, block.last() && length == block.length());
    }
    Block line = block.selectFirstLine();
    QuoteSearch completed = continueSearch(parser, offset, line.length());
    if (completed == null) {
      return new Block(block.array(), 0, false);
    }
    if (completed.isWellFormed()) {
      if (completed.getLength() > FileSource.MAX_RECORD_BYTES) {
        throw createSizeError(offset);
      }
      byte[] array = file.readBytes(offset, (int) completed.getLength());
      return new Block(array, parser.parseBlock(new Block(array, array.length, true), rows), false);
    }
    futileSearchBytes += Math.max(blockBytes, completed.getLength());
    if (futileSearchBytes > CsvRows.MAX_RESCANNED_LENGTH + 2 * file.fetchSize()) {
      throw CsvRows.createRescanError(futileSearchBytes);
    }
    rows.add(
        new BlockParser.Row<>(
            0,
            line.length() - 1,
            (_, _, _) -> {
              throw new MalformedRecordException(CsvRows.INVALID_QUOTE);
            },
            parser.getState()));
    return line;
  }

  /** Returns the offset after the last complete row that starts before {@code endOffset}. */
  <T> long skipRows(BlockParser<T> parser, long startOffset, long endOffset) throws IOException {
    long offset = startOffset;
    for (boolean progressed = true; progressed && offset < endOffset; ) {
      Block lines = readLines(offset);
      var block =
          new Block(lines.array(), (int) Math.min(lines.length(), endOffset - offset), false);
      int length = parseRows(parser, block, offset, new ArrayList<>()).length();
      offset += length;
      progressed = length > 0 || searching;
    }
    return offset;
  }

  /**
   * Passes a bounded part of the rows before {@code endOffset} to {@code parser}, for its state,
   * and returns the offset after them. A repair may have skipped them, so no row can block this.
   */
  <T> long scanRows(BlockParser<T> parser, long offset, long endOffset) throws IOException {
    Block lines = file.readBlock(offset, (int) Math.min(BLOCK_BYTES, endOffset - offset));
    int length = parser.parseBlock(lines, new ArrayList<>());
    if (length > 0) {
      return offset + length;
    }
    // The row is long, has an unclosed quote, or ends at endOffset before its line break.
    int maxLength = (int) Math.min(FileSource.MAX_RECORD_BYTES, endOffset - offset);
    lines = file.readBlock(offset, maxLength);
    length = lines.length() > 0 && offset + maxLength < endOffset ? lines.length() : maxLength;
    return offset + parser.parseBlock(new Block(lines.array(), length, true), new ArrayList<>());
  }

  /** Returns the search for the row at {@code offset} once its result is final. */
  private @Nullable QuoteSearch continueSearch(BlockParser<?> parser, long offset, int lineLength)
      throws IOException {
    long sizeBytes = file.fetchSize();
    if (search == null || sizeBytes < offset + search.getLength()) {
      search = parser.createQuoteSearch(offset);
      searchOffset = offset;
      nextLineOffset = offset + lineLength;
    }
    QuoteSearch current = search;
    searching = current.searchStep(file, sizeBytes);
    if (searching) {
      return null;
    }
    if (file.following
        && !current.isDecided()
        && current.getLength() <= FileSource.MAX_RECORD_BYTES) {
      waitStartNanos = waitStartNanos == null ? System.nanoTime() : waitStartNanos;
      return null;
    }
    search = null;
    // Unread bytes may have been corrected during a wait, so the search is repeated after one.
    searching = waitStartNanos != null;
    waitStartNanos = null;
    return searching ? null : current;
  }

  private IOException createSizeError(long offset) {
    return new IOException(
        "the record at line=%d exceeds %d bytes: a line break or a closing quote may be missing"
            .formatted(file.findLineNumber(offset), FileSource.MAX_RECORD_BYTES));
  }
}
