package io.weir.runtime.pacing;

import io.weir.runtime.record.Times;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lets a source task that feeds only aligned windows leave its input in the log during a close,
 * since no output needs that input before the next close. It defers only while every thread has
 * windows to fire, so it costs no throughput. See journal/close-cost.md.
 */
public final class ReadDeferral {
  private static final long MAX_DEFERRAL_MILLIS = 2000;

  /** Leaves the rest of the shortest period for catching up. */
  private static final int PERIODS_PER_DEFERRAL = 4;

  private final EdgeDemand demand;
  private final FiringTasks firingTasks;
  private final long maxDeferralNanos;
  private long nextCloseTime = Times.UNKNOWN;
  private long endNanos;

  /**
   * Takes the demands of the task's outgoing edges. {@code wakeUp} is called when a thread becomes
   * free.
   */
  public ReadDeferral(
      List<EdgeDemand> demands, FiringTasks firingTasks, Runnable wakeUp, long nowNanos) {
    this.demand = EdgeDemand.mergeDemands(demands);
    this.firingTasks = firingTasks;
    long periodMillis =
        demand.closeSchedules().stream()
            .mapToLong(EdgeDemand.CloseSchedule::periodMillis)
            .min()
            .orElse(0);
    maxDeferralNanos =
        demand.needsMarker()
            ? 0
            : TimeUnit.MILLISECONDS.toNanos(
                Math.min(MAX_DEFERRAL_MILLIS, periodMillis / PERIODS_PER_DEFERRAL));
    endNanos = nowNanos;
    if (maxDeferralNanos > 0) {
      firingTasks.addListener(wakeUp);
    }
  }

  /** Takes the task's output time. */
  public void recordTime(long time, long nowNanos) {
    if (time >= nextCloseTime && time != Times.UNKNOWN && time != Times.END) {
      // The first time can be one that has closed a window just before a rollback.
      endNanos = nowNanos + maxDeferralNanos;
      nextCloseTime = demand.findCloseAfter(time);
    }
  }

  /** Returns the longest time for which the task defers its input from now on, or 0. */
  public long getRemainingNanos(long nowNanos) {
    return endNanos - nowNanos > 0 && firingTasks.occupyAllThreads() ? endNanos - nowNanos : 0;
  }
}
