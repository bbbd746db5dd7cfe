package io.weir.protocol.concurrent;

import java.util.concurrent.TimeUnit;

/**
 * A node's clock and threads. Protocol classes use no others, so that they also run in simulation.
 */
public interface Scheduler {
  /** The time after which an action counts as blocked, and no longer delays the others. */
  long OVERRUN_NANOS = TimeUnit.MILLISECONDS.toNanos(Long.getLong("weir.overrun-ms", 20));

  /** Returns monotonic time in nanoseconds. */
  long getNanoTime();

  long getEpochMillis();

  /** Runs a short action on an event-loop thread. Actions may run concurrently and in any order. */
  void executeAction(Runnable action);

  /**
   * Like {@link #executeAction}, as the last step of an action that has more work. If no other
   * action waits, it runs on the same thread, whose processor has its data in cache.
   */
  default void continueAction(Runnable action) {
    executeAction(action);
  }

  /**
   * Runs an action that performs blocking I/O or long computation. It must not wait for another
   * action.
   */
  void executeBlocking(Runnable action);

  /** Runs a short, non-blocking action after {@code delayNanos}. */
  void scheduleAction(long delayNanos, Runnable action);

  /**
   * Returns a scheduler with the same clock, whose actions do not queue behind those of this one.
   */
  default Scheduler getPriorityScheduler() {
    return this;
  }

  /** Returns the process's times, with the event-loop threads of both schedulers. */
  default CpuTimes getCpuTimes() {
    return new CpuTimes(getNanoTime(), 0, 0, 0);
  }
}
