package io.weir.coordinator.leader;

import io.weir.coordinator.health.CrashHistory.Crash;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.job.JobTable;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.update.UpdateFactory;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a job that keeps ending workers. See journal/bugs/faulty-job-ends-all-workers.md. */
final class CrashPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashPolicy.class);

  private final WorkerTable workers;
  private final UpdateFactory updates;

  private final JobTable jobs;

  /** The jobs that were stopped after a crash that another job may have caused. */
  private final Map<JobSupervisor, Crash> uncertainStops = new HashMap<>();

  /** A job is resumed only once, since two jobs can both be faulty. */
  private final Set<JobSupervisor> resumedJobs = new HashSet<>();

  /** By job, the first attempt after its last stop. */
  private final Map<JobSupervisor, Integer> stopAttempts = new HashMap<>();

  CrashPolicy(WorkerTable workers, UpdateFactory updates, JobTable jobs) {
    this.workers = workers;
    this.updates = updates;

    this.jobs = jobs;
  }

  void handleCrash(Crash crash) {
    LOGGER.warn("{} in {}", crash.describeCrash(), crash.attempts());
    List<Crash> history = workers.getCrashes().listCrashes();
    JobSupervisor job = findSuspect(crash, history);
    if (job == null || !isRunning(job) || precedesStop(crash, job)) {
      return;
    }
    Crash earlier =
        history.reversed().stream()
            .filter(other -> isRepetition(other, crash, job))
            .findFirst()
            .orElse(null);
    if (earlier == null) {
      return;
    }
    String message =
        "the job is stopped with its state, since it keeps ending workers: %s, and %s. Correct it with job update, or continue with job resume"
            .formatted(earlier.describeCrash(), crash.describeCrash());
    LOGGER.error("job={}: {}", job.getName(), message);
    stopAttempts.put(job, job.getNextAttempt());
    job.stopAfterCrashes(
        new JobError(
            message, crash.describeCrash() + "\n" + crash.report().stackTrace(), "", "", true));
    uncertainStops.remove(job);
    if (isUncertain(crash)) {
      resumeFormerSuspects(job, crash, history);
      uncertainStops.put(job, crash);
    }
  }

  /**
   * Without a marked thread, it prefers a job that other crashes name, and then the newest. It
   * chooses among several only if something points to the job.
   */
  private @Nullable JobSupervisor findSuspect(Crash crash, List<Crash> history) {
    if (crash.report().threadAttempt() != null) {
      return findThreadJob(crash);
    }
    ToLongFunction<JobSupervisor> countNamings =
        job -> history.stream().filter(other -> job.equals(findThreadJob(other))).count();
    List<JobSupervisor> candidates =
        jobs.listJobs().stream().filter(job -> isCandidate(crash, job)).toList();
    return candidates.stream()
        .filter(CrashPolicy::isRunning)
        .filter(
            job ->
                candidates.size() == 1
                    || !listSuspectIds(crash).isEmpty()
                    || countNamings.applyAsLong(job) > 0)
        .max(
            Comparator.comparingLong(countNamings)
                .thenComparingLong(job -> job.getSpec().sequence()))
        .orElse(null);
  }

  /** A call of a stopped attempt can crash its worker after the job has been corrected. */
  private boolean precedesStop(Crash crash, JobSupervisor job) {
    return listAttempts(crash, job).getFirst().attempt() < stopAttempts.getOrDefault(job, 0);
  }

  /** A library's thread has no job's code, and counts for the running jobs that start threads. */
  private static List<String> listSuspectIds(Crash crash) {
    return crash.report().suspectJobIds().isEmpty()
        ? crash.attempts().stream()
            .map(AttemptId::jobId)
            .filter(crash.report().threadOwnerIds()::contains)
            .toList()
        : crash.report().suspectJobIds();
  }

  private static boolean isCandidate(Crash crash, JobSupervisor job) {
    List<String> suspectIds = listSuspectIds(crash);
    return !listAttempts(crash, job).isEmpty()
        && (suspectIds.isEmpty() || suspectIds.stream().anyMatch(id -> job.findRegion(id) != null));
  }

  /**
   * Crashes of one attempt show no repetition, and those of one worker may be its machine's fault.
   */
  private boolean isRepetition(Crash earlier, Crash crash, JobSupervisor job) {
    List<AttemptId> attempts = listAttempts(earlier, job);
    JobSupervisor named = findThreadJob(earlier);
    boolean implicated =
        (earlier.report().threadAttempt() == null && isCandidate(earlier, job))
            || job.equals(named)
            || (named != null && isUncertain(earlier) && !isRunning(named));
    return implicated
        && !attempts.isEmpty()
        && !attempts.containsAll(listAttempts(crash, job))
        && (!earlier.report().workerId().equals(crash.report().workerId())
            || workers.listAvailable().isEmpty());
  }

  /** Resumes the jobs that ran beside {@code job}, and whose stop has not ended the crashes. */
  private void resumeFormerSuspects(JobSupervisor job, Crash crash, List<Crash> history) {
    uncertainStops.forEach(
        (former, formerCrash) -> {
          if (history.contains(formerCrash)
              && !listAttempts(formerCrash, job).isEmpty()
              && listAttempts(crash, former).isEmpty()
              && former.getMainRegion().readHistory().findStopError() != null
              && resumedJobs.add(former)) {
            LOGGER.warn("job={} resumes, since workers have ended without it", former.getName());
            var _ =
                updates
                    .createUpdate(former, removeRepartitioning(former.getSpec()), null)
                    .runUpdate();
          }
        });
  }

  /** The last update's option does not cover the partitions that were added after that update. */
  private static JobSpec removeRepartitioning(JobSpec spec) {
    var parameters = new TreeMap<>(spec.parameters());
    parameters.remove(RuntimeParameters.REPARTITION_SINKS);
    return spec.withParameters(parameters);
  }

  /** The thread that finds the heap full need not be the one that has filled it. */
  private static boolean isUncertain(Crash crash) {
    return crash.report().threadAttempt() == null || crash.report().outOfMemory();
  }

  /** Returns null for a crash in planning, whose code may be that of a refused update. */
  private @Nullable JobSupervisor findThreadJob(Crash crash) {
    return jobs.listJobs().stream()
        .filter(job -> isAttemptOf(crash.report().threadAttempt(), job))
        .findFirst()
        .orElse(null);
  }

  private static List<AttemptId> listAttempts(Crash crash, JobSupervisor job) {
    return crash.attempts().stream().filter(attempt -> isAttemptOf(attempt, job)).toList();
  }

  private static boolean isAttemptOf(@Nullable AttemptId attempt, JobSupervisor job) {
    return attempt != null && attempt.attempt() > 0 && job.findRegion(attempt.jobId()) != null;
  }

  private static boolean isRunning(JobSupervisor job) {
    return job.getMainRegion().getRecord().state() == RegionRecord.State.RUNNING
        && job.findStopError() == null;
  }
}
