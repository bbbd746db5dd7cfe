package io.weir.runtime.pacing;

import io.weir.runtime.record.Times;

/**
 * The next close that the tasks before aligned windows approach.
 *
 * @param closeTime its log time
 * @param remainingMillis the distance of the slowest task from {@code closeTime}
 */
public record NextClose(long closeTime, long remainingMillis) {
  /** The identity of {@link #mergeWith}. */
  public static final NextClose NONE = new NextClose(Times.END, Long.MAX_VALUE);

  public NextClose mergeWith(NextClose other) {
    if (closeTime == other.closeTime) {
      return remainingMillis > other.remainingMillis ? this : other;
    }
    return closeTime < other.closeTime ? this : other;
  }
}
