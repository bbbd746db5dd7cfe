package io.weir.runtime.operator.sink;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the progress as {@code check} does, and then withdraws the claim by an exception. */
record TrialClaim(ProgressCheck check) implements ShardClaim {
  static final class PassedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Override
  public long resolveSequence(@Nullable SinkProgress current, History history) throws IOException {
    var _ = check.resolveSequence(current, history);
    throw new PassedException();
  }

  @Override
  public boolean mayHoldChunk(SinkProgress progress) {
    return check.mayHoldChunk(progress);
  }

  @Override
  public boolean isPublicationUnconfirmed(SinkProgress progress) {
    return check.isPublicationUnconfirmed(progress);
  }

  @Override
  public boolean isPublicationConfirmed(SinkProgress progress) {
    return check.isPublicationConfirmed(progress);
  }

  @Override
  public boolean isReset() {
    return check.isReset();
  }

  @Override
  public String formatResetCommand() {
    return check.formatResetCommand();
  }
}
