package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Spreads one task's speculative firing of a window over its lead, in rounds that each read an
 * equal share of the keys. The tasks of an operator start at different times, since all tasks at
 * once would take the cores from the sources and from other regions. See
 * journal/speculative-firing.md.
 *
 * @param remainingMillis the distance from the watermark to the window's end at {@code startNanos}
 */
public record SpeculationRule(long startNanos, long remainingMillis, int taskIndex) {
  /**
   * The tasks start within this share of the lead. A first step loads and interprets its code, and
   * a last one packs the output, so those must not coincide.
   */
  private static final double START_SHARE = 0.2;

  /**
   * From a task's first round to its last. The rest of the lead is a reserve for a slow task, and
   * for a watermark that arrived late.
   */
  private static final double PACED_SHARE = 0.5;

  private static final int ROUND_COUNT = 16;

  /** Its multiples are evenly spread modulo 1, also for the task indexes of one machine. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Returns the time from which the keys after the first {@code keyShare} of all may be read. */
  public long computeResumeNanos(double keyShare) {
    double phase = taskIndex * GOLDEN_RATIO % 1;
    int round = Math.min((int) (keyShare * ROUND_COUNT), ROUND_COUNT - 1);
    double leadShare = START_SHARE * phase + PACED_SHARE * round / (ROUND_COUNT - 1);
    return startNanos + (long) (leadShare * TimeUnit.MILLISECONDS.toNanos(remainingMillis));
  }
}
