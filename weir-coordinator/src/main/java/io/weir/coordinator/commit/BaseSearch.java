package io.weir.coordinator.commit;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionHistory;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest durable checkpoint of a fenced attempt. A search changes nothing, so its failure
 * concerns no other job, and the period continues. Listeners run in the mailbox.
 */
public final class BaseSearch {
  /** Why a search has failed. {@code lost} is true if a committed checkpoint no longer exists. */
  public record Failure(JobError error, boolean lost) {}

  private final LeadershipPeriod period;
  private final JobStore store;
  private final Deployment fenced;
  private final LogRecovery recovery;
  private final AtomicInteger lastStoredAttempt = new AtomicInteger();
  private long maxCheckpointId = Long.MAX_VALUE;

  /** For {@code update}, see {@link LogRecovery#withSettingsOf}. */
  public BaseSearch(
      LeadershipPeriod period, JobStore store, Deployment fenced, @Nullable JobSpec update) {
    this.period = period;
    this.store = store;
    this.fenced = fenced;
    recovery = new LogRecovery(period, store, fenced).withSettingsOf(update);
  }

  /** Searches the store and the checkpoint log. {@code listener} gets null for no checkpoint. */
  public void findBase(
      RootSession root,
      Supplier<RegionHistory> history,
      Consumer<Deployment.@Nullable Base> listener,
      Consumer<Failure> failureListener) {
    maxCheckpointId =
        root.getMaxBaseId(
            Math.max(history.get().getReportedCheckpointId(), root.getRootCommittedId()));
    long committedId = Math.max(history.get().committedCheckpointId(), root.getRootCommittedId());
    // Without a proposal, the replicated log may be from a backup, and lack commits.
    long minSkippedId = root.hasProposed() ? committedId + 1 : Long.MAX_VALUE;
    reportBase(
        CheckpointLogs.isUsed(fenced)
            ? recovery.findBase(
                committedId, minSkippedId, maxCheckpointId, this::recordStoredAttempt)
            : searchStore(committedId),
        listener,
        cause -> failureListener.accept(describeFailure(cause)));
  }

  /** Finds the store's last checkpoint, even if it precedes a commit. */
  public void findBaseAfterLoss(
      Consumer<Deployment.@Nullable Base> listener, Consumer<Failure> failureListener) {
    reportBase(searchStore(0), listener, cause -> failureListener.accept(describeFailure(cause)));
  }

  /** Returns the repairs that a start from the result of {@link #findBaseAfterLoss} needs. */
  public List<Repair> listSinkResets() {
    return recovery.listSinkResets();
  }

  /** Returns the last attempt with a checkpoint object that the search has listed, or 0. */
  public int getLastStoredAttempt() {
    return lastStoredAttempt.get();
  }

  private CompletableFuture<Optional<Deployment.Base>> searchStore(long committedId) {
    return period.callStore(
        () ->
            Optional.ofNullable(
                store.findBase(fenced, committedId, maxCheckpointId, this::recordStoredAttempt)));
  }

  private void recordStoredAttempt(int attempt) {
    lastStoredAttempt.accumulateAndGet(attempt, Math::max);
  }

  private Failure describeFailure(Throwable cause) {
    return new Failure(recovery.describeFailure(cause), LogRecovery.isLoss(cause));
  }

  private void reportBase(
      CompletableFuture<Optional<Deployment.Base>> search,
      Consumer<Deployment.@Nullable Base> listener,
      Consumer<Throwable> failureListener) {
    period.continueAfter(
        search.<Runnable>handle(
            (found, failure) ->
                failure == null
                    ? () -> listener.accept(found.orElse(null))
                    : () -> failureListener.accept(failure)),
        Runnable::run);
  }
}
