package io.weir.runtime.checkpoint;

import io.weir.protocol.job.JobPlan;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the time between checkpoints. Frequent ones buy freshness, so they slow down when output
 * cannot be fresh anyway, or when their markers would leave no CPU time for records.
 */
final class CheckpointPacing {
  /** Keeps commits less than 1 s apart behind a slow task. */
  static final long MAX_BACKLOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long MAX_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long OUTAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OUTAGE_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_ALIGNMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The interval is at most this fraction of the time that the sources need for their backlog. */
  private static final double BACKLOG_FRACTION = 0.25;

  /** What a channel adds to a checkpoint when hundreds of workers share a few cores. */
  private static final long MAX_NANOS_PER_CHANNEL = TimeUnit.MICROSECONDS.toNanos(10);

  private final long baseNanos;

  /** Limits {@code markerNanos}, since snapshots also take long for other reasons. */
  private final long maxMarkerNanos;

  /** The smoothed time in which a checkpoint's markers pass through the graph. */
  private long markerNanos;

  private long intervalNanos;

  CheckpointPacing(JobPlan plan) {
    baseNanos = TimeUnit.MILLISECONDS.toNanos(plan.checkpointIntervalMillis());
    maxMarkerNanos = Math.min(MAX_MARKER_NANOS, plan.countChannels() * MAX_NANOS_PER_CHANNEL);
    markerNanos = maxMarkerNanos;
    intervalNanos = baseNanos;
  }

  /**
   * Returns the next interval. {@code uncommittedNanos} is the age of the oldest unanswered
   * proposal.
   */
  long updateInterval(CheckpointSummary summary, long uncommittedNanos) {
    markerNanos += (Math.min(maxMarkerNanos, summary.snapshotNanos()) - markerNanos) / 4;
    double backlogNanos =
        (double) summary.activity().sourceLag()
            / Math.max(1, summary.activity().recordCount())
            * intervalNanos;
    long targetNanos =
        Math.min(
            (long) (backlogNanos * BACKLOG_FRACTION),
            Math.min(MAX_BACKLOG_INTERVAL_NANOS, intervalNanos * 2));
    intervalNanos =
        Math.max(
            Math.max(baseNanos, markerNanos * 3 / 2),
            uncommittedNanos > OUTAGE_THRESHOLD_NANOS ? OUTAGE_INTERVAL_NANOS : targetNanos);
    return intervalNanos;
  }

  long getAlignmentNanos() {
    return Math.max(Math.max(MIN_ALIGNMENT_NANOS, markerNanos), intervalNanos / 4);
  }
}
