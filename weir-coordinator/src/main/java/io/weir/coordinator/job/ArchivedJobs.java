package io.weir.coordinator.job;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.JobArchive;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the jobs that the {@link JobArchiver} has removed. Each gets a supervisor for one request,
 * which answers as before the removal. Results complete in the mailbox.
 */
public final class ArchivedJobs {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final Supplier<JobSupervisor> jobFactory;

  /** The regions of {@link #handleStatus} that are being read, or that the archive lacks. */
  private final Set<String> ignoredRegionIds = new HashSet<>();

  public ArchivedJobs(LeadershipPeriod period, JobStore store, Supplier<JobSupervisor> jobFactory) {
    this.period = period;
    this.store = store;
    this.jobFactory = jobFactory;
  }

  /** The result is the job with this id, or else the latest one with this name. */
  public CompletableFuture<JobSupervisor> findJob(String nameOrId) {
    return loadJob(() -> store.getArchive().findJob(nameOrId))
        .thenApply(
            job -> job.orElseThrow(() -> new RefusalException("there is no job " + nameOrId)));
  }

  public CompletableFuture<Optional<JobSupervisor>> readJob(String jobId) {
    return loadJob(() -> store.getArchive().readJob(jobId));
  }

  /** Continues {@link JobTable#checkName} for the archived jobs. */
  public CompletableFuture<?> checkName(String name) {
    return !JobArchive.isJobId(name)
        ? CompletableFuture.completedFuture(null)
        : readJob(name)
            .thenAccept(
                job -> {
                  if (job.isPresent()) {
                    throw JobTable.createIdRefusal(name);
                  }
                });
  }

  /** Stops a worker that has missed the end of its job, and deletes what it has written since. */
  public void handleStatus(NodeAddress sender, ControlMessage.AttemptStatus status) {
    String regionId = status.jobId();
    if (!ignoredRegionIds.add(regionId)) {
      return;
    }
    var _ =
        readJob(JobTable.parseJobId(regionId))
            .whenCompleteAsync(
                (job, failure) -> {
                  if (failure != null) {
                    ignoredRegionIds.remove(regionId);
                  } else if (job.isPresent()
                      && job.get().findRegion(regionId) instanceof RegionSupervisor region) {
                    ignoredRegionIds.remove(regionId);
                    region.handleStatus(sender, status);
                    job.get().scheduleDeletion(region.getRecord());
                  }
                },
                period);
  }

  private static long getLastCheckpointId(RegionRecord ended) {
    return ended.deployment().base() instanceof Deployment.Base base ? base.checkpointId() : 0;
  }

  private CompletableFuture<Optional<JobSupervisor>> loadJob(
      LeadershipPeriod.BlockingCall<List<RegionRecord>> read) {
    return period
        .callStore(read)
        .thenApplyAsync(
            records -> {
              JobSupervisor job = jobFactory.get();
              records.forEach(record -> job.createRegion(record, getLastCheckpointId(record)));
              return records.isEmpty() ? Optional.empty() : Optional.of(job);
            },
            period);
  }
}
