package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.MergeException;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.operator.OperatorException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Objects;
import java.util.stream.Stream;

/** Describes exceptions in full. {@code SecretMask.maskError} shortens them for the coordinator. */
public final class Failures {
  /** A chain of causes can have a cycle. */
  private static final int MAX_CAUSE_DEPTH = 64;

  private Failures() {}

  /** Describes an exception of the job's own code or connectors. */
  public static JobError describeFailure(Throwable failure, String inputPosition) {
    String operatorName =
        failure instanceof OperatorException attributed ? attributed.getOperatorName() : "";
    Throwable cause =
        failure instanceof OperatorException ? requireNonNull(failure.getCause()) : failure;
    if (cause instanceof RepairException refusal) {
      return new JobError(
          requireNonNull(refusal.getMessage()), "", operatorName, "", false, refusal.getRepairId());
    }
    // A function can wrap the failure of a later operator.
    boolean failedInMerge =
        Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_DEPTH)
            .anyMatch(MergeException.class::isInstance);
    String prefix = failedInMerge ? describeUnknownRecord(inputPosition) : "";
    Throwable shown = cause instanceof MergeException ? requireNonNull(cause.getCause()) : cause;
    var stackTrace = new StringWriter();
    shown.printStackTrace(new PrintWriter(stackTrace));
    return new JobError(
        prefix + shown,
        prefix + stackTrace,
        operatorName,
        failedInMerge ? "" : inputPosition,
        true);
  }

  private static String describeUnknownRecord(String inputPosition) {
    return "the record that causes the failure is unknown, since the merge function failed on two accumulators of one key. Correct the job with an update%s: "
        .formatted(
            inputPosition.isEmpty()
                ? ""
                : ". That key is also the key of the record at %s, which may be valid"
                    .formatted(inputPosition));
  }
}
