package io.weir.runtime.operator.sink;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.OperatorContext;

/**
 * One shard of a sink in one attempt, and the errors that name the commands for it.
 *
 * @param stopped true if the attempt only publishes a stopped job's output for its cancellation
 */
record ShardIdentity(
    String jobName,
    long jobSequence,
    int attempt,
    String sinkId,
    int index,
    boolean keyed,
    boolean stopped) {
  static ShardIdentity of(OperatorContext context, boolean keyed) {
    JobSpec job = context.deployment().job();
    Deployment.Origin origin = context.deployment().findWriterOrigin();
    return new ShardIdentity(
        job.name(),
        origin == null ? job.sequence() : origin.jobSequence(),
        origin == null ? context.deployment().attempt() : origin.attempt(),
        context.vertex().id(),
        context.getTaskIndex(),
        keyed,
        context.deployment().mode() == Deployment.Mode.PUBLISH_STOPPED);
  }

  String formatCommand(Repair.Action action) {
    return action.formatCommand(jobName, sinkId);
  }

  IllegalStateException createResetError(String cause) {
    return new IllegalStateException(
        "%s: %s. To continue although output may be missing or repeated, run `%s`"
            .formatted(this, cause, formatCommand(Repair.Action.RESET_SINK)));
  }

  IllegalStateException createTakeOverError(String cause) {
    return new IllegalStateException(
        "%s: %s. To displace that job and continue exactly, run `%s`%s"
            .formatted(
                this,
                cause,
                formatCommand(Repair.Action.TAKE_OVER_SINK),
                stopped ? " and resume this job" : ""));
  }

  @Override
  public String toString() {
    return "sink=" + sinkId + " shard=" + index;
  }
}
