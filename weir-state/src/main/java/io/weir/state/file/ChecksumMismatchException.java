package io.weir.state.file;

import java.io.IOException;

/** Reports bytes that were read completely and differ from those that were written. */
public final class ChecksumMismatchException extends IOException {
  private static final long serialVersionUID = 1;

  ChecksumMismatchException(String message) {
    super(message);
  }
}
