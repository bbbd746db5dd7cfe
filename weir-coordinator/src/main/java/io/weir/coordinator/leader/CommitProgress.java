package io.weir.coordinator.leader;

/**
 * When a job has committed, as one leader has seen it. Times are those of {@link
 * WorkerTable#getMillis}.
 */
final class CommitProgress {
  private long lastCommitMillis;

  /** The time of the attempt's first commit, or of this leader's adoption of the job. */
  private long firstCommitMillis;

  private int lostStartCount;

  CommitProgress(long nowMillis) {
    lastCommitMillis = nowMillis;
    firstCommitMillis = nowMillis;
  }

  /** Keeps the age of the first commit at 0 until the log has a commit of the current attempt. */
  void observeAttempt(boolean attemptCommitted, long nowMillis) {
    if (!attemptCommitted) {
      firstCommitMillis = nowMillis;
    }
  }

  void recordCommit(long nowMillis) {
    lastCommitMillis = nowMillis;
    lostStartCount = 0;
  }

  /** A job with nothing to commit counts as having committed now. */
  void recordUpToDate(long nowMillis) {
    lastCommitMillis = nowMillis;
  }

  void recordWorkerLoss(boolean attemptCommitted) {
    lostStartCount += attemptCommitted ? 0 : 1;
  }

  long getLastCommitAgeMillis(long nowMillis) {
    return nowMillis - lastCommitMillis;
  }

  long getFirstCommitAgeMillis(long nowMillis) {
    return nowMillis - firstCommitMillis;
  }

  /** Returns the number of consecutive attempts that lost a worker before their first commit. */
  int getLostStartCount() {
    return lostStartCount;
  }
}
