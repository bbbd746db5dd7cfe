package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * What source tasks have read between two snapshots.
 *
 * @param lag unread offsets at the second snapshot
 * @param replayedOffsetCount the part of {@code offsetCount} from backlogs that are over a minute
 *     old
 * @param live true if a partition that waits for no other delivers recent records without a backlog
 */
public record SourceLoad(
    long offsetCount, long lag, long replayedOffsetCount, int replayingTaskCount, boolean live) {
  /** The identity of {@link #mergeWith}. */
  public static final SourceLoad NONE = new SourceLoad(0, 0, 0, 0, false);

  /** The longest interval of a backlog adds about 1% to the delay of records this old. */
  private static final long MIN_REPLAY_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Allows for the heartbeats and the versions of a join, whose sources catch up first. */
  private static final double MIN_REPLAYED_FRACTION = 0.99;

  public static SourceLoad describeTask(
      long offsetCount, long lag, long logTime, long liveLogTime, long epochMillis) {
    boolean replaying = lag > 0 && logTime < epochMillis - MIN_REPLAY_AGE_MILLIS;
    return new SourceLoad(
        offsetCount,
        lag,
        replaying ? offsetCount : 0,
        replaying ? 1 : 0,
        liveLogTime >= epochMillis - MIN_REPLAY_AGE_MILLIS);
  }

  public SourceLoad mergeWith(SourceLoad other) {
    return new SourceLoad(
        offsetCount + other.offsetCount,
        lag + other.lag,
        replayedOffsetCount + other.replayedOffsetCount,
        replayingTaskCount + other.replayingTaskCount,
        live || other.live);
  }

  /** Returns the time that {@code lag} takes at the rate of {@code offsetCount} per interval. */
  long estimateBacklogNanos(long intervalNanos) {
    return (long) ((double) lag / Math.max(1, offsetCount) * intervalNanos);
  }

  boolean isReplay() {
    return replayedOffsetCount > MIN_REPLAYED_FRACTION * offsetCount;
  }
}
