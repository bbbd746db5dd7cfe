package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks periodically that the leader's store has an attempt's committed checkpoint. It lacks that
 * if a copy has replaced the store of a running worker, or the leader's own. No commit waits for a
 * check.
 */
final class CommitVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitVerifier.class);
  private static final long INTERVAL_MILLIS = 2000;

  private final LeaderContext context;
  private final Deployment deployment;
  private long nextCheckMillis = Long.MIN_VALUE;
  private long checkCount;
  private @Nullable String mismatch;

  CommitVerifier(LeaderContext context, Deployment deployment) {
    this.context = context;
    this.deployment = deployment;
  }

  /** Returns why the attempt must not commit, or null. */
  @Nullable String getMismatch() {
    return mismatch;
  }

  /** Starts a check if one is due. A store error keeps the previous result. */
  void verifyCommit(long committedId) {
    if (context.workers.getMillis() < nextCheckMillis
        || CheckpointIds.getAttempt(committedId) != deployment.attempt()
        || CheckpointIds.isAssembled(committedId)) {
      return;
    }
    if (++checkCount == 2) {
      // By now the workers have created the log.
      new LogRecovery(context, deployment).warmUpClient();
    }
    nextCheckMillis = Long.MAX_VALUE;
    boolean includeReferences = mismatch != null;
    var _ =
        context
            .callStore(() -> findMissingObject(committedId, includeReferences))
            .whenCompleteAsync(
                (evidence, failure) -> {
                  nextCheckMillis = context.workers.getMillis() + INTERVAL_MILLIS;
                  if (failure == null) {
                    mismatch = evidence.map(CommitVerifier::describeMismatch).orElse(null);
                  }
                  if (mismatch != null) {
                    LOGGER.warn("job={} does not commit: {}", deployment.job().name(), mismatch);
                  }
                },
                context);
  }

  /** After a mismatch, a checkpoint in this store can refer to objects that only the copy has. */
  private Optional<String> findMissingObject(long committedId, boolean includeReferences)
      throws IOException {
    JobStore store = context.services.store();
    long minId = CheckpointLogs.getMinStoredId(deployment, committedId);
    long durableId = store.findDurableCheckpoint(deployment, minId);
    if (durableId == 0) {
      // A listing is not atomic, so it can miss both a collected checkpoint and its successor.
      durableId = store.findDurableCheckpoint(deployment, minId);
    }
    if (durableId == 0) {
      return Optional.of("the committed checkpoint=" + minId + " is incomplete");
    }
    try {
      if (includeReferences) {
        Savepoints.checkComplete(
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
