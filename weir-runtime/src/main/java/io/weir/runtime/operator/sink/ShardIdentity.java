package io.weir.runtime.operator.sink;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.OperatorContext;

/** One shard of a sink in one attempt, and the messages that name the commands for it. */
record ShardIdentity(
    String jobName, long jobSequence, int attempt, String sinkId, int index, Phase phase) {
  /** The point in the job's life at which the shard reads its progress. */
  enum Phase {
    /** The job does not exist yet, so it takes no repair. */
    SUBMISSION,
    EXECUTION,
    /** The attempt only publishes the output of a stopped job. */
    CANCELLATION
  }

  static ShardIdentity of(OperatorContext context) {
    boolean stopped = context.deployment().mode() == Deployment.Mode.PUBLISH_STOPPED;
    return of(context, stopped ? Phase.CANCELLATION : Phase.EXECUTION);
  }

  static ShardIdentity of(OperatorContext context, Phase phase) {
    JobSpec job = context.deployment().job();
    return new ShardIdentity(
        job.name(),
        job.sequence(),
        context.deployment().attempt(),
        context.vertex().id(),
        context.getTaskIndex(),
        phase);
  }

  String formatCommand(Repair.Action action) {
    return action.formatCommand(jobName, sinkId);
  }

  String formatResetCommand() {
    return phase == Phase.SUBMISSION
        ? "weir job submit --reset-sink " + sinkId
        : formatCommand(Repair.Action.RESET_SINK);
  }

  String formatResetMessage(String cause) {
    return "%s: %s. To continue although output may repeat or be missing, run `%s`"
        .formatted(this, cause, formatResetCommand());
  }

  String formatTakeOverMessage(String cause) {
    return "%s: %s. To displace that job and continue exactly, run `%s`"
        .formatted(this, cause, formatCommand(Repair.Action.TAKE_OVER_SINK));
  }

  @Override
  public String toString() {
    return "sink=" + sinkId + " shard=" + index;
  }
}
