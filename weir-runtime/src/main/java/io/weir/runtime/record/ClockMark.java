package io.weir.runtime.record;

/**
 * States that each record which the sources' logs held at {@code epochMillis} has a stamp before
 * {@code stamp}. It travels with the frontier, and no buffer delays it. See
 * journal/wall-clock-timers.md.
 *
 * @param epochMillis {@link Times#END} once the sources have finished
 */
public record ClockMark(long epochMillis, Stamp stamp) {
  /** Returns the mark that holds for the sources of both. */
  public ClockMark mergeWith(ClockMark other) {
    return new ClockMark(
        Math.min(epochMillis, other.epochMillis),
        stamp.isBefore(other.stamp) ? other.stamp : stamp);
  }
}
