package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Turns a reader's exception into the task's failure, with the commands that resolve it. */
final class PositionErrors {
  private PositionErrors() {}

  static UncheckedIOException createFailure(OperatorContext context, IOException exception) {
    return new UncheckedIOException(
        exception instanceof InvalidPositionException invalid
            ? "source=%s: %s. %s"
                .formatted(
                    context.vertex().id(), invalid.getMessage(), describeRepairs(context, invalid))
            : exception.getMessage(),
        exception);
  }

  private static String describeRepairs(OperatorContext context, InvalidPositionException invalid) {
    int partition = invalid.getPartition();
    return switch (invalid.getReason()) {
      case RECORDS_REMOVED ->
          "To continue without the removed records of all partitions, run `%s`"
              .formatted(
                  formatCommand(
                      context, Repair.Action.SET_POSITION, null, Repair.SKIP_REMOVED_OFFSET));
      case TOMBSTONES_REMOVED ->
          "Write the tombstones of that period again, or the job keeps their keys. Then run `%s`"
              .formatted(formatCommand(context, Repair.Action.ACCEPT_LOG, null, null));
      case LOG_CHANGED ->
          ("To read the present log, run `%s`. If it has the same records at the same offsets, run `%s`."
                  + " Without --partition, `earliest` and accept-log apply to all partitions")
              .formatted(
                  formatCommand(
                      context, Repair.Action.SET_POSITION, partition, invalid.getResumeOffset()),
                  formatCommand(context, Repair.Action.ACCEPT_LOG, partition, null));
    };
  }

  private static String formatCommand(
      OperatorContext context,
      Repair.Action action,
      @Nullable Integer partition,
      @Nullable Long offset) {
    return new Repair(0, action, context.vertex().id(), partition, offset, null)
        .formatCommand(context.deployment().job().name());
  }
}
