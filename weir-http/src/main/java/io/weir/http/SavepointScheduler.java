package io.weir.http;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.savepoint.DependentSavepointException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the savepoints of each running job with a {@link SavepointSchedule}, while this replica
 * leads. A new leader continues from the times in the location. Thread-safe.
 */
final class SavepointScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SavepointScheduler.class);
  private static final long MAX_RETRY_MILLIS = 60_000;

  /** Each try of a job that reaches no self-contained checkpoint delays its output. */
  private static final long MAX_BACKLOG_RETRY_MILLIS = 600_000;

  /**
   * One job's schedule.
   *
   * @param location that of its newest complete savepoint, or null if none is known
   * @param epochMillis when that savepoint was started, or 0
   * @param error that of the last try, or null
   */
  record Status(
      String jobId,
      String jobName,
      @Nullable String location,
      long epochMillis,
      @Nullable String error) {
    Status withError(@Nullable String replacement) {
      return new Status(jobId, jobName, location, epochMillis, replacement);
    }
  }

  /** {@code dueMillis} is {@link Long#MAX_VALUE} during a try. */
  private record Progress(SavepointSchedule schedule, long dueMillis, Status status) {}

  private final ClusterControl control;
  private final LongSupplier epochMillisClock;
  private final Executor blockingExecutor;
  private final Map<String, Progress> progressByJobId = new ConcurrentHashMap<>();

  SavepointScheduler(
      ClusterControl control, LongSupplier epochMillisClock, Executor blockingExecutor) {
    this.control = control;
    this.epochMillisClock = epochMillisClock;
    this.blockingExecutor = blockingExecutor;
  }

  List<Status> listStatuses() {
    return progressByJobId.values().stream().map(Progress::status).toList();
  }

  /** Starts the tries that are due. Call it about once per second, from one thread at a time. */
  void advanceJobs() {
    List<JobSpec> jobs = listScheduledJobs();
    List<String> ids = jobs.stream().map(JobSpec::id).toList();
    progressByJobId
        .values()
        .removeIf(each -> each.dueMillis != Long.MAX_VALUE && !ids.contains(each.status.jobId));
    jobs.forEach(this::advanceJob);
  }

  private List<JobSpec> listScheduledJobs() {
    try {
      return control.listJobs().stream()
          .map(JobView::record)
          .filter(record -> record.getTargetState() == RegionRecord.State.RUNNING)
          .map(record -> record.deployment().job())
          .filter(job -> SavepointSchedule.readSchedule(job.parameters()).isPresent())
          .toList();
    } catch (HttpException _) {
      // This replica does not lead.
      return List.of();
    } catch (RuntimeException exception) {
      // The executor would not repeat a call that throws.
      LOGGER.warn("cannot list the jobs with scheduled savepoints", exception);
      return List.of();
    }
  }

  private void advanceJob(JobSpec job) {
    SavepointSchedule schedule = SavepointSchedule.readSchedule(job.parameters()).orElseThrow();
    Progress last =
        progressByJobId.getOrDefault(
            job.id(), new Progress(schedule, 0, new Status(job.id(), job.name(), null, 0, null)));
    if (last.dueMillis != Long.MAX_VALUE
        && (epochMillisClock.getAsLong() >= last.dueMillis || !last.schedule.equals(schedule))) {
      progressByJobId.put(job.id(), new Progress(schedule, Long.MAX_VALUE, last.status));
      boolean intervalElapsed = last.schedule.equals(schedule) && last.status.location != null;
      blockingExecutor.execute(
          () -> progressByJobId.put(job.id(), runTry(schedule, last.status, intervalElapsed)));
    }
  }

  /**
   * Unless {@code intervalElapsed}, the times in the location decide whether a savepoint is due.
   */
  private Progress runTry(SavepointSchedule schedule, Status previous, boolean intervalElapsed) {
    Status status = previous;
    try (ObjectStore store = SavepointLocations.openLocation(schedule.location(), false)) {
      ScheduleLocation.verifyLocation(store, List.of(status.jobId));
      long term = control.confirmTerm();
      var series = new SavepointSeries(store, status.jobId);
      NavigableMap<Long, Boolean> savepoints = series.listSavepoints();
      Optional<Long> newestMillis =
          savepoints.descendingKeySet().stream().filter(savepoints::get).findFirst();
      if (newestMillis.isPresent()) {
        status = describeSavepoint(status, schedule, series, newestMillis.get());
        progressByJobId.put(
            status.jobId, new Progress(schedule, Long.MAX_VALUE, status.withError(previous.error)));
      }
      long nowMillis = epochMillisClock.getAsLong();
      long ageMillis = nowMillis - newestMillis.orElse(0L);
      // A time in the future is that of a leader with a wrong clock, and must not delay this one.
      if (intervalElapsed || ageMillis < 0 || ageMillis >= schedule.intervalMillis()) {
        long startMillis =
            savepoints.isEmpty() ? nowMillis : Math.max(nowMillis, savepoints.lastKey() + 1);
        Status next = describeSavepoint(status, schedule, series, startMillis);
        writeSavepoint(series, next, schedule.retainedCount(), term);
        status = next;
      }
      return new Progress(
          schedule, Math.min(status.epochMillis, nowMillis) + schedule.intervalMillis(), status);
    } catch (IOException | RuntimeException exception) {
      String error = Objects.requireNonNullElseGet(exception.getMessage(), exception::toString);
      LOGGER.warn("the scheduled savepoint of job={} is retried: {}", status.jobName, error);
      long maxDelayMillis =
          exception instanceof DependentSavepointException
              ? MAX_BACKLOG_RETRY_MILLIS
              : MAX_RETRY_MILLIS;
      return new Progress(
          schedule,
          epochMillisClock.getAsLong() + Math.min(schedule.intervalMillis(), maxDelayMillis),
          status.withError(error));
    }
  }

  /** Only a success deletes complete savepoints. */
  private void writeSavepoint(SavepointSeries series, Status next, int retainedCount, long term)
      throws IOException {
    ScheduleLocation.startSavepoint(series, next.epochMillis);
    try {
      control.createScheduledSavepoint(next.jobId, Objects.requireNonNull(next.location));
    } catch (RuntimeException exception) {
      try {
        // Failed tries must not fill the location.
        deleteEarlier(series, listInTerm(series, term), next.epochMillis, Integer.MAX_VALUE);
      } catch (IOException | RuntimeException cleanupFailure) {
        exception.addSuppressed(cleanupFailure);
      }
      throw exception;
    }
    NavigableMap<Long, Boolean> savepoints = listInTerm(series, term);
    if (!savepoints.getOrDefault(next.epochMillis, false)) {
      throw new IOException(
          "the location lacks the savepoint that was written to " + next.location);
    }
    LOGGER.info("job={} has a scheduled savepoint at {}", next.jobName, next.location);
    deleteEarlier(series, savepoints, next.epochMillis, retainedCount - 1);
  }

  /**
   * Returns a listing that precedes those of all later leaders. So none of them takes one of its
   * complete savepoints for unfinished, and none of its unfinished ones is theirs.
   */
  private NavigableMap<Long, Boolean> listInTerm(SavepointSeries series, long term)
      throws IOException {
    NavigableMap<Long, Boolean> savepoints = series.listSavepoints();
    if (control.confirmTerm() != term) {
      throw new IOException("the leader has changed since term=" + term);
    }
    return savepoints;
  }

  /** A location that refuses deletions still gets its savepoints, at the usual interval. */
  private static void deleteEarlier(
      SavepointSeries series,
      NavigableMap<Long, Boolean> savepoints,
      long startMillis,
      int retainedCount) {
    try {
      series.deleteEarlier(savepoints, startMillis, retainedCount);
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot delete the old savepoints of job={}: {}", series.jobId(), exception.toString());
    }
  }

  private static Status describeSavepoint(
      Status job, SavepointSchedule schedule, SavepointSeries series, long epochMillis) {
    return new Status(
        job.jobId,
        job.jobName,
        SavepointLocations.appendPath(schedule.location(), series.formatPath(epochMillis)),
        epochMillis,
        null);
  }
}
