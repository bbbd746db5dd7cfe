package io.weir.runtime.worker;

import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobHost;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.checkpoint.CheckpointRoot;
import io.weir.runtime.plan.StoreReadLimit;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One job on one worker, across its attempts. Thread-safe. */
final class JobRuntime {
  private final WorkerServices services;
  private final Mailbox mailbox;

  /** The priority scheduler for a declared region. */
  private volatile Scheduler scheduler;

  private volatile @Nullable Attempt current;

  /**
   * Frames that peers sent before this worker received their deployment. Guarded by {@code this},
   * like {@code lastAttempt}.
   */
  private final List<byte[]> earlyFrames = new ArrayList<>();

  private int lastAttempt;

  private @Nullable Preparation preparation;

  /** The end of the last call of {@link #prepareAttempt}. It does not fail. */
  private CompletableFuture<?> lastRound = CompletableFuture.completedFuture(null);

  private long roundCount;

  JobRuntime(WorkerServices services) {
    this.services = services;
    this.scheduler = services.scheduler();
    this.mailbox = new Mailbox(action -> scheduler.executeAction(action));
  }

  @Nullable Attempt getCurrentAttempt() {
    return current;
  }

  /** Runs {@code action} on the root of {@code attempt}, after earlier deployments. */
  void withRoot(int attempt, Consumer<CheckpointRoot> action) {
    mailbox.execute(
        () -> {
          Attempt running = current;
          if (running != null && running.deployment.attempt() == attempt) {
            running.withRoot(action);
          }
        });
  }

  /** Drops the frames of earlier attempts, which fences their senders. */
  void routeFrame(byte[] frame) {
    int attempt = Frames.getAttempt(frame);
    Attempt running = current;
    if (running == null || running.deployment.attempt() != attempt) {
      synchronized (this) {
        running = current;
        if (attempt > lastAttempt) {
          earlyFrames.add(frame);
        }
      }
    }
    if (running != null && running.deployment.attempt() == attempt) {
      running.routeFrame(frame);
    }
  }

  /** Has the {@link Preparation} advance to {@code next}, after the earlier calls. */
  synchronized CompletableFuture<?> prepareAttempt(Deployment next) {
    CompletableFuture<?> round = lastRound.thenComposeAsync(_ -> startRound(next), mailbox);
    lastRound = round.handleAsync((_, _) -> scheduleExpiry(), mailbox);
    return round;
  }

  void deployAttempt(Deployment deployment) {
    if (deployment.job().region().isDeclared()) {
      scheduler = services.scheduler().getPriorityScheduler();
    }
    mailbox.execute(() -> replaceAttempt(deployment));
  }

  void stopJob(int attempt) {
    mailbox.execute(
        () -> {
          if (attempt >= lastAttempt) {
            discardStates(stopCurrentAttempt());
            discardPreparation();
            // A deployment of this attempt that is still on its way must not start it again.
            publishAttempt(attempt, null);
          }
        });
  }

  private void replaceAttempt(Deployment deployment) {
    if (deployment.attempt() <= lastAttempt) {
      return;
    }
    Map<TaskId, CompletableFuture<LocalTaskState>> states = stopCurrentAttempt();
    int workerIndex =
        deployment.placement().workers().indexOf(services.network().getLocalAddress());

    Attempt attempt = workerIndex < 0 ? null : createAttempt(deployment, workerIndex);
    publishAttempt(deployment.attempt(), attempt);
    if (attempt != null) {
      attempt.startTasks(states);
    }
    discardStates(states);
  }

  private Attempt createAttempt(Deployment deployment, int workerIndex) {
    Preparation prepared = openPreparation(deployment);
    preparation = null;
    return new Attempt(
        services.withResources(scheduler, services.buffers()),
        mailbox,
        prepared.getStorage(),
        prepared.takeLoaders(),
        deployment,
        workerIndex);
  }

  /** Successive attempts share one storage, like the stores that they take over. */
  private Preparation openPreparation(Deployment deployment) {
    if (preparation == null) {
      Attempt running = current;
      JobStorage storage =
          running == null
              ? services
                  .stateBackend()
                  .openJob(deployment.job().id(), services.logTransports().values())
              : running.storage;
      preparation =
          new Preparation(services, storage, running == null ? null : running.deployment.job());
    }
    return preparation;
  }

  private CompletableFuture<?> startRound(Deployment next) {
    roundCount++;
    if (next.attempt() <= lastAttempt) {
      return CompletableFuture.completedFuture(null);
    }
    Preparation prepared = openPreparation(next);
    if (current == null) {
      prepared.getStorage().setReadLimit(StoreReadLimit.computePreloadShare(next));
    }
    return prepared.advanceTo(next);
  }

  /** Returns the number of the round that has ended. */
  private long scheduleExpiry() {
    long endedRound = roundCount;
    scheduler.scheduleAction(
        JobHost.WARM_UP_LIFETIME_NANOS,
        () ->
            mailbox.execute(
                () -> {
                  if (roundCount == endedRound) {
                    discardPreparation();
                  }
                }));
    return endedRound;
  }

  private void discardPreparation() {
    if (preparation != null) {
      preparation.takeLoaders().closeLoaders();
      preparation = null;
    }
  }

  private Map<TaskId, CompletableFuture<LocalTaskState>> stopCurrentAttempt() {
    Attempt previous = current;
    return previous == null ? new HashMap<>() : previous.stopTasks();
  }

  private static void discardStates(Map<TaskId, CompletableFuture<LocalTaskState>> states) {
    for (CompletableFuture<LocalTaskState> state : states.values()) {
      var _ = state.thenAccept(LocalTaskState::discardState);
    }
  }

  /** Routes the early frames before any later frame can reach {@code attempt} directly. */
  private synchronized void publishAttempt(int attemptNumber, @Nullable Attempt attempt) {
    lastAttempt = attemptNumber;
    if (attempt != null) {
      earlyFrames.stream()
          .filter(frame -> Frames.getAttempt(frame) == attemptNumber)
          .forEach(attempt::routeFrame);
    }
    earlyFrames.removeIf(frame -> Frames.getAttempt(frame) <= attemptNumber);
    current = attempt;
  }
}
