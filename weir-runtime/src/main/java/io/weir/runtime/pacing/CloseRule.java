package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Makes the close of aligned windows one checkpoint. One is in flight at a time, so no routine
 * checkpoint starts that would still run at the close. The checkpoint that the first result
 * requests then waits for the other results, for as long as a further checkpoint would take. See
 * journal/close-checkpoint.md.
 */
public final class CloseRule {
  /** Bounds both waits after a checkpoint that an outage has delayed, or with a long interval. */
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * No routine checkpoint starts within this many durations before or after the due time of a
   * close. One that ends late delays the close by all of that, and an earlier one only adds to its
   * deltas.
   */
  private static final double DURATIONS_PER_MARGIN = 1.5;

  /** Exceeds every checkpoint interval, and prevents an overflow. */
  private static final long MAX_REMAINING_MILLIS = TimeUnit.DAYS.toMillis(365);

  /**
   * The smoothed time from the start of a checkpoint that waits for no close until it is durable.
   */
  private long durationNanos;

  /** When the next close is due, if log time advances with the clock. */
  private long closeNanos;

  /** False while waiting would delay other output, a backlog or the release of memory. */
  private boolean enabled;

  /**
   * Takes the measurements of a checkpoint that has started at {@code startNanos}, and is durable.
   *
   * @param awaitedClose true if it has waited for results, so that its duration is an upper bound
   */
  public void recordCheckpoint(
      Workload workload, boolean hasBacklog, boolean awaitedClose, long startNanos, long nowNanos) {
    long sampleNanos =
        Math.min(nowNanos - startNanos, awaitedClose ? durationNanos : MAX_DURATION_NANOS);
    durationNanos += (sampleNanos - durationNanos) / 2;
    closeNanos =
        startNanos
            + TimeUnit.MILLISECONDS.toNanos(
                Math.min(MAX_REMAINING_MILLIS, workload.nextClose().remainingMillis()));
    enabled =
        !hasBacklog
            && !workload.sources().isReplay()
            && !workload.sentDirectOutput()
            && !workload.lacksMemory();
  }

  /** Returns the start of a routine checkpoint that is due at {@code dueNanos}. */
  public long computeRoutineStartNanos(long dueNanos, long minIntervalNanos) {
    long marginNanos =
        Math.max(
            (long) (DURATIONS_PER_MARGIN * durationNanos),
            Math.min(minIntervalNanos, MAX_DURATION_NANOS));
    return enabled && Math.abs(closeNanos - dueNanos) < marginNanos
        ? closeNanos + marginNanos
        : dueNanos;
  }

  /** Returns true if the tasks should delay their snapshots for the results of a close. */
  public boolean isEnabled() {
    return enabled;
  }

  /** Returns what that adds to their alignment time. */
  public long getFiringTimeoutNanos() {
    return durationNanos;
  }
}
