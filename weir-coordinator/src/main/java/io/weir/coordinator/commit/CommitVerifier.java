package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the leader could recover from a checkpoint before it commits. It could not if a copy
 * has replaced the store of a running worker, or the leader's own.
 */
public abstract sealed class CommitVerifier permits StoreVerifier, LogVerifier {
  static final long MISMATCH_RETRY_MILLIS = 2000;

  public static CommitVerifier createVerifier(
      LeadershipPeriod period, JobStore store, Deployment deployment) {
    return CheckpointLogs.isUsed(deployment)
        ? new LogVerifier(period, store, deployment)
        : new StoreVerifier(period, store, deployment);
  }

  /**
   * Runs {@code listener} if {@code proposal} may commit. It may never run if another check is in
   * progress or this one fails, so the caller must try again.
   */
  abstract void verifyProposal(long committedId, CommitProposal proposal, Runnable listener);

  /** Returns why the attempt must not commit, or null. */
  abstract @Nullable String getMismatch();

  /** Returns why the last check has no result, or null. */
  abstract @Nullable String getStoreError();

  /** Returns the last proposal's references that the workers need not report again. */
  abstract List<String> listVerifiedNames();

  /**
   * Returns the last checkpoint that a recovery may start from. During a mismatch, a later one may
   * be complete, and refer to objects that only a copy has.
   */
  abstract long getMaxBaseId(long reportedId);

  /**
   * Returns false while a fence could end commits that continue without the store, which a recovery
   * needs. {@code listener} then runs once the store has answered.
   */
  abstract boolean allowsFence(Runnable listener);

  static String describeMismatch(String evidence) {
    return evidence
        + " in the leader's store, so a node writes to a copy of the store: give all nodes one store, and add to it the objects under jobs/ that only the other has";
  }

  static String describeStoreError(Throwable failure) {
    return "the leader cannot read the store: " + failure;
  }
}
