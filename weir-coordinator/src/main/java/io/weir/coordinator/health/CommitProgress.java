package io.weir.coordinator.health;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When a region has committed, as one leader has seen it. */
public final class CommitProgress {
  private final LongSupplier clockMillis;
  private long lastCommitMillis;

  /** The time of the attempt's first commit, or of this leader's adoption of the region. */
  private long firstCommitMillis;

  private int lostStartCount;

  /** False while the last commit is older than this object by an unknown time. */
  private boolean ageKnown;

  public CommitProgress(LongSupplier clockMillis, boolean newRegion) {
    this.clockMillis = clockMillis;
    ageKnown = newRegion;
    lastCommitMillis = clockMillis.getAsLong();
    firstCommitMillis = lastCommitMillis;
  }

  /** Keeps the age of the first commit at 0 until the log has a commit of the current attempt. */
  public void observeAttempt(boolean attemptCommitted) {
    if (!attemptCommitted) {
      firstCommitMillis = clockMillis.getAsLong();
    }
  }

  public void recordCommit() {
    recordUpToDate();
    lostStartCount = 0;
  }

  /** A region with nothing to commit counts as having committed now. */
  public void recordUpToDate() {
    ageKnown = true;
    lastCommitMillis = clockMillis.getAsLong();
  }

  public void recordWorkerLoss(boolean attemptCommitted) {
    lostStartCount += attemptCommitted ? 0 : 1;
  }

  public long getLastCommitAgeMillis() {
    return clockMillis.getAsLong() - lastCommitMillis;
  }

  /** Returns null if {@link #getLastCommitAgeMillis} is only a lower bound. */
  public @Nullable Long findExactCommitAgeMillis() {
    return ageKnown ? getLastCommitAgeMillis() : null;
  }

  long getFirstCommitAgeMillis() {
    return clockMillis.getAsLong() - firstCommitMillis;
  }

  /** Returns the number of consecutive attempts that lost a worker before their first commit. */
  int getLostStartCount() {
    return lostStartCount;
  }
}
