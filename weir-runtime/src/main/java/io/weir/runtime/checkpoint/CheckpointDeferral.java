package io.weir.runtime.checkpoint;

import java.util.concurrent.TimeUnit;

/**
 * Defers the next checkpoint while it would publish nothing recent: in an idle job, and in one that
 * replays old input. The requests of tasks end a deferral. See journal/efficiency.md.
 */
final class CheckpointDeferral {
  private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Allows for the heartbeats and the versions of a join, whose sources catch up first. */
  private static final double MIN_REPLAYED_FRACTION = 0.99;

  private Activity activity = Activity.NONE;
  private long idleNanos;
  private boolean requested;
  private int caughtUpCount;

  /** Forgets the requests, which the starting checkpoint serves. */
  void recordStart() {
    requested = false;
    caughtUpCount = 0;
  }

  /** Takes a request that follows the latest checkpoint, which need not be durable yet. */
  void recordRequest(TreeMessage.Request request) {
    if (request.caughtUp()) {
      caughtUpCount++;
    } else {
      requested = true;
    }
  }

  void recordDurable(Activity latest) {
    activity = latest;
    idleNanos = latest.idle() ? Math.clamp(2 * idleNanos, MIN_IDLE_NANOS, MAX_IDLE_NANOS) : 0;
  }

  /** Returns the least time between the starts of the durable checkpoint and the next. */
  long getIntervalNanos() {
    if (requested) {
      return 0;
    }
    boolean replaying =
        caughtUpCount < activity.replayingTaskCount()
            && activity.replayedRecordCount() > MIN_REPLAYED_FRACTION * activity.recordCount();
    return replaying ? CheckpointPacing.MAX_BACKLOG_INTERVAL_NANOS : idleNanos;
  }
}
