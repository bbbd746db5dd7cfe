package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Limits a task to a share of one thread's time, while its region yields to a declared one. A limit
 * that the leader does not repeat lapses. See journal/overload.md.
 */
public final class DutyCycle {
  private static final long LIMIT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** The task works and pauses in periods of about this length, which saves wake-ups. */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private double share = 1;
  private long expiryNanos;

  /** When the work so far would have ended at the limited speed. */
  private long creditNanos;

  private boolean paused;
  private long pauseEndNanos;

  public void setShare(double newShare, long nowNanos) {
    creditNanos = share == 1 ? nowNanos : creditNanos;
    share = newShare;
    expiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    paused &= newShare < 1;
  }

  public boolean isLimited(long nowNanos) {
    return share < 1 && nowNanos - expiryNanos < 0;
  }

  /** Takes a slice's work, and returns the length of the pause that it starts, or 0. */
  public long recordWork(long workNanos, long nowNanos) {
    if (!isLimited(nowNanos)) {
      share = 1;
      return 0;
    }
    long debtNanos =
        Math.max(-workNanos, creditNanos - nowNanos) + (long) ((double) workNanos / share);
    // The work that a pause does not stop, such as a keyed task's input, must not pile up a debt.
    debtNanos = Math.min(debtNanos, MAX_PAUSE_NANOS);
    creditNanos = nowNanos + debtNanos;
    if (continuePause(nowNanos) || debtNanos <= PERIOD_NANOS) {
      return 0;
    }
    paused = true;
    pauseEndNanos = creditNanos;
    return debtNanos;
  }

  /** Returns false if {@link #continuePause} would, without the need for a clock. */
  public boolean isPaused() {
    return paused;
  }

  /** Ends a pause that is over, and returns true if one continues. */
  public boolean continuePause(long nowNanos) {
    paused &= pauseEndNanos - nowNanos > 0;
    return paused;
  }
}
