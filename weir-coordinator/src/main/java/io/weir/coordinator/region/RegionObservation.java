package io.weir.coordinator.region;

import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A region outside a transition, or at the start of one.
 *
 * @param checkpoint the last committed one, or null
 * @param error why the attempt has failed, or null
 * @param blocked true if the failure of another region keeps this one from committing
 * @param started true if all workers report the attempt as running
 * @param hasWorkers true if some worker can take tasks
 */
record RegionObservation(
    RegionRecord record,
    Deployment.@Nullable Base checkpoint,
    @Nullable JobError error,
    boolean blocked,
    boolean started,
    boolean hasWorkers,
    TaskReports reports) {
  boolean isStopped() {
    return record.state() == RegionRecord.State.STOPPED;
  }

  /** Returns true if {@code CrashPolicy} forbids running the job's code. */
  boolean isStoppedAfterCrashes() {
    return new RegionHistory(record, null, 0, 0).findStopError() != null;
  }

  /** Returns true if no further checkpoint can be expected. */
  boolean isStoppedOrFailing() {
    return isStopped() || blocked || (error != null && error.causedByJob());
  }

  /** Returns true if the attempt only had to publish the output of its base, and has done so. */
  boolean hasPublishedBase() {
    return record.deployment().mode().isPublishing() && started;
  }

  /** Returns true if the job's error may lie in a task that a publishing attempt does not run. */
  boolean hasFailedProcessing() {
    return record.deployment().mode() == Deployment.Mode.PROCESS
        && error != null
        && error.causedByJob();
  }

  String describePublicationFailure() {
    if (isStopped() && hasWorkers) {
      return "job resume publishes it";
    }
    if (error != null) {
      return error.message();
    }
    return Objects.requireNonNullElse(
        reports.findPublicationStall(),
        hasWorkers ? "its sinks did not finish in time" : "no worker is available");
  }
}
