package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Looks for each checkpoint of a region without a checkpoint log in the leader's store. */
final class StoreVerifier extends CommitVerifier {
  private long verifiedId;

  StoreVerifier(LeadershipPeriod period, JobStore store, Deployment deployment) {
    super(period, store, deployment, 0);
  }

  @Override
  void verifyProposal(long committedId, CommitProposal proposal, Runnable listener) {
    long proposedId = proposal.checkpointId();
    if ((proposedId <= verifiedId && getEvidence() == null) || proposedId <= committedId) {
      listener.run();
      return;
    }
    if (!isCheckDue()) {
      return;
    }
    long knownId = Math.max(Math.max(committedId, proposal.committedId()), verifiedId);
    // If the log has lost the attempt's commits, its earlier checkpoints are collected.
    long firstId =
        CheckpointIds.getAttempt(knownId) == deployment.attempt() ? knownId + 1 : proposedId;
    boolean suspected = getEvidence() != null;
    startCheck(
        () -> findMissingObject(firstId, proposedId, suspected),
        verified -> {
          if (verified) {
            verifiedId = Math.max(verifiedId, proposedId);
            listener.run();
          }
        });
  }

  @Override
  List<String> listVerifiedNames() {
    return List.of();
  }

  @Override
  long getMaxBaseId(long reportedId) {
    return getEvidence() == null ? Long.MAX_VALUE : reportedId;
  }

  /** After a gap or a mismatch, a checkpoint can refer to objects that only the copy has. */
  private Optional<String> findMissingObject(long firstId, long lastId, boolean suspected)
      throws IOException {
    if (!suspected && store.hasCheckpoints(deployment, firstId, lastId)) {
      return Optional.empty();
    }
    long durableId = store.findDurableCheckpoint(deployment, lastId);
    if (durableId == 0) {
      // A listing is not atomic, so it can miss both a collected checkpoint and its successor.
      durableId = store.findDurableCheckpoint(deployment, lastId);
    }
    if (durableId == 0) {
      return Optional.of("checkpoint=" + lastId + " is incomplete");
    }
    try {
      CheckpointObjects.checkComplete(
          store.getObjectStore(), deployment.job().id(), deployment.createBase(durableId));
      return Optional.empty();
    } catch (RefusalException exception) {
      return Optional.ofNullable(exception.getMessage());
    }
  }
}
