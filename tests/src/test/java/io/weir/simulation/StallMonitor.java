package io.weir.simulation;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import java.util.concurrent.CompletableFuture;

/** Requires that a running job publishes output, or that its leader names a cause. */
final class StallMonitor {
  private static final int MAX_SAMPLE_COUNT = 30;

  private final EventQueue queue;
  private final SimulatedCluster cluster;
  private int stepCount;
  private int unexplainedSampleCount;

  StallMonitor(EventQueue queue, SimulatedCluster cluster) {
    this.queue = queue;
    this.cluster = cluster;
  }

  /** Takes a sample each second. */
  void startSampling() {
    var _ =
        cluster.callLeader(
            leader -> {
              checkView(leader.getJob("job"));
              return CompletableFuture.completedFuture(true);
            });
    queue.scheduleAfterMillis(1000, this::startSampling);
  }

  private void checkView(JobView view) {
    int previousCount = stepCount;
    stepCount = cluster.job.countProgressSteps();
    boolean explained =
        stepCount != previousCount
            || view.stallCause() != null
            || view.record().state() != RegionRecord.State.RUNNING;
    unexplainedSampleCount = explained ? 0 : unexplainedSampleCount + 1;
    if (unexplainedSampleCount > MAX_SAMPLE_COUNT) {
      queue.reportViolation(
          "the job publishes nothing, and has no stall cause: " + cluster.describeProgress());
    }
  }
}
