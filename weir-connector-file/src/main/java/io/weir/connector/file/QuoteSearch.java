package io.weir.connector.file;

import java.io.IOException;

/**
 * Finds where a CSV row ends whose quoted value continues beyond a block, by the rules of {@link
 * CsvRows}. Unlike the parser it retains no text, since the quote may never be closed.
 */
final class QuoteSearch {
  private static final int STEP_BYTES = 1024 * 1024;

  private enum State {
    BEFORE_VALUE,
    UNQUOTED,
    QUOTED,
    /** After a quote in a quoted value, which closes it unless another follows. */
    AT_QUOTE,
    AFTER_VALUE,
    ENDED,
    MALFORMED
  }

  private final char delimiter;
  private final long rowOffset;
  private State state = State.BEFORE_VALUE;
  private long offset;

  QuoteSearch(char delimiter, long rowOffset) {
    this.delimiter = delimiter;
    this.rowOffset = rowOffset;
    offset = rowOffset;
  }

  /** Returns the count of the searched bytes, which include the line break of a complete row. */
  long getLength() {
    return offset - rowOffset;
  }

  /** Returns true if the searched bytes decide the row, whatever follows them. */
  boolean isDecided() {
    return state == State.ENDED || state == State.MALFORMED;
  }

  /** Returns true if the searched bytes are a row with valid quotes. */
  boolean isWellFormed() {
    return state != State.QUOTED && state != State.MALFORMED;
  }

  /** Searches a bounded part of the file, and returns true if it must be called again. */
  boolean searchStep(TextFile file, long sizeBytes) throws IOException {
    byte[] bytes = file.readBytes(offset, Math.clamp(sizeBytes - offset, 0, STEP_BYTES));
    for (int index = 0; index < bytes.length && !isDecided(); index++, offset++) {
      state = findNextState(bytes[index]);
    }
    return !isDecided() && offset < sizeBytes;
  }

  private State findNextState(byte value) {
    if (state == State.QUOTED) {
      return value == '"' ? State.AT_QUOTE : State.QUOTED;
    }
    if (TextFile.isLineBreak(value)) {
      return State.ENDED;
    }
    if (value == delimiter) {
      return State.BEFORE_VALUE;
    }
    if (value == '"' && (state == State.BEFORE_VALUE || state == State.AT_QUOTE)) {
      return State.QUOTED;
    }
    boolean space = Character.isWhitespace(value & 0xFF);
    return switch (state) {
      case BEFORE_VALUE -> space ? State.BEFORE_VALUE : State.UNQUOTED;
      case UNQUOTED -> State.UNQUOTED;
      default -> space ? State.AFTER_VALUE : State.MALFORMED;
    };
  }
}
