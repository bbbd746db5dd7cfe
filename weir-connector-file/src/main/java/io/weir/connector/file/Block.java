package io.weir.connector.file;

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
}
