package io.weir.coordinator.region;

import io.weir.api.io.Backoff;

/** Computes the delay between a region's failure and its next attempt. */
final class RestartBackoff {
  private static final Backoff JOB_BACKOFF = new Backoff(500, 30_000);
  private static final Backoff CLUSTER_BACKOFF = new Backoff(500, 4000);

  /** Leaves room for further faults during a recovery. */
  private static final int IMMEDIATE_RESTART_COUNT = 4;

  private int jobFailureCount;
  private int failureCountSinceCheckpoint;
  private long lastDurationMillis;

  /**
   * Records a failure. A fault of the cluster is delayed only if several attempts in a row have
   * reached no checkpoint.
   *
   * @param checkpointed true if the failed attempt proposed a checkpoint
   */
  long computeDelayMillis(boolean causedByJob, long attemptDurationMillis, boolean checkpointed) {
    jobFailureCount = attemptDurationMillis > JOB_BACKOFF.maxMillis() ? 0 : jobFailureCount;
    failureCountSinceCheckpoint = checkpointed ? 0 : failureCountSinceCheckpoint + 1;
    if (causedByJob) {
      lastDurationMillis = attemptDurationMillis;
      return JOB_BACKOFF.computeDelayMillis(jobFailureCount++);
    }
    return failureCountSinceCheckpoint < IMMEDIATE_RESTART_COUNT
        ? 0
        : CLUSTER_BACKOFF.computeDelayMillis(failureCountSinceCheckpoint - IMMEDIATE_RESTART_COUNT);
  }

  /**
   * Returns true if the region keeps failing, and this attempt has not yet run twice as long as the
   * last.
   */
  boolean expectsFailure(long attemptDurationMillis) {
    return jobFailureCount > 1 && attemptDurationMillis < 2 * lastDurationMillis;
  }
}
