package io.weir.coordinator.leader;

/** Computes the delay between a job's failure and its next attempt. */
final class RestartBackoff {
  private static final long MIN_DELAY_MILLIS = 500;
  private static final long MAX_JOB_DELAY_MILLIS = 30_000;
  private static final long MAX_CLUSTER_DELAY_MILLIS = 4000;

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
    jobFailureCount = attemptDurationMillis > MAX_JOB_DELAY_MILLIS ? 0 : jobFailureCount;
    failureCountSinceCheckpoint = checkpointed ? 0 : failureCountSinceCheckpoint + 1;
    if (causedByJob) {
      lastDurationMillis = attemptDurationMillis;
      return doubleDelay(jobFailureCount++, MAX_JOB_DELAY_MILLIS);
    }
    return failureCountSinceCheckpoint < IMMEDIATE_RESTART_COUNT
        ? 0
        : doubleDelay(
            failureCountSinceCheckpoint - IMMEDIATE_RESTART_COUNT, MAX_CLUSTER_DELAY_MILLIS);
  }

  /**
   * Returns true if the job keeps failing, and this attempt has not yet run twice as long as the
   * last.
   */
  boolean expectsFailure(long attemptDurationMillis) {
    return jobFailureCount > 1 && attemptDurationMillis < 2 * lastDurationMillis;
  }

  private static long doubleDelay(int doublingCount, long maxMillis) {
    return Math.min(maxMillis, MIN_DELAY_MILLIS << Math.min(doublingCount, 10));
  }
}
