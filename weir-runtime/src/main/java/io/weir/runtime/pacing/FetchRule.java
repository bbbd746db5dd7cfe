package io.weir.runtime.pacing;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Chooses the time between the fetches of a source without a backlog. */
public final class FetchRule {
  /** Output waits for a commit, so further fetches between two would barely reduce its delay. */
  private static final int FETCHES_PER_INTERVAL = 3;

  private static final long MAX_DIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
  private static final Duration WINDOWED_INTERVAL = Duration.ofMillis(50);

  private FetchRule() {}

  /** {@code needsMarker} is that of any {@link EdgeDemand} of the source's task. */
  public static Duration computeFetchInterval(boolean needsMarker, long minIntervalNanos) {
    return needsMarker
        ? Duration.ofNanos(Math.min(MAX_DIRECT_NANOS, minIntervalNanos / FETCHES_PER_INTERVAL))
        : WINDOWED_INTERVAL;
  }
}
