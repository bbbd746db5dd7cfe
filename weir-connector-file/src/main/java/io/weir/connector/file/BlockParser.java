package io.weir.connector.file;

import io.weir.api.io.Decoder;
import java.io.IOException;
import java.util.Collection;

/** Splits the text of one file into records. Its state depends only on the preceding text. */
interface BlockParser<T> {
  /**
   * The range of one record in a block, without its line break.
   *
   * @param state the result of {@link #getState} after the record
   */
  record Row<T>(int start, int end, Decoder<T> decoder, String state) {}

  /** Returns the byte count before the first record, not counting a byte order mark. */
  int getHeaderLength();

  /** Returns one word for what the parsed rows imply for later ones, or "" if there is no state. */
  default String getState() {
    return "";
  }

  /** Continues with a result of {@link #getState} other than "". */
  default void restoreState(String state) {}

  /**
   * Adds the complete records of {@code block} to {@code rows}, and returns the consumed length.
   */
  int parseBlock(Block block, Collection<Row<T>> rows) throws IOException;

  /** Called if {@link #parseBlock} has found no complete record in the lines at {@code offset}. */
  default QuoteSearch createQuoteSearch(long offset) {
    throw new UnsupportedOperationException("each line is a record");
  }
}
