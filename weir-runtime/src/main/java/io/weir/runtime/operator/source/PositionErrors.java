package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Turns a reader's exception into the task's failure. */
final class PositionErrors {
  private PositionErrors() {}

  static UncheckedIOException createFailure(OperatorContext context, IOException exception) {
    return new UncheckedIOException(
        exception instanceof InvalidPositionException
            ? "source=" + context.vertex().id() + ": " + exception.getMessage()
            : exception.getMessage(),
        exception);
  }
}
