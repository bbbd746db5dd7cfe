package io.weir.runtime.operator.sink;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;

/** A claim that passes a sink's queries to a {@link ProgressCheck}. */
abstract class DelegatingClaim implements ShardClaim {
  final ProgressCheck check;

  DelegatingClaim(ProgressCheck check) {
    this.check = check;
  }

  @Override
  public boolean inheritsChunksOf(SinkProgress progress) {
    return check.inheritsChunksOf(progress);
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
