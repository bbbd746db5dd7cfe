package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.JobError;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.operator.OperatorException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** Describes exceptions in full. {@code SecretMask.maskError} shortens them for the coordinator. */
public final class Failures {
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
    var stackTrace = new StringWriter();
    cause.printStackTrace(new PrintWriter(stackTrace));
    return new JobError(cause.toString(), stackTrace.toString(), operatorName, inputPosition, true);
  }
}
