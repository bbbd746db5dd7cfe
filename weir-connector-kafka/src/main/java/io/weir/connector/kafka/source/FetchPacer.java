package io.weir.connector.kafka.source;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;

/**
 * Decides when the next fetch from a {@link FetchTarget} is due, from the fetch interval and from
 * the partitions whose records the task defers.
 */
final class FetchPacer {
  /**
   * The least time between the starts of two fetches from a broker without a backlog. It adds up to
   * this to the delay, and saves the engine and the broker most requests.
   */
  private static final long MIN_PACING_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("weir.fetch-interval-ms", 4));

  /** The same time while the task could only defer the result, since it holds earlier records. */
  private static final long DEFERRED_PACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A silent broker or a partition without a leader delays only the snapshots of this period. */
  private static final long MAX_AWAITED_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * Fetches that last this many intervals are not postponed for deferred records. That would save
   * few of them, and each snapshot would wait for their round trip. See journal/alert-path.md.
   */
  private static final int SLOW_FETCH_INTERVAL_COUNT = 2;

  /** The weight of the newest fetch in {@link #meanDurationNanos} is the inverse of this. */
  private static final int SMOOTHING_FETCH_COUNT = 16;

  private final List<PartitionCursor> cursors;

  /** True if the thread's wait may be for {@link #DEFERRED_PACING_NANOS}. */
  private final AtomicBoolean awaitsRelease = new AtomicBoolean();

  /** Used only by the fetching thread. */
  private final Map<FetchTarget, Long> lastFetchNanos = new HashMap<>();

  private volatile long pacingNanos = MIN_PACING_NANOS;

  /** The time from a fetch's start to its response. Used only by the fetching thread. */
  private long meanDurationNanos;

  /** Creates a pacer that sees later additions to {@code cursors}. */
  FetchPacer(List<PartitionCursor> cursors) {
    this.cursors = cursors;
  }

  /** Returns true if the fetching thread must end its wait. */
  boolean setFetchInterval(Duration interval) {
    long previousNanos = pacingNanos;
    pacingNanos = Math.max(MIN_PACING_NANOS, interval.toNanos());
    return pacingNanos < previousNanos;
  }

  /**
   * Implements {@link TopicFetcher#updateDeferrals}. Returns true if the fetching thread must end
   * its wait.
   */
  boolean updateDeferrals(IntPredicate isDeferred, boolean suspends) {
    boolean released = false;
    boolean resumed = false;
    for (PartitionCursor cursor : cursors) {
      boolean deferred = isDeferred.test(cursor.partition);
      if (cursor.suspended != (deferred && suspends)) {
        cursor.suspended = deferred && suspends;
        resumed |= !cursor.suspended;
      }
      if (deferred != cursor.deferred) {
        cursor.awaited =
            !deferred
                && !cursor.isFinished()
                && !cursor.fetching
                && System.nanoTime() - cursor.requestNanos >= pacingNanos;
        cursor.releaseNanos = System.nanoTime();
        cursor.deferred = deferred;
        released |= !deferred;
      }
    }
    return (released && awaitsRelease.getAndSet(false)) || resumed;
  }

  boolean isFetchingReleasedRecords() {
    for (PartitionCursor cursor : cursors) {
      if (cursor.awaited
          && !cursor.paused
          && !cursor.isInBacklog()
          && System.nanoTime() - cursor.releaseNanos < MAX_AWAITED_NANOS) {
        return true;
      }
    }
    return false;
  }

  /** Returns the time until the fetch of {@code due} may start, which is at most 0 if it may. */
  long computeRemainingNanos(FetchTarget target, List<PartitionCursor> due, long nowNanos) {
    Long lastNanos = lastFetchNanos.get(target);
    return lastNanos == null ? 0 : lastNanos + selectPacingNanos(due) - nowNanos;
  }

  void recordFetch(FetchTarget target, long nowNanos) {
    lastFetchNanos.put(target, nowNanos);
  }

  /** Limits the duration, so that a few stalled fetches change nothing. */
  void recordResponse(FetchTarget target, long nowNanos) {
    long durationNanos =
        Math.min(2 * getSlowFetchNanos(), nowNanos - lastFetchNanos.getOrDefault(target, nowNanos));
    meanDurationNanos += (durationNanos - meanDurationNanos) / SMOOTHING_FETCH_COUNT;
  }

  private long getSlowFetchNanos() {
    return SLOW_FETCH_INTERVAL_COUNT * pacingNanos;
  }

  private long selectPacingNanos(List<PartitionCursor> due) {
    if (meanDurationNanos < getSlowFetchNanos() && areAllDeferred(due)) {
      awaitsRelease.set(true);
      // A release between the first check and the flag ends no wait.
      if (areAllDeferred(due)) {
        return Math.max(pacingNanos, DEFERRED_PACING_NANOS);
      }
    }
    return pacingNanos;
  }

  private static boolean areAllDeferred(List<PartitionCursor> due) {
    for (PartitionCursor cursor : due) {
      if (!cursor.deferred) {
        return false;
      }
    }
    return true;
  }
}
