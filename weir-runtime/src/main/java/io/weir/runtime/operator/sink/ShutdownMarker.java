package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Records that an attempt's shard has ended at its worker's shutdown, after the destination had
 * confirmed every publication that it started. Blocking.
 */
record ShutdownMarker(OperatorContext context) {
  void writeMarker() throws IOException {
    Deployment deployment = context.deployment();
    context
        .storage()
        .putMarker(getMarkerName(deployment.job().getSubmissionId(), deployment.attempt()));
  }

  /** Returns true if {@code progress} is from such an attempt of this job. */
  boolean coversProgress(SinkProgress progress) {
    JobSpec job = context.deployment().job();
    try {
      return progress.jobSequence() == job.sequence()
          && context.storage().hasMarker(getMarkerName(job.getSubmissionId(), progress.attempt()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private String getMarkerName(String jobId, int attempt) {
    return StoreLayout.getShutdownObject(
        jobId, context.vertex().id(), context.getTaskIndex(), attempt);
  }
}
