package io.weir.runtime.task;

import io.weir.protocol.concurrent.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time of background work, such as a window's drain, between two snapshots. Without a
 * limit, a slow checkpoint lets more output accumulate, which makes the next one slower still.
 */
final class BackgroundPacing {
  /** Counts only the work itself, so the records that arrive meanwhile do not consume it. */
  private static final long BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(22);

  /** This long after a snapshot, the rest of the budget expires, to leave the cores to the next. */
  private static final long EXPIRY_NANOS = 3 * BUDGET_NANOS;

  /** A longer usual interval extends both limits. */
  private static final long SHORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private long usualIntervalNanos;
  private long snapshotNanos;
  private long nextYieldNanos;
  private long workNanos;
  private boolean worked;

  BackgroundPacing(long intervalNanos, long nowNanos) {
    usualIntervalNanos = intervalNanos;
    snapshotNanos = nowNanos;
    nextYieldNanos = nowNanos;
  }

  /**
   * An interval that background work may have lengthened counts less, and a deferred one not at
   * all.
   */
  void recordSnapshot(long nowNanos, boolean followsIdleInterval) {
    if (!followsIdleInterval) {
      usualIntervalNanos += (nowNanos - snapshotNanos - usualIntervalNanos) / (worked ? 128 : 4);
    }
    snapshotNanos = nowNanos;
    workNanos = 0;
    worked = false;
  }

  void recordWork(long nanos) {
    workNanos += nanos;
    worked = true;
  }

  boolean hasWorked() {
    return worked;
  }

  /**
   * Background work occupies every core, so it lets the threads that fetch, write and publish run
   * first. Yields take at most half of the time, so that other processes cannot starve the task.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  void yieldProcessor(Scheduler scheduler) {
    long startNanos = scheduler.getNanoTime();
    if (startNanos - nextYieldNanos >= 0) {
      Thread.yield();
      nextYieldNanos = startNanos + 2 * (scheduler.getNanoTime() - startNanos);
    }
  }

  boolean allowsWork(long nowNanos) {
    long extensionNanos = Math.max(0, usualIntervalNanos - SHORT_INTERVAL_NANOS) * 3 / 2;
    return workNanos < BUDGET_NANOS + extensionNanos
        && nowNanos - snapshotNanos < EXPIRY_NANOS + extensionNanos;
  }
}
