package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the leader could recover from a checkpoint before it commits. It could not if a copy
 * has replaced the store of a running worker, or the leader's own.
 */
public abstract sealed class CommitVerifier permits StoreVerifier, LogVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitVerifier.class);

  private static final long MISMATCH_RETRY_MILLIS = 2000;

  final LeadershipPeriod period;
  final JobStore store;
  final Deployment deployment;
  private final long errorRetryMillis;

  private boolean checking;
  private long nextCheckMillis = Long.MIN_VALUE;
  private @Nullable String evidence;
  private @Nullable String storeError;

  CommitVerifier(
      LeadershipPeriod period, JobStore store, Deployment deployment, long errorRetryMillis) {
    this.period = period;
    this.store = store;
    this.deployment = deployment;
    this.errorRetryMillis = errorRetryMillis;
  }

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
  final @Nullable String getMismatch() {
    return evidence == null
        ? null
        : evidence
            + " in the leader's store, so a node writes to a copy of the store: give all nodes one store, and add to it the objects under jobs/ that only the other has";
  }

  /** Returns why the last check has no result, or null. */
  final @Nullable String getStoreError() {
    return storeError;
  }

  /** Returns the last proposal's references that the workers need not report again. */
  abstract List<String> listVerifiedNames();

  /**
   * Returns the last checkpoint that a recovery may start from. During a mismatch, a later one may
   * be complete, and refer to objects that only a copy has.
   */
  abstract long getMaxBaseId(long reportedId);

  /** Returns what the last successful check has found missing, or null. */
  final @Nullable String getEvidence() {
    return evidence;
  }

  final void clearMismatch() {
    evidence = null;
    nextCheckMillis = Long.MIN_VALUE;
  }

  final boolean isChecking() {
    return checking;
  }

  final boolean isCheckDue() {
    return !checking && period.getMillis() >= nextCheckMillis;
  }

  /**
   * Runs {@code check}, which returns the evidence of a mismatch. {@code listener} runs in the
   * mailbox, with true if the check has succeeded and found none.
   */
  final void startCheck(
      LeadershipPeriod.BlockingCall<Optional<String>> check, Consumer<Boolean> listener) {
    checking = true;
    var _ =
        period
            .callStore(check)
            .whenCompleteAsync(
                (found, failure) -> {
                  checking = false;
                  if (failure == null) {
                    evidence = found.orElse(null);
                  }
                  storeError =
                      failure == null ? null : "the leader cannot read the store: " + failure;
                  nextCheckMillis = period.getMillis() + (failure == null ? 0 : errorRetryMillis);
                  if (evidence != null) {
                    nextCheckMillis = period.getMillis() + MISMATCH_RETRY_MILLIS;
                    LOGGER.warn(
                        "job={} does not commit: {}", deployment.job().name(), getMismatch());
                  }
                  listener.accept(failure == null && evidence == null);
                },
                period);
  }
}
