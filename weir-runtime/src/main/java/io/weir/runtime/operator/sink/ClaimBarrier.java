package io.weir.runtime.operator.sink;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a shard from publishing until all shards of its sink have passed their {@link
 * ProgressCheck}, as their markers in the store show. Blocking.
 *
 * <p>A job from a savepoint passes it once, and so does a take-over, so that two jobs never each
 * continue some of the shards. An unkeyed sink passes it in every attempt, since another shard's
 * progress may be the only evidence that this shard's next records are published.
 */
final class ClaimBarrier {
  private final OperatorContext context;

  /** Those of the barriers that the shard has not passed. */
  private final List<String> prefixes = new ArrayList<>();

  private final boolean perAttempt;
  private boolean markersWritten;

  ClaimBarrier(OperatorContext context, boolean keyed, ShardOwnership ownership) {
    this.context = context;
    if (ownership.barrierName() != null) {
      addBarrier(ownership.barrierName());
    }
    perAttempt = !keyed && context.vertex().parallelism() > 1;
    if (perAttempt) {
      addBarrier("attempt-" + context.deployment().attempt());
    }
  }

  /** Performs no I/O. */
  boolean isPassed() {
    return prefixes.isEmpty();
  }

  /** Must follow the shard's claim. Returns false while another shard's marker is missing. */
  boolean tryPass() throws IOException {
    if (!markersWritten) {
      for (String prefix : prefixes) {
        context.storage().putMarker(prefix + context.getTaskIndex());
      }
      markersWritten = true;
    }
    while (!isPassed()
        && context.storage().listMarkers(prefixes.getLast()).size()
            >= context.vertex().parallelism()) {
      prefixes.removeLast();
    }
    return isPassed();
  }

  /** Fails the attempt if {@code claim} shows that the other shards' checks may be outdated. */
  void checkClaim(CheckedClaim claim) {
    if (perAttempt && markersWritten && !claim.followsOwnClaim()) {
      throw new IllegalStateException(
          ShardIdentity.of(context)
              + ": another writer or a backup has replaced this attempt's progress, so all shards check theirs again");
    }
  }

  private void addBarrier(String name) {
    Deployment deployment = context.deployment();
    if (context.vertex().parallelism() > 1) {
      prefixes.add(
          StoreLayout.getClaimBarrierPrefix(
              deployment.job().getSubmissionId(), context.vertex().id(), name));
    }
  }
}
