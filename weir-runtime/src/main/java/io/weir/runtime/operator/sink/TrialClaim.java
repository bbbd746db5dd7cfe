package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Passes the progress to a reader, and then withdraws the claim by an exception. */
final class TrialClaim extends DelegatingClaim {
  static final class PassedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @FunctionalInterface
  interface ProgressReader {
    void readProgress(@Nullable SinkProgress current, History history) throws IOException;
  }

  private final ProgressReader reader;

  TrialClaim(ProgressCheck check, ProgressReader reader) {
    super(check);
    this.reader = reader;
  }

  @Override
  public long resolveSequence(@Nullable SinkProgress current, History history) throws IOException {
    reader.readProgress(current, history);
    throw new PassedException();
  }
}
