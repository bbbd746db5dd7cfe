package io.weir.runtime.operator.sink;

import io.weir.api.connector.Sink;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.util.Optional;

/**
 * The check of one shard before a job starts from a savepoint. Another shard's output may be the
 * only evidence of a repetition, so no shard may claim its destination before all have passed.
 */
public final class RestoreCheck {
  private RestoreCheck() {}

  /** Returns why the shard would repeat output. Changes no progress. Blocks. */
  public static Optional<String> findRepetition(OperatorContext context, Sink<?> sink)
      throws IOException {
    ShardState state = ShardState.restoreState(context);
    ShardOwnership ownership = state.ownership();
    var shard = ShardIdentity.of(context, sink.isKeyed());
    if (ownership.predecessors().isEmpty()
        || ownership.permission() != ShardOwnership.Permission.NONE) {
      return Optional.empty();
    }
    try {
      new ShardClaimer(context, sink, ownership.progressName())
          .checkShard(new ProgressCheck(shard, ownership, 0, state.getLastSequence(), 0));
    } catch (ProgressConflictException conflict) {
      return Optional.of(shard + ": " + conflict.getMessage());
    } catch (IllegalStateException _) {
      // The job reports this error, whose repair needs a job.
    }
    return Optional.empty();
  }
}
