package io.weir.runtime.pacing;

import io.weir.protocol.job.JobPlan;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the time between the starts of two checkpoints: the minimum if a task has requested the
 * second, and otherwise up to 30 s. The minimum rises when output cannot be recent anyway, when
 * markers would leave no CPU time for records, or when many regions share the leader's commits.
 */
public final class IntervalRule {
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Limits an interval relative to the attempt's age, so that short attempts also advance. */
  private static final int MAX_INTERVAL_PER_AGE = 4;

  /** Keeps commits less than 1 s apart behind a slow task. */
  private static final long MAX_BACKLOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** A longer backlog needs no request: checkpoints align its sources, and detect its end. */
  private static final long LONG_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@link RequestRule} lets a rollback repeat as much work. See journal/partition-runs.md. */
  private static final long MAX_REPLAY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The least number of checkpoints in a backlog of recent records. */
  private static final int CHECKPOINTS_PER_BACKLOG = 4;

  private static final long OUTAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OUTAGE_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_ALIGNMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long LONG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** What a channel adds to a checkpoint when hundreds of workers share a few cores. */
  private static final long MAX_NANOS_PER_CHANNEL = TimeUnit.MICROSECONDS.toNanos(10);

  /** Limits the configured interval while tasks pause for memory, which takes three snapshots. */
  private static final long PAUSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final long configuredNanos;

  /** Limits {@code markerNanos}, since snapshots also take long for other reasons. */
  private final long maxMarkerNanos;

  /** The smoothed time in which a checkpoint's markers pass through the graph. */
  private long markerNanos;

  private long minIntervalNanos;

  /** The interval without a request. */
  private long maxIntervalNanos = MAX_INTERVAL_NANOS;

  private boolean longBacklog;
  private SourceLoad lastLoad = SourceLoad.NONE;
  private int caughtUpTaskCount;
  private long attemptAgeNanos;
  private long limitMillis;
  private boolean lacksMemory;

  /** The attempt's age at the latest checkpoint before which a task paused for memory, or -1. */
  private long pauseAgeNanos = -1;

  public IntervalRule(JobPlan plan) {
    configuredNanos = TimeUnit.MILLISECONDS.toNanos(plan.checkpointIntervalMillis());
    maxMarkerNanos = Math.min(MAX_MARKER_NANOS, plan.countChannels() * MAX_NANOS_PER_CHANNEL);
    markerNanos = maxMarkerNanos;
    minIntervalNanos = configuredNanos;
  }

  /**
   * Takes the measurements of a durable checkpoint.
   *
   * @param intervalNanos from the previous checkpoint's start to this one's
   * @param snapshotNanos from its start to its last snapshot
   * @param uncommittedNanos the age of the oldest unanswered proposal
   */
  public void recordCheckpoint(
      Workload workload, long intervalNanos, long snapshotNanos, long uncommittedNanos) {
    SourceLoad load = workload.sources();
    attemptAgeNanos += intervalNanos;
    // After a long interval, the snapshots mostly encode large deltas.
    long limitNanos = intervalNanos > LONG_INTERVAL_NANOS ? markerNanos : maxMarkerNanos;
    markerNanos += (Math.min(limitNanos, snapshotNanos) - markerNanos) / 4;
    // Sources without a lag may have been idle for most of a long interval.
    long backlogNanos =
        load.estimateBacklogNanos(lastLoad.lag() > 0 ? intervalNanos : minIntervalNanos);
    lastLoad = load;
    lacksMemory = workload.lacksMemory();
    long backlogIntervalNanos =
        load.isReplay()
            ? backlogNanos
            : Math.min(backlogNanos / CHECKPOINTS_PER_BACKLOG, 2 * minIntervalNanos);
    if (load.live()) {
      // The output of a live partition is recent, whatever the backlog of the others.
      backlogIntervalNanos = 0;
    }
    // Only snapshots free state memory, so a longer interval would stop the records of such a task.
    minIntervalNanos =
        Math.max(
            getLiveIntervalNanos(),
            uncommittedNanos > OUTAGE_THRESHOLD_NANOS && !workload.lacksMemory()
                ? OUTAGE_INTERVAL_NANOS
                : Math.min(backlogIntervalNanos, MAX_BACKLOG_INTERVAL_NANOS));
    pauseAgeNanos = workload.pausedForMemory() ? attemptAgeNanos : pauseAgeNanos;
    // A task that has just freed its memory would fill it early in a long interval, and pause
    // again.
    if (pauseAgeNanos >= 0 && attemptAgeNanos - pauseAgeNanos < minIntervalNanos) {
      minIntervalNanos =
          Math.max(Math.min(configuredNanos, PAUSE_INTERVAL_NANOS), markerNanos * 3 / 2);
    }
    // Until a task requests a checkpoint, the changes of a key in a long replay share one write.
    boolean longReplay = load.isReplay() && minIntervalNanos >= MAX_BACKLOG_INTERVAL_NANOS;
    maxIntervalNanos =
        longReplay ? Math.min(backlogNanos, MAX_REPLAY_INTERVAL_NANOS) : MAX_INTERVAL_NANOS;
    longBacklog = !longReplay && (load.isReplay() || backlogNanos > LONG_BACKLOG_NANOS);
  }

  /** Takes the leader's lower limit, which applies from the next durable checkpoint on. */
  public void setLimitMillis(long millis) {
    limitMillis = millis;
  }

  public long getLimitMillis() {
    return limitMillis;
  }

  public void recordStart() {
    caughtUpTaskCount = 0;
  }

  /**
   * Counts a task whose replay has ended since the latest checkpoint, which need not be durable.
   */
  public void recordCaughtUpTask() {
    caughtUpTaskCount++;
  }

  /** Returns true if the next checkpoint needs no request. */
  public boolean hasLongBacklog() {
    return longBacklog;
  }

  public long getMaxIntervalNanos() {
    return Math.max(
        minIntervalNanos, Math.min(maxIntervalNanos, MAX_INTERVAL_PER_AGE * attemptAgeNanos));
  }

  public long getMinIntervalNanos() {
    return lastLoad.isReplay() && caughtUpTaskCount >= lastLoad.replayingTaskCount()
        ? getLiveIntervalNanos()
        : minIntervalNanos;
  }

  public long getAlignmentNanos() {
    return Math.max(Math.max(MIN_ALIGNMENT_NANOS, markerNanos), minIntervalNanos / 4);
  }

  private long getLiveIntervalNanos() {
    long limitNanos = lacksMemory ? 0 : TimeUnit.MILLISECONDS.toNanos(limitMillis);
    return Math.max(Math.max(configuredNanos, limitNanos), markerNanos * 3 / 2);
  }
}
