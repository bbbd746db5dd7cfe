package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Spreads the speculative firing of a window over its lead. All tasks at full speed would take the
 * cores from other regions. See journal/speculative-firing.md.
 *
 * @param remainingMillis the distance from the watermark to the window's end at {@code startNanos}
 */
public record SpeculationRule(long startNanos, long remainingMillis) {
  /** The rest of the lead is a reserve for a slow task, and for a watermark that advances early. */
  private static final double PACED_SHARE = 0.7;

  /** Returns the time from which the keys after the first {@code keyShare} of all may be read. */
  public long computeResumeNanos(double keyShare) {
    return startNanos
        + (long) (PACED_SHARE * keyShare * TimeUnit.MILLISECONDS.toNanos(remainingMillis));
  }
}
