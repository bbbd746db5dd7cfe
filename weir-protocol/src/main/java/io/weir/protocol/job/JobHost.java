package io.weir.protocol.job;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The worker's runtime as its coordinator session sees it. Thread-safe, non-blocking and
 * idempotent.
 */
public interface JobHost {
  /** How long a worker keeps the state that {@link #warmUpJob} has loaded. */
  long WARM_UP_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * Builds the job's graph and plans it. Fails with a message for the user if the job is invalid,
   * or if it cannot restore state written under {@code previousPlan}.
   *
   * @param threadCount the total of all workers' event-loop threads
   */
  CompletableFuture<PlannedJob> planJob(
      JobSpec job, int threadCount, @Nullable JobPlan previousPlan);

  /**
   * Adds the operator descriptions of {@code job} to its stored {@code plan}, without contacting
   * its sources or sinks. Fails with a message for the user if {@code plan} has another graph.
   */
  CompletableFuture<JobPlan> describePlan(JobSpec job, JobPlan plan);

  /**
   * Returns why this release refuses the {@code job} for which an earlier one made {@code plan}, or
   * "". It contacts no source or sink. The sources of a refused job read nothing.
   */
  CompletableFuture<String> findRefusal(JobSpec job, JobPlan plan);

  /**
   * Returns why {@code job} must not continue the state of {@code previousJob}, whose key functions
   * give records of its sources other keys, or "".
   */
  CompletableFuture<String> compareKeys(
      JobSpec job, JobPlan plan, JobSpec previousJob, JobPlan previousPlan);

  /**
   * Fails with a message for the user if a sink of {@code deployment}, which starts from a
   * savepoint, does not match its destination's progress. Changes no progress. The result is the
   * plan, in which a sink that is reset in a new destination has the partition count of that.
   */
  CompletableFuture<JobPlan> checkRestore(Deployment deployment);

  /** Fails unless this worker can connect to the servers of the region {@code job}. */
  CompletableFuture<?> checkConnections(JobSpec job);

  /**
   * Loads the classes that the tasks of {@code deployment} need, without running any. If it has a
   * base, it also loads the keyed state of the tasks that this worker would get, so that an attempt
   * from a later base reads only the changes. Fails if that state cannot be read.
   */
  CompletableFuture<?> warmUpJob(Deployment deployment);

  /**
   * Replaces any earlier attempt of the job. A worker outside the placement only stops its tasks.
   */
  void deployAttempt(Deployment deployment);

  /**
   * Stops the job's tasks, unless they belong to an attempt after {@code attempt}, and frees its
   * local state.
   */
  void stopJob(String jobId, int attempt);

  /** Tells the root that a proposal has committed. */
  void notifyCommit(String jobId, long checkpointId);

  /** Has the root tell the workers which of their references the leader has verified. */
  void notifyVerification(String jobId, int attempt, List<String> objectNames);

  /** Sets a lower limit of the root's checkpoint interval, or none for 0. */
  void limitInterval(String jobId, int attempt, long minIntervalMillis);

  /** Has the root pass {@code directives} to the tasks of their sources. */
  void directSources(String jobId, int attempt, List<SourceDirective> directives);

  /**
   * Asks the root for a last checkpoint with empty channels. The root proposes it again as aligned
   * once it has committed, and once its output is published. Unless the call is repeated,
   * checkpoints resume after a few seconds.
   *
   * @param requestId increases with each request
   */
  void requestAlignedCheckpoint(String jobId, int attempt, long requestId);

  /** Resumes checkpoints after {@link #requestAlignedCheckpoint}. */
  void releaseAlignedCheckpoint(String jobId, int attempt, long requestId);

  /**
   * Has the root start no checkpoint for a second, so that the tasks can still roll back in place
   * to the next attempt's base.
   */
  void suspendCheckpoints(String jobId, int attempt);

  /**
   * Limits the reading of each source task, and the firing of each task's windows, to {@code
   * taskShare} of one thread's time. Unless the call is repeated, the limit lapses within 2 s.
   */
  void throttleTasks(String jobId, int attempt, double taskShare);

  /** Returns the limit of the heap that all tasks share. */
  default long getHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Returns the current state of each deployed attempt. */
  List<AttemptReport> getReports();
}
