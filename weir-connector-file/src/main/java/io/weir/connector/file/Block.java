package io.weir.connector.file;

import java.nio.charset.StandardCharsets;

/**
 * A range of a file, from the start of a line to the end of a line or of the input.
 *
 * @param array holds the range from index 0
 * @param last true if the input ends here, so that an incomplete record stays incomplete
 */
@SuppressWarnings("ArrayRecordComponent")
record Block(byte[] array, int length, boolean last) {
  /** Returns the range up to the first line break, with that character. */
  Block selectFirstLine() {
    for (int index = 0; index < length - 1; index++) {
      if (TextFile.isLineBreak(array[index])) {
        return new Block(array, index + 1, false);
      }
    }
    return this;
  }

  /**
   * Returns the index after {@code lineCount} lines from {@code start}, or the length if there are
   * fewer.
   */
  int findLineStart(int start, long lineCount) {
    int end = start;
    for (long remaining = lineCount; remaining > 0 && end < length; end++) {
      if (array[end] == '\n'
          || (array[end] == '\r' && (end + 1 == length || array[end + 1] != '\n'))) {
        remaining--;
      }
    }
    return end;
  }

  long countLinesBefore(int end) {
    return getText(0, end).lines().count();
  }

  /** Returns one character per byte. */
  String getText(int start, int end) {
    return new String(array, start, end - start, StandardCharsets.ISO_8859_1);
  }
}
