package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Spreads one task's speculative firing of a window over its lead, in rounds that each read an
 * equal share of the keys. The rounds of an operator's tasks differ in their offset and length,
 * since all tasks at once would take the cores from the sources and from other regions. See
 * journal/speculative-firing.md.
 *
 * @param remainingMillis the distance from the watermark to the window's end at {@code startNanos}
 */
public record SpeculationRule(long startNanos, long remainingMillis, int taskIndex) {
  /** The rest of the lead is a reserve for a slow task, and for a watermark that arrived late. */
  private static final double MAX_PACED_SHARE = 0.7;

  /** A task packs the output of a segment at its end, so the tasks must not end together. */
  private static final double MIN_PACED_SHARE = 0.5;

  private static final int ROUND_COUNT = 16;

  /** Its multiples are evenly spread modulo 1, also for the task indexes of one machine. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Returns the time from which the keys after the first {@code keyShare} of all may be read. */
  public long computeResumeNanos(double keyShare) {
    double phase = taskIndex * GOLDEN_RATIO % 1;
    double pacedShare = MIN_PACED_SHARE + phase * (MAX_PACED_SHARE - MIN_PACED_SHARE);
    int round = Math.min((int) (keyShare * ROUND_COUNT), ROUND_COUNT - 1);
    double leadShare = pacedShare * (round + phase) / ROUND_COUNT;
    return startNanos + (long) (leadShare * TimeUnit.MILLISECONDS.toNanos(remainingMillis));
  }
}
