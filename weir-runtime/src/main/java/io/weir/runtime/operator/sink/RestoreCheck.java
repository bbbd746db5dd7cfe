package io.weir.runtime.operator.sink;

import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkProgress;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProgressCheck} of one shard before a job starts from a savepoint. It changes no
 * progress, so a refused submission displaces no job.
 */
public final class RestoreCheck {
  /** What the shard's first claim would do now. */
  public sealed interface Result {}

  /** {@code absent} is true if the destination has no progress for the savepoint's shard. */
  public record Accepted(boolean absent) implements Result {}

  public record Refused(String message) implements Result {}

  /** Only an exception makes a sink abandon a claim. */
  private static final class WithdrawalException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final class TrialClaim extends CheckedClaim {
    private boolean absent;

    TrialClaim(OperatorContext context, ProgressCheck check) {
      super(context, check, 0);
    }

    @Override
    public long resolveSequence(@Nullable SinkProgress current, History history)
        throws IOException {
      absent = current == null;
      return super.resolveSequence(
          current,
          jobSequence -> {
            SinkProgress progress = history.findProgress(jobSequence);
            absent &= progress == null;
            return progress;
          });
    }

    @Override
    public String createMetadata() {
      throw new WithdrawalException();
    }
  }

  private RestoreCheck() {}

  /** Blocks. */
  public static Result checkShard(OperatorContext context, Sink<?> sink) throws IOException {
    ShardState state = ShardState.restoreState(context);
    if (!state.ownership().awaitsShards()) {
      // The savepoint has no state for this sink.
      return new Accepted(false);
    }
    var check =
        new ProgressCheck(
            ShardIdentity.of(context, ShardIdentity.Phase.SUBMISSION),
            state.ownership(),
            state.chunkIds(),
            state.releasedSequence(),
            ConfirmedOutput.readConfirmedSequence(context, state),
            state.getLastSequence());
    var claim = new TrialClaim(context, check);
    try {
      claim.claimShard(sink.withDefaultShardCount(context.vertex().parallelism())).close();
      return new Refused(check.shard() + ": claimShard did not call ShardClaim.createMetadata");
    } catch (WithdrawalException _) {
      return new Accepted(claim.absent);
    } catch (IllegalStateException refusal) {
      return new Refused(String.valueOf(refusal.getMessage()));
    }
  }
}
