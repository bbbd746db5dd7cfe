package io.weir.connector.file;

/**
 * Stops the job at a row that puts the reading of other rows in doubt, so it cannot be a reject.
 */
final class AmbiguousRowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AmbiguousRowException(String message) {
    super(message, null, false, false);
  }
}
