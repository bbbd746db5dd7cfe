package io.weir.coordinator.leader;

import io.weir.coordinator.state.LogEntry;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps that end an attempt: fence it in the log, find the newest durable checkpoint in the
 * store, and place the next attempt. Listeners run in the mailbox.
 */
final class TransitionSteps {
  private final LeaderContext context;
  private final Deployment old;
  private final AtomicInteger lastStoredAttempt = new AtomicInteger();
  private long maxCheckpointId = Long.MAX_VALUE;

  TransitionSteps(LeaderContext context, Deployment old) {
    this.context = context;
    this.old = old;
  }

  /** Runs {@code listener} once the attempt can commit no further checkpoint. */
  void fenceAttempt(Runnable listener) {
    context.sendMessage(
        old.placement().workers().getFirst(),
        new ControlMessage.Suspend(old.job().id(), old.attempt()).encodeMessage());
    context.continueAfter(
        context.services.log().appendEntry(new LogEntry.Fence(old.job().id(), old.attempt())),
        _ -> listener.run());
  }

  /** Keeps the search from choosing a checkpoint after {@code checkpointId}. */
  void limitBase(long checkpointId) {
    maxCheckpointId = checkpointId;
  }

  /**
   * Finding a base changes nothing, so a failure concerns no other job, and the period continues.
   */
  void findBase(
      long committedCheckpointId,
      Consumer<Deployment.@Nullable Base> listener,
      Consumer<Throwable> failureListener) {
    if (CheckpointLogs.isUsed(old)) {
      reportBase(
          new LogRecovery(context, old)
              .findBase(committedCheckpointId, maxCheckpointId, this::recordStoredAttempt),
          listener,
          failureListener);
    } else {
      findStoredBase(committedCheckpointId, listener, failureListener);
    }
  }

  void findStoredBase(
      long committedCheckpointId,
      Consumer<Deployment.@Nullable Base> listener,
      Consumer<Throwable> failureListener) {
    reportBase(
        context.callStore(
            () ->
                Optional.ofNullable(
                    context
                        .services
                        .store()
                        .findBase(
                            old,
                            committedCheckpointId,
                            maxCheckpointId,
                            this::recordStoredAttempt))),
        listener,
        failureListener);
  }

  /**
   * Returns the last attempt with a checkpoint object that the search for a base has listed, or 0.
   */
  int getLastStoredAttempt() {
    return lastStoredAttempt.get();
  }

  private void recordStoredAttempt(int attempt) {
    lastStoredAttempt.accumulateAndGet(attempt, Math::max);
  }

  private void reportBase(
      CompletableFuture<Optional<Deployment.Base>> search,
      Consumer<Deployment.@Nullable Base> listener,
      Consumer<Throwable> failureListener) {
    context.continueAfter(
        search.<Runnable>handle(
            (found, failure) ->
                failure == null
                    ? () -> listener.accept(found.orElse(null))
                    : () -> failureListener.accept(failure)),
        Runnable::run);
  }

  /** Returns null if no worker is available. */
  @Nullable Deployment createDeployment(
      Successor successor,
      Deployment.@Nullable Base base,
      boolean rebalance,
      int attempt,
      List<Deployment> siblings) {
    return switch (successor.state()) {
      case RUNNING -> {
        Deployment placed =
            placeNextAttempt(successor.change(), base, rebalance, attempt, siblings);
        yield placed == null ? null : placed.withMode(successor.mode());
      }
      case STOPPED -> new Deployment(old.job(), attempt, old.plan(), old.placement(), base);
      case FINISHED, CANCELLED -> old.withBase(base);
    };
  }

  private @Nullable Deployment placeNextAttempt(
      RegionChange target,
      Deployment.@Nullable Base base,
      boolean rebalance,
      int attempt,
      List<Deployment> siblings) {
    Placement placement = context.placer.placeRegion(target, siblings, old, rebalance);
    if (placement == null) {
      return null;
    }
    return new Deployment(
        target.spec(),
        attempt,
        target.plan(),
        placement,
        base == null ? null : base.withPlan(base.plan().adoptDescriptions(target.statePlan())));
  }
}
