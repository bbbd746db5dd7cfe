package io.weir.protocol.job;

/**
 * Why an attempt failed.
 *
 * @param operator the operator's name, or empty
 * @param inputPosition the source, partition and offset of the record in process, or empty
 * @param causedByJob true for an exception in the job or its connectors, which delays the restart
 * @param refusedRepairId that of the {@link Repair} that a task has refused, or 0
 */
public record JobError(
    String message,
    String stackTrace,
    String operator,
    String inputPosition,
    boolean causedByJob,
    int refusedRepairId) {
  public JobError(
      String message,
      String stackTrace,
      String operator,
      String inputPosition,
      boolean causedByJob) {
    this(message, stackTrace, operator, inputPosition, causedByJob, 0);
  }
}
