package io.weir.coordinator.update;

import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SecretMask;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rescales the jobs with {@link RuntimeParameters#AUTO_PARALLELISM} to the threads of the available
 * workers, once that count has settled. See journal/kubernetes.md.
 */
public final class ParallelismPolicy {
  /** Lets the workers of one scaling step start, so that one rescale uses them all. */
  private static final long INCREASE_DELAY_MILLIS = 30_000;

  /** Surplus tasks cost little, and a lost worker is often replaced. */
  private static final long DECREASE_DELAY_MILLIS = 300_000;

  private static final long RETRY_DELAY_MILLIS = 300_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(ParallelismPolicy.class);

  /** The state of one job. {@code update} completes normally, in the mailbox. */
  private static final class Progress {
    int threadCount;
    long unchangedSinceMillis;
    long retryMillis = Long.MIN_VALUE;
    CompletableFuture<?> update = CompletableFuture.completedFuture(null);
  }

  private final WorkerTable workers;
  private final UpdateFactory updates;
  private final JobPlanning planning;
  private final Map<JobSupervisor, Progress> progressByJob = new HashMap<>();

  public ParallelismPolicy(WorkerTable workers, UpdateFactory updates, JobPlanning planning) {
    this.workers = workers;
    this.updates = updates;
    this.planning = planning;
  }

  /** Call it at each reconciliation. */
  public void reconcileJobs(Collection<JobSupervisor> jobs) {
    List<JobSupervisor> selected =
        jobs.stream()
            .filter(
                job ->
                    job.getMainRegion().getRecord().getTargetState() == RegionRecord.State.RUNNING
                        && RuntimeParameters.readAutoParallelism(job.getSpec().parameters()))
            .toList();
    progressByJob.keySet().retainAll(selected);
    selected.forEach(
        job -> advanceJob(job, progressByJob.computeIfAbsent(job, _ -> new Progress())));
  }

  private void advanceJob(JobSupervisor job, Progress progress) {
    long nowMillis = workers.getMillis();
    int threadCount = planning.resolveParallelism(job.getSpec().withParallelism(0)).parallelism();
    if (threadCount != progress.threadCount) {
      progress.threadCount = threadCount;
      progress.unchangedSinceMillis = nowMillis;
    }
    int parallelism = job.getSpec().parallelism();
    long delayMillis = threadCount > parallelism ? INCREASE_DELAY_MILLIS : DECREASE_DELAY_MILLIS;
    if (threadCount != 0
        && threadCount != parallelism
        && nowMillis - progress.unchangedSinceMillis >= delayMillis
        && (threadCount < parallelism || areWorkersTrusted())
        && nowMillis >= progress.retryMillis
        && progress.update.isDone()
        && acceptsUpdate(job)) {
      rescaleJob(job, progress);
    }
  }

  /** A worker must stay longer after each return, so the parallelism stops following it. */
  private boolean areWorkersTrusted() {
    return workers.listTrusted(INCREASE_DELAY_MILLIS).size() == workers.listAvailable().size();
  }

  /** A user's request comes first, and a stalled job reaches no checkpoint with empty channels. */
  private static boolean acceptsUpdate(JobSupervisor job) {
    if (job.hasRequest() || job.getMainRegion().isBeingUpdated()) {
      return false;
    }
    JobView view = job.createView();
    return view.running() && view.stallCause() == null;
  }

  private void rescaleJob(JobSupervisor job, Progress progress) {
    JobSpec spec = job.getSpec();
    LOGGER.info(
        "job={} follows the workers from parallelism={} to threadCount={}",
        spec.name(),
        spec.parallelism(),
        progress.threadCount);
    JobSpec target =
        spec.withParallelism(progress.threadCount)
            .withParameters(RuntimeParameters.selectPersistent(spec.parameters()));
    progress.update =
        updates
            .createUpdate(job, target, null)
            .updateRunningJob()
            .handle(
                (_, failure) -> {
                  if (failure != null) {
                    LOGGER.warn(
                        "job={} keeps parallelism={} for now: {}",
                        spec.name(),
                        spec.parallelism(),
                        new SecretMask(spec.parameters())
                            .maskText(String.valueOf(failure.getMessage())));
                    progress.retryMillis = workers.getMillis() + RETRY_DELAY_MILLIS;
                  }
                  return true;
                });
  }
}
