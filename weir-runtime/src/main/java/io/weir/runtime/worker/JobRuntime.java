package io.weir.runtime.worker;

import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.checkpoint.CheckpointRoot;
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
    Attempt previous = current;
    JobStorage storage =
        previous == null
            ? services
                .stateBackend()
                .openJob(deployment.job().id(), services.logTransports().values())
            : previous.storage;
    return new Attempt(
        services.withResources(scheduler, services.buffers()),
        mailbox,
        storage,
        deployment,
        workerIndex);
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
