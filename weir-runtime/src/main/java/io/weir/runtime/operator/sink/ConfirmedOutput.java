package io.weir.runtime.operator.sink;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.SavepointMarkers;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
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

  /** Returns true if the job that has written the attempt's base had the marker {@code name}. */
  static boolean hasBaseMarker(OperatorContext context, String name) throws IOException {
    Deployment deployment = context.deployment();
    return deployment.startsFromSavepoint()
        ? SavepointMarkers.readFrom(
                context.storage().getObjectStore(), deployment.job().getSubmissionId())
            .markerNames()
            .contains(name)
        : context.storage().hasMarker(name);
  }

  private static boolean hasMarker(
      OperatorContext context, Deployment.Base base, ShardState restored) throws IOException {
    String jobId = context.deployment().job().getSubmissionId();
    long checkpointId = base.checkpointId();
    long lastSequence = restored.getLastSequence();
    if (base.savepoint()) {
      return base.origin() != null
          && hasBaseMarker(
              context,
              getMarkerName(context, base.origin().getJobId(), checkpointId, lastSequence));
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
