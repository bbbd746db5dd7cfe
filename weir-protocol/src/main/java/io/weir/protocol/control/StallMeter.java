package io.weir.protocol.control;

import io.weir.protocol.concurrent.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures how much this process is kept from running, by the lateness of a timer. Busy event loops
 * do not delay that timer. The score rises only while the process runs less than a third of the
 * time, and a single pause of any length stays below {@link #STARVED_SCORE}.
 */
public final class StallMeter {
  /** The score from which a process counts as starved. */
  public static final int STARVED_SCORE = 700;

  private static final int MAX_SCORE_PER_PAUSE = 500;
  private static final int MAX_SCORE = 1000;

  /** Not a multiple of the usual periods of CPU quotas, so that the samples meet every phase. */
  private static final int IDLE_PERIOD_MILLIS = 230;

  private static final int ACTIVE_PERIOD_MILLIS = 10;
  private static final int TOLERATED_LATENESS_MILLIS = 2 * ACTIVE_PERIOD_MILLIS;

  private final Scheduler scheduler;
  private final AtomicInteger score = new AtomicInteger();

  public StallMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public int getScore() {
    return score.get();
  }

  public void scheduleSample() {
    long periodNanos =
        TimeUnit.MILLISECONDS.toNanos(getScore() == 0 ? IDLE_PERIOD_MILLIS : ACTIVE_PERIOD_MILLIS);
    long dueNanos = scheduler.getNanoTime() + periodNanos;
    scheduler.scheduleAction(
        periodNanos,
        () -> {
          long latenessMillis = TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - dueNanos);
          score.set(
              Math.clamp(
                  getScore()
                      + Math.min(latenessMillis - TOLERATED_LATENESS_MILLIS, MAX_SCORE_PER_PAUSE),
                  0,
                  MAX_SCORE));
          scheduleSample();
        });
  }
}
