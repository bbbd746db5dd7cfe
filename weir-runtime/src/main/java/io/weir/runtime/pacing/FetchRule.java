package io.weir.runtime.pacing;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Chooses the time between the fetches of a source without a backlog. */
public final class FetchRule {
  /** Output waits for a commit, so further fetches between two would barely reduce its delay. */
  private static final int FETCHES_PER_INTERVAL = 3;

  private static final long MAX_DIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
  private static final long MIN_WINDOWED_MILLIS = 20;
  private static final long MAX_WINDOWED_MILLIS = 100;

  private FetchRule() {}

  /** Returns the interval of a source with an edge that {@link EdgeDemand#needsMarker}. */
  public static Duration computeDirectInterval(long minIntervalNanos) {
    return Duration.ofNanos(Math.min(MAX_DIRECT_NANOS, minIntervalNanos / FETCHES_PER_INTERVAL));
  }

  /**
   * Returns the interval of a source that feeds only aligned windows, whose output waits only for
   * the fetch that closes one. The task's time trails the log, so it takes half of the distance.
   */
  public static Duration computeWindowedInterval(long millisUntilClose) {
    return Duration.ofMillis(
        Math.clamp(millisUntilClose / 2, MIN_WINDOWED_MILLIS, MAX_WINDOWED_MILLIS));
  }
}
