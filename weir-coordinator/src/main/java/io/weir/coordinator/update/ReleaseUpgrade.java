package io.weir.coordinator.update;

import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.job.CutPolicy;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.job.RecordFactory;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the jobs that an earlier release has planned, once in each leadership period.
 *
 * <p>The sources of a job that this release refuses read nothing, whatever the leader does. This
 * class only stops such a job, which empties its channels for the update that corrects it. It also
 * updates a job of format version 1 whose sink needs all records in its first shard. See
 * journal/release-upgrade.md.
 */
public final class ReleaseUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseUpgrade.class);
  private static final long RETRY_INTERVAL_MILLIS = 30_000;
  private static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(null);

  /** The progress of one job. Each future completes normally, in the mailbox. */
  private static final class Progress {
    CompletableFuture<?> step = COMPLETED;
    long retryMillis;
    boolean graphChecked;
    boolean routingChecked;
  }

  private final WorkerTable workers;
  private final UpdateFactory updates;
  private final JobPlanning planning;
  private final Map<JobSupervisor, Progress> progressByJob = new HashMap<>();

  public ReleaseUpgrade(WorkerTable workers, UpdateFactory updates, JobPlanning planning) {
    this.workers = workers;
    this.updates = updates;
    this.planning = planning;
  }

  /** Starts the next step, unless one is in progress. */
  public void advanceJob(JobSupervisor job) {
    RegionRecord record = job.getMainRegion().getRecord();
    JobPlan plan = record.deployment().plan();
    if (!record.isActive() || (plan.isDescribed() && !plan.isOfEarlierRelease())) {
      progressByJob.remove(job);
      return;
    }
    Progress progress = progressByJob.computeIfAbsent(job, _ -> new Progress());
    if (!progress.step.isDone()
        || workers.getMillis() < progress.retryMillis
        || job.hasRequest()
        || job.getMainRegion().isBeingUpdated()) {
      return;
    }
    if (plan.isOfEarlierRelease() && !progress.graphChecked) {
      // The code of a job that has kept ending workers must not run.
      if (!workers.listAvailableAddresses().isEmpty()
          && job.getMainRegion().readHistory().findStopError() == null) {
        trackStep(job, progress, checkGraph(job, progress));
      }
    } else if (record.getTargetState() != RegionRecord.State.RUNNING) {
      return;
    } else if (job.findRefusal() != null) {
      if (job.listRegions().stream()
          .allMatch(region -> region.hasProposed() || region.isStoppedOrFailing())) {
        trackStep(job, progress, job.requestHalt(new HaltRequest.Stop(), CutPolicy.UNUSED));
      }
    } else if (!plan.isDescribed()
        && !progress.routingChecked
        && workers
            .listAvailableAddresses()
            .containsAll(record.deployment().placement().workers())) {
      // A user's update need not wait for this step, which it makes obsolete.
      progress.routingChecked = true;
      upgradeRouting(job, progress);
    }
  }

  /**
   * Returns what an update to {@code spec} must wait for. The result fails if the update only
   * resumes a refused job, which then runs until it has emptied its channels and published.
   */
  public CompletableFuture<?> prepareUpdate(JobSupervisor job, JobSpec spec) {
    advanceJob(job);
    Progress progress = progressByJob.get(job);
    return (progress == null ? COMPLETED : progress.step)
        .thenCompose(
            _ -> {
              String refusal = job.findRefusal();
              if (refusal == null
                  || !spec.computeCodeDigest().equals(job.getSpec().computeCodeDigest())) {
                return CompletableFuture.completedFuture(null);
              }
              return (needsDrain(job) ? resumeUnplanned(job) : COMPLETED)
                  .thenCompose(_ -> CompletableFuture.failedFuture(new RefusalException(refusal)));
            });
  }

  private CompletableFuture<?> checkGraph(JobSupervisor job, Progress progress) {
    return planning
        .findRefusal(job.getMainRegion().getRecord().deployment())
        .thenAccept(
            cause -> {
              progress.graphChecked = true;
              if (!cause.isEmpty()) {
                LOGGER.error("job={} is refused by this release: {}", job.getName(), cause);
                job.setRefusal(
                    "this release refuses the job's code, so the job keeps its state and reads no input: %s. Then run `weir job update %s --jar JAR`"
                        .formatted(cause, job.getName()));
              }
            });
  }

  private static boolean needsDrain(JobSupervisor job) {
    return job.getMainRegion().getRecord().state() == RegionRecord.State.STOPPED
        && job.listRegions().stream()
            .map(region -> region.readHistory().findLastCheckpoint())
            .anyMatch(base -> base != null && (base.unaligned() || base.unpublished()));
  }

  private static CompletableFuture<?> resumeUnplanned(JobSupervisor job) {
    return job.requestHalt(
        job.listRegions(),
        region ->
            new HaltRequest.Update(RegionChange.keepDeployment(region.getRecord().deployment())),
        CutPolicy.UNUSED,
        RecordFactory.UNCHANGED_REGIONS);
  }

  /** Format version 1 lacks the routing to the first shard, which needs empty channels. */
  private void upgradeRouting(JobSupervisor job, Progress progress) {
    Deployment deployment = job.getMainRegion().getRecord().deployment();
    var _ =
        planning
            .planJob(deployment.job(), deployment.plan())
            .thenCompose(
                planned ->
                    usesFirstShard(planned)
                        ? updates
                            .createUpdate(job, planning.resolveParallelism(job.getSpec()), null)
                            .updateRunningJob()
                            .thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false))
            .whenComplete(
                (updated, failure) -> {
                  if (failure != null) {
                    logFailure(job, failure);
                  }
                  // The update of a failing job keeps the routing and the format.
                  if (failure != null || updated) {
                    progress.routingChecked = false;
                    deferRetry(progress);
                  }
                });
  }

  private void trackStep(JobSupervisor job, Progress progress, CompletableFuture<?> step) {
    progress.step =
        step.exceptionally(
            failure -> {
              logFailure(job, failure);
              deferRetry(progress);
              return null;
            });
  }

  private void deferRetry(Progress progress) {
    progress.retryMillis = workers.getMillis() + RETRY_INTERVAL_MILLIS;
  }

  private static void logFailure(JobSupervisor job, Throwable failure) {
    LOGGER.warn("the upgrade of job={} is retried: {}", job.getName(), failure.getMessage());
  }

  private static boolean usesFirstShard(PlannedJob planned) {
    return planned.plan().edges().stream()
        .anyMatch(edge -> edge.routing() == JobPlan.Routing.FIRST_SHARD);
  }
}
