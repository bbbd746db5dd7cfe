package io.weir.coordinator.leader;

import org.jspecify.annotations.Nullable;

/**
 * When a job has committed, as one leader has seen it. Times are those of {@link
 * WorkerTable#getMillis}.
 */
final class CommitProgress {
  private long lastCommitMillis;

  /** The time of the attempt's first commit, or of this leader's adoption of the job. */
  private long firstCommitMillis;

  private int lostStartCount;

  /** False while the last commit is older than this object by an unknown time. */
  private boolean ageKnown;

  CommitProgress(long nowMillis, boolean newJob) {
    ageKnown = newJob;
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
    recordUpToDate(nowMillis);
    lostStartCount = 0;
  }

  /** A job with nothing to commit counts as having committed now. */
  void recordUpToDate(long nowMillis) {
    ageKnown = true;
    lastCommitMillis = nowMillis;
  }

  void recordWorkerLoss(boolean attemptCommitted) {
    lostStartCount += attemptCommitted ? 0 : 1;
  }

  long getLastCommitAgeMillis(long nowMillis) {
    return nowMillis - lastCommitMillis;
  }

  /** Returns null if {@link #getLastCommitAgeMillis} is only a lower bound. */
  @Nullable Long findExactCommitAgeMillis(long nowMillis) {
    return ageKnown ? getLastCommitAgeMillis(nowMillis) : null;
  }

  long getFirstCommitAgeMillis(long nowMillis) {
    return nowMillis - firstCommitMillis;
  }

  /** Returns the number of consecutive attempts that lost a worker before their first commit. */
  int getLostStartCount() {
    return lostStartCount;
  }
}
