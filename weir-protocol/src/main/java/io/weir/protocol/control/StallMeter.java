package io.weir.protocol.control;

import io.weir.protocol.concurrent.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Measures how much this process is kept from running, by the lateness of a timer. Busy event loops
 * do not delay that timer. The score rises only while the process runs less than a third of the
 * time, and a single pause of any length stays below {@link #STARVED_SCORE}. Thread-safe.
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

  private int score;

  /** The largest rise of the score since it was 0. */
  private long maxIncrement;

  private boolean continuous;

  public StallMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public synchronized int getScore() {
    return score;
  }

  /** Returns the score without its longest pause, so that a single pause of any length gives 0. */
  public synchronized int getRepeatedScore() {
    return (int) Math.max(0, score - maxIncrement);
  }

  /** While {@code continuous} is true, the first stall is measured whole and without delay. */
  public synchronized void setContinuous(boolean continuous) {
    this.continuous = continuous;
  }

  public void scheduleSample() {
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(selectPeriodMillis());
    long dueNanos = scheduler.getNanoTime() + periodNanos;
    scheduler.scheduleAction(
        periodNanos,
        () -> {
          recordLateness(TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - dueNanos));
          scheduleSample();
        });
  }

  private synchronized int selectPeriodMillis() {
    return score == 0 && !continuous ? IDLE_PERIOD_MILLIS : ACTIVE_PERIOD_MILLIS;
  }

  private synchronized void recordLateness(long latenessMillis) {
    long increment = Math.min(latenessMillis - TOLERATED_LATENESS_MILLIS, MAX_SCORE_PER_PAUSE);
    score = Math.clamp(score + increment, 0, MAX_SCORE);
    maxIncrement = score == 0 ? 0 : Math.max(maxIncrement, increment);
  }
}
