package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreReference;
import io.weir.state.checkpoint.ReferenceVerifier;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks before each commit that the leader's store has the checkpoint. It lacks that if a copy has
 * replaced the store of a running worker, or the leader's own. A region with a checkpoint log is
 * checked once per consolidation, and whenever a proposal needs a new object.
 */
public final class CommitVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitVerifier.class);
  private static final long MISMATCH_RETRY_MILLIS = 2000;

  private final LeadershipPeriod period;
  private final JobStore store;
  private final Deployment deployment;
  private long verifiedId;
  private long verifiedProposalId;
  private long nextCheckMillis = Long.MIN_VALUE;
  private long checkCount;
  private @Nullable String mismatch;
  private @Nullable String storeError;

  public CommitVerifier(LeadershipPeriod period, JobStore store, Deployment deployment) {
    this.period = period;
    this.store = store;
    this.deployment = deployment;
  }

  /** Returns why the attempt must not commit, or null. */
  @Nullable String getMismatch() {
    return mismatch;
  }

  /** Returns why the last check has no result, or null. */
  @Nullable String getStoreError() {
    return storeError;
  }

  /**
   * Runs {@code listener} if {@code proposal} may commit. It never runs if another check is in
   * progress or this one fails, so the caller must try again.
   */
  void verifyProposal(long committedId, CommitProposal proposal, Runnable listener) {
    long proposedId = proposal.checkpointId();
    List<String> newNames =
        proposal.references().stream()
            .filter(
                reference ->
                    reference.firstCheckpointId() > Math.max(committedId, verifiedProposalId))
            .map(StoreReference::objectName)
            .toList();
    long storedId = CheckpointLogs.getMinStoredId(deployment, proposedId);
    if ((storedId <= verifiedId && newNames.isEmpty() && mismatch == null)
        || proposedId <= committedId) {
      listener.run();
      return;
    }
    if (period.getMillis() < nextCheckMillis) {
      return;
    }
    if (++checkCount == 2) {
      // By now the workers have created the log.
      new LogRecovery(period, store, deployment).warmUpClient();
    }
    nextCheckMillis = Long.MAX_VALUE;
    long knownId = Math.max(committedId, verifiedId);
    // If the log has lost the attempt's commits, its earlier checkpoints are collected.
    long firstId =
        CheckpointIds.getAttempt(knownId) == deployment.attempt() ? knownId + 1 : storedId;
    boolean suspected = mismatch != null;
    boolean checksStoredId = suspected || storedId > verifiedId;
    var _ =
        period
            .callStore(
                () -> {
                  Optional<String> missingName =
                      ReferenceVerifier.findMissingObject(store.getObjectStore(), newNames);
                  return missingName.isPresent() || !checksStoredId
                      ? missingName.map(name -> "object=" + name + " is missing")
                      : findMissingObject(firstId, storedId, suspected);
                })
            .whenCompleteAsync(
                (evidence, failure) -> {
                  storeError =
                      failure == null ? null : "the leader cannot read the store: " + failure;
                  if (failure == null) {
                    mismatch = evidence.map(CommitVerifier::describeMismatch).orElse(null);
                  }
                  nextCheckMillis =
                      mismatch == null
                          ? Long.MIN_VALUE
                          : period.getMillis() + MISMATCH_RETRY_MILLIS;
                  if (mismatch != null) {
                    LOGGER.warn("job={} does not commit: {}", deployment.job().name(), mismatch);
                  } else if (failure == null) {
                    verifiedId = Math.max(verifiedId, storedId);
                    verifiedProposalId = Math.max(verifiedProposalId, proposedId);
                    listener.run();
                  }
                },
                period);
  }

  /** After a gap or a mismatch, a checkpoint can refer to objects that only the copy has. */
  private Optional<String> findMissingObject(long firstId, long storedId, boolean suspected)
      throws IOException {

    boolean logged = CheckpointLogs.isUsed(deployment);
    if (!suspected && !logged && store.hasCheckpoints(deployment, firstId, storedId)) {
      return Optional.empty();
    }
    long durableId = store.findDurableCheckpoint(deployment, storedId);
    if (durableId == 0) {
      // A listing is not atomic, so it can miss both a collected checkpoint and its successor.
      durableId = store.findDurableCheckpoint(deployment, storedId);
    }
    if (durableId == 0) {
      return Optional.of("checkpoint=" + storedId + " is incomplete");
    }
    try {
      if (suspected || !logged) {
        CheckpointObjects.checkComplete(
            store.getObjectStore(), deployment.job().id(), deployment.createBase(durableId));
      }
      return Optional.empty();
    } catch (RefusalException exception) {
      return Optional.ofNullable(exception.getMessage());
    }
  }

  private static String describeMismatch(String evidence) {
    return evidence
        + " in the leader's store, so a node writes to a copy of the store: give all nodes one store, and add to it the objects under jobs/ that only the other has";
  }
}
