package io.weir.connector.file;

import io.weir.api.io.Decoder;
import java.io.IOException;
import java.util.Collection;

/** Splits the text of one file into records. */
interface BlockParser<T> {
  /** The range of one record in a block, without its line break. */
  record Row<T>(int start, int end, Decoder<T> decoder) {}

  /** Returns the byte count before the first record, not counting a byte order mark. */
  int getHeaderLength();

  /** Returns the length of the file's start from whose rows the parser has inferred conventions. */
  default int getSampleLength() {
    return 0;
  }

  /**
   * Returns true if the rows within {@link #getHeaderLength} are no title, and must be reported.
   */
  default boolean hasRecordsAboveHeader() {
    return false;
  }

  /**
   * Adds the complete records of {@code block} to {@code rows}, and returns the consumed length.
   */
  int parseBlock(Block block, Collection<Row<T>> rows) throws IOException;

  /** Called if {@link #parseBlock} has found no complete record in the lines at {@code offset}. */
  default QuoteSearch createQuoteSearch(long offset) {
    throw new UnsupportedOperationException("each line is a record");
  }
}
