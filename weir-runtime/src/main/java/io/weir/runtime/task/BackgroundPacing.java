package io.weir.runtime.task;

import io.weir.protocol.concurrent.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Limits background work, such as a window's drain, to a time after each snapshot. Without a limit,
 * a slow checkpoint lets more output accumulate, which makes the next one slower still.
 */
final class BackgroundPacing {
  private static final long MIN_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private long usualIntervalNanos;
  private long snapshotNanos;
  private long nextYieldNanos;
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
    worked = false;
  }

  void recordWork() {
    worked = true;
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
    return nowNanos - snapshotNanos
        < MIN_BUDGET_NANOS + Math.max(0, usualIntervalNanos - MIN_BUDGET_NANOS) * 3 / 2;
  }
}
