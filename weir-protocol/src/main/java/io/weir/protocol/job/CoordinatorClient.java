package io.weir.protocol.job;

/**
 * The coordinator as a worker's runtime sees it. Thread-safe and non-blocking; retries across
 * leader changes.
 */
public interface CoordinatorClient {
  /**
   * Proposes a checkpoint that is durable on all workers. Supersedes the job's earlier proposals.
   */
  void proposeCommit(CommitProposal proposal);

  /** Reports that the attempt's tasks on this worker have restored their state and run. */
  void reportRunning(String jobId, int attempt);

  /** Reports that the attempt cannot continue on this worker. */
  void reportFailure(String jobId, int attempt, JobError error);

  /**
   * Returns a time that the leader's wall clock has reached: {@code Long.MIN_VALUE} before its
   * first report, and {@code Long.MAX_VALUE} if the coordinator has no clock.
   */
  default long getLeaderEpochMillis() {
    return Long.MAX_VALUE;
  }
}
