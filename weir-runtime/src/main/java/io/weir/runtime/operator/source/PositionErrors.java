package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Turns a reader's exception into the task's failure, with the commands that resolve it. */
final class PositionErrors {
  static final String NEW_SOURCE_ADVICE =
      "To read a finished partition again, give the source a new id and update the job with --allow-dropped-state=FORMER_ID";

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

  /** Returns the failure for the changed log of a finished partition, which no repair can move. */
  static UncheckedIOException createFinishedFailure(
      OperatorContext context, InvalidPositionException invalid) {
    return new UncheckedIOException(
        "source=%s: %s. The job has finished partition=%d. To keep its former records, run `%s`. %s"
            .formatted(
                context.vertex().id(),
                invalid.getMessage(),
                invalid.getPartition(),
                formatCommand(context, Repair.Action.ACCEPT_LOG, invalid.getPartition(), null),
                NEW_SOURCE_ADVICE),
        invalid);
  }

  static IllegalStateException createUnidentifiedFailure(OperatorContext context, int partition) {
    return new IllegalStateException(
        "source=%s: the position of partition=%d was stored without an identity of its log, by release 0.1.0 or for a shared source of 0.2.0 or 0.3.0. If the source's logs have not been replaced or truncated since, run `%s`. Otherwise choose their offsets with set-position"
            .formatted(
                context.vertex().id(),
                partition,
                formatCommand(context, Repair.Action.ACCEPT_LOG, null, null)));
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
          ("To read the present log, run `%s`: the job's state then includes a record twice if the former log also had it."
                  + " If it has the same records at the same offsets, run `%s`."
                  + " Without --partition, `earliest` and accept-log apply to all partitions")
              .formatted(
                  formatResumeCommand(context, invalid),
                  formatCommand(context, Repair.Action.ACCEPT_LOG, partition, null));
    };
  }

  /** Another copy of the source may have a valid position before or after the resume offset. */
  private static String formatResumeCommand(
      OperatorContext context, InvalidPositionException invalid) {
    JobSpec job = context.deployment().job();
    String sourceId = context.vertex().id();
    String operatorId =
        job.region().sharedSourceIds().contains(sourceId)
            ? Repair.formatCopyId(job.region(), sourceId)
            : sourceId;
    return new Repair(
            0,
            Repair.Action.SET_POSITION,
            operatorId,
            invalid.getPartition(),
            invalid.getResumeOffset(),
            null)
        .formatCommand(job.name());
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
