package io.weir.runtime.operator.source;

import java.util.concurrent.TimeUnit;

/**
 * The largest recent advance of a log time between two snapshots. The checkpoint interval can fall
 * to a small fraction for a moment, so the latest advance does not predict the next one.
 */
final class PeakProgress {
  /** Exceeds the time in which the interval of a backlog returns to its maximum. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long peakMillis;
  private long peakNanos;

  /** Returns the peak, which does not fall if the task has {@code paused} in this interval. */
  long recordProgress(long progressMillis, boolean paused, long nowNanos) {
    if (progressMillis >= peakMillis || (!paused && nowNanos - peakNanos >= RETENTION_NANOS)) {
      peakMillis = Math.max(0, progressMillis);
      peakNanos = nowNanos;
    }
    return peakMillis;
  }
}
