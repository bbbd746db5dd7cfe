package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.StoreReference;
import io.weir.state.checkpoint.CheckpointReferences;
import io.weir.state.checkpoint.ReferenceVerifier;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a region with a checkpoint log. Its workers announce an object, and use it once this
 * class has found it; for a binding, the leader must also reach the log that it names. So a commit
 * waits for the store only if a worker had to use an object at once.
 */
final class LogVerifier extends CommitVerifier {
  private static final long ERROR_RETRY_MILLIS = 100;
  private static final long LOG_RETRY_MILLIS = 1000;

  private final Set<String> foundNames = new HashSet<>();
  private List<StoreReference> references = List.of();

  /** The checkpoint of the proposal that has the {@code references}. */
  private long proposedId;

  /** The last result of {@link #findIntactCheckpoint}. */
  private volatile long intactId;

  /** Repeats the last call, whose proposal waits for the check in progress. */
  private @Nullable Runnable deferredCall;

  private long nextLogCheckMillis = Long.MIN_VALUE;
  private String reachedLogId = LogBinding.NO_LOG;

  LogVerifier(LeadershipPeriod period, JobStore store, Deployment deployment) {
    super(period, store, deployment, ERROR_RETRY_MILLIS);
  }

  @Override
  void verifyProposal(long committedId, CommitProposal proposal, Runnable listener) {
    references = proposal.references();
    proposedId = proposal.checkpointId();
    List<String> names = references.stream().map(StoreReference::objectName).toList();
    foundNames.retainAll(names);
    if (getEvidence() instanceof String evidence
        && names.stream().map(LogVerifier::describeMissing).noneMatch(evidence::equals)) {
      // No checkpoint needs it any longer, so the collector may have deleted it.
      clearMismatch();
    }
    boolean commits =
        proposal.checkpointId() <= committedId
            || (getEvidence() == null && findFirstUnverifiedId() == StoreReference.ANNOUNCED);
    deferredCall =
        commits || !isChecking() ? null : () -> verifyProposal(committedId, proposal, listener);
    List<String> unknownNames = names.stream().filter(name -> !foundNames.contains(name)).toList();
    if (!unknownNames.isEmpty() && isCheckDue()) {
      checkStore(unknownNames, commits ? () -> {} : listener);
    }
    if (period.getMillis() >= nextLogCheckMillis && !names.stream().allMatch(this::reachesLogOf)) {
      checkLog();
    }
    if (commits) {
      listener.run();
    }
  }

  @Override
  List<String> listVerifiedNames() {
    return references.stream()
        .map(StoreReference::objectName)
        .filter(name -> foundNames.contains(name) && reachesLogOf(name))
        .toList();
  }

  @Override
  long getMaxBaseId(long reportedId) {
    long firstId = findFirstUnverifiedId();
    // The collector may have deleted the objects of a delayed proposal, which is no mismatch. A
    // limit would then discard the commits of an earlier leader that only the checkpoint log has.
    return getEvidence() == null
            || firstId == StoreReference.ANNOUNCED
            || proposedId < Math.max(reportedId, intactId)
        ? Long.MAX_VALUE
        : Math.max(reportedId, firstId - 1);
  }

  /** Returns the first checkpoint that needs an object which the leader has not found. */
  private long findFirstUnverifiedId() {
    return references.stream()
        .filter(reference -> !foundNames.contains(reference.objectName()))
        .mapToLong(StoreReference::firstCheckpointId)
        .min()
        .orElse(StoreReference.ANNOUNCED);
  }

  /** Returns true for an object that is no binding. */
  private boolean reachesLogOf(String objectName) {
    return LogBinding.parseName(deployment.job().id(), objectName)
        .map(binding -> binding.logId().equals(reachedLogId))
        .orElse(true);
  }

  private void checkStore(List<String> names, Runnable listener) {
    long laterId = proposedId + 1;
    startCheck(
        () -> {
          Optional<String> missingName =
              ReferenceVerifier.findMissingObject(store.getObjectStore(), names);
          if (missingName.isPresent()) {
            intactId = findIntactCheckpoint(laterId);
          }
          return missingName.map(LogVerifier::describeMissing);
        },
        verified -> {
          if (verified) {
            foundNames.addAll(names);
            listener.run();
          }
          Runnable deferred = deferredCall;
          deferredCall = null;
          if (deferred != null) {
            deferred.run();
          }
        });
  }

  /**
   * Returns the store's newest checkpoint from {@code firstId} on if the store has all that it
   * refers to, and otherwise 0. The collector deletes only what precedes such a checkpoint. Blocks.
   */
  private long findIntactCheckpoint(long firstId) throws IOException {
    long storedId = store.findDurableCheckpoint(deployment, firstId);
    if (storedId == 0) {
      return 0;
    }
    try {
      Set<String> names =
          new CheckpointReferences(
                  store.getObjectStore(),
                  deployment.job().id(),
                  storedId,
                  deployment.placement().countObjects())
              .listRequiredNames();
      return ReferenceVerifier.findMissingObject(store.getObjectStore(), names).isEmpty()
          ? storedId
          : 0;
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private static String describeMissing(String objectName) {
    return "object=" + objectName + " is missing";
  }

  private void checkLog() {
    nextLogCheckMillis = Long.MAX_VALUE;
    period.continueAfter(
        new LogRecovery(period, store, deployment).fetchLogId(),
        logId -> {
          reachedLogId = logId;
          nextLogCheckMillis = period.getMillis() + LOG_RETRY_MILLIS;
        });
  }
}
