package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates a running job of format version 1 if a sink needs all records in its first shard. That
 * format lacks this routing, which can change only with empty channels.
 */
final class RoutingUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoutingUpgrade.class);
  private static final long RETRY_INTERVAL_MILLIS = 30_000;

  private final LeaderContext context;
  private final JobPlanning planning;
  private final Map<String, Long> nextCheckMillisByJobId = new HashMap<>();

  RoutingUpgrade(LeaderContext context, JobPlanning planning) {
    this.context = context;
    this.planning = planning;
  }

  void checkJob(RegionGroup job) {
    JobRecord record = job.getMainRegion().getRecord();
    if (record.deployment().plan().isDescribed()
        || record.state() != JobRecord.State.RUNNING
        || getEpochMillis() < nextCheckMillisByJobId.getOrDefault(record.getJobId(), 0L)
        || !context.listAvailableWorkers().containsAll(record.deployment().placement().workers())) {
      return;
    }
    nextCheckMillisByJobId.put(record.getJobId(), Long.MAX_VALUE);
    JobSpec spec = record.deployment().job();
    var _ =
        planning
            .planJob(spec, record.deployment().plan())
            .thenCompose(
                planned ->
                    usesFirstShard(planned)
                        ? new JobUpdate(
                                context, planning, job, planning.resolveParallelism(job.getSpec()))
                            .updateRunningJob()
                            .thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false))
            .whenComplete(
                (updated, failure) -> {
                  if (failure != null) {
                    LOGGER.warn(
                        "cannot check the sink routing of job={}; `job update` also does: {}",
                        spec.name(),
                        failure.getMessage());
                  }
                  // The update of a failing job keeps the routing and the format.
                  if (failure != null || updated) {
                    nextCheckMillisByJobId.put(
                        record.getJobId(), getEpochMillis() + RETRY_INTERVAL_MILLIS);
                  }
                });
  }

  private static boolean usesFirstShard(PlannedJob planned) {
    return planned.plan().edges().stream()
        .anyMatch(edge -> edge.routing() == JobPlan.Routing.FIRST_SHARD);
  }

  private long getEpochMillis() {
    return context.services.scheduler().getEpochMillis();
  }
}
