package io.weir.runtime.operator.sink;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import java.io.IOException;

/**
 * One shard's confirmation of a checkpoint after which the job halts. The coordinator records a
 * confirmation only if all shards of the region have one. Blocking.
 */
final class ConfirmedOutput {
  private ConfirmedOutput() {}

  static void recordConfirmation(OperatorContext context, long checkpointId, long lastSequence)
      throws IOException {
    String jobId = context.deployment().job().getSubmissionId();
    context.storage().putMarker(getMarkerName(context, jobId, checkpointId, lastSequence));
  }

  /**
   * Returns the last chunk of {@code restored} if all its chunks are confirmed, and otherwise 0.
   */
  static long readConfirmedSequence(OperatorContext context, ShardState restored)
      throws IOException {
    Deployment.Base base = context.deployment().base();
    boolean confirmed =
        base != null
            && (base.unpublished()
                ? !restored.packs().isEmpty() && hasMarker(context, base, restored)
                : !base.savepoint());
    return confirmed ? restored.getLastSequence() : 0;
  }

  private static boolean hasMarker(
      OperatorContext context, Deployment.Base base, ShardState restored) throws IOException {
    String jobId = context.deployment().job().getSubmissionId();
    long checkpointId = base.checkpointId();
    long lastSequence = restored.getLastSequence();
    if (base.savepoint()) {
      if (base.origin() == null) {
        return false;
      }
      // Only an attempt that publishes as the savepoint's job keeps that job's numbering.
      if (context.deployment().findWriterOrigin() == null) {
        Predecessor origin = restored.ownership().predecessors().getLast();
        lastSequence += origin.sequenceOffset();
      }
      String markerName =
          getMarkerName(context, base.origin().getJobId(), checkpointId, lastSequence);
      return context.storage().readLimitRemovals(jobId).markerNames().contains(markerName);
    }
    // The first recovery from a crash needs no listing, since no attempt has halted at its base.
    boolean mayHaveHalted =
        !base.unaligned()
            || context.deployment().attempt() > CheckpointIds.getAttempt(checkpointId) + 1;
    return mayHaveHalted
        && context.storage().hasMarker(getMarkerName(context, jobId, checkpointId, lastSequence));
  }

  private static String getMarkerName(
      OperatorContext context, String jobId, long checkpointId, long lastSequence) {
    return StoreLayout.getConfirmationObject(
        jobId, context.vertex().id(), context.getTaskIndex(), checkpointId, lastSequence);
  }
}
