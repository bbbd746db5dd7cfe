package io.weir.api.connector;

import org.jspecify.annotations.Nullable;

/** Reports that a destination refuses the content of a record, so that a retry cannot succeed. */
public final class RecordRefusedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public RecordRefusedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
