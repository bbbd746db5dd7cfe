package io.weir.connector.file;

/** What the rows before a position show about a file's numbers. Checkpoints store the name. */
enum DecimalSeparator {
  UNKNOWN,
  /** Unknown, in a comma-delimited file. */
  EXPECTED_POINT,
  /** A number such as {@code 1.234} was read as a fraction, without evidence. */
  ASSUMED_POINT,
  POINT,
  COMMA;

  boolean isProven() {
    return this == POINT || this == COMMA;
  }

  boolean isPoint() {
    return this == POINT || this == ASSUMED_POINT;
  }
}
