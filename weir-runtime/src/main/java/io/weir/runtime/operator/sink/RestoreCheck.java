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
    return findRepetition(context, sink, false);
  }

  /** The import of another cluster's {@link CheckedChunks} can end the savepoint's limit. */
  private static Optional<String> findRepetition(
      OperatorContext context, Sink<?> sink, boolean imported) throws IOException {
    ShardState state = ShardState.restoreState(context);
    ShardOwnership ownership = state.ownership();
    var shard = ShardIdentity.of(context, sink.isKeyed());
    if (ownership.predecessors().isEmpty()
        || ownership.permission() != ShardOwnership.Permission.NONE) {
      return Optional.empty();
    }
    var claimer = new ShardClaimer(context, sink, state);
    try {
      claimer.checkShard(
          new ProgressCheck(
              shard,
              ownership,
              0,
              state.getLastSequence(),
              ConfirmedOutput.readConfirmedSequence(context, state)));
    } catch (ProgressConflictException conflict) {
      if (!imported && claimer.importCheckedChunks(ownership.predecessors().getLast())) {
        return findRepetition(context, sink, true);
      }
      return Optional.of(shard + ": " + conflict.getMessage());
    } catch (IllegalStateException _) {
      // The job reports this error, whose repair needs a job.
    }
    return Optional.empty();
  }
}
