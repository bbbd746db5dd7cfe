package io.weir.coordinator.region;

import io.weir.api.io.Backoff;
import io.weir.coordinator.commit.RecoveryProbe;
import io.weir.coordinator.commit.RootSession;
import io.weir.coordinator.health.CommitProgress;
import io.weir.coordinator.health.LossDetector;
import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.placement.MigrationPolicy;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The workers of the attempt in one version of a region's record, and the session of its root. */
final class Attempt {
  /** A base search that a broker's failover has ended succeeds as soon as it is repeated. */
  private static final Backoff TRANSITION_BACKOFF = new Backoff(20, 500);

  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final JobPlanning planning;
  private final Deployment deployment;
  private final LossDetector losses;
  private final MigrationPolicy migration;
  private final MoveController moves;
  private final Deployer deployer;
  private final RootSession root;
  private final RecoveryProbe recoveryProbe;

  private int failedTransitionCount;

  Attempt(
      WorkerTable workers,
      RegionPlacer placer,
      JobPlanning planning,
      Deployment deployment,
      MigrationPolicy migration,
      MoveController moves,
      Deployer deployer,
      RootSession root,
      RecoveryProbe recoveryProbe) {
    this.workers = workers;
    this.placer = placer;
    this.planning = planning;
    this.deployment = deployment;
    this.migration = migration;
    this.moves = moves;
    this.deployer = deployer;
    this.root = root;
    this.recoveryProbe = recoveryProbe;
    losses = new LossDetector(workers, deployment, RegionPlacer.isSmall(deployment));
  }

  LossDetector getLossDetector() {
    return losses;
  }

  MigrationPolicy getMigrationPolicy() {
    return migration;
  }

  MoveController getMoves() {
    return moves;
  }

  Deployer getDeployer() {
    return deployer;
  }

  RootSession getRoot() {
    return root;
  }

  RecoveryProbe getRecoveryProbe() {
    return recoveryProbe;
  }

  long getAgeMillis() {
    return migration.getAttemptMillis();
  }

  /**
   * Counts a transition that has failed to replace the attempt, and returns the next one's delay.
   */
  long recordFailedTransition() {
    return TRANSITION_BACKOFF.computeDelayMillis(failedTransitionCount++);
  }

  /** Returns false for an attempt that only publishes output or tests a repair. */
  boolean isProcessing() {
    return deployment.mode() == Deployment.Mode.PROCESS;
  }

  boolean hasAvailableWorker() {
    return !workers.listAvailable().isEmpty();
  }

  boolean isStoreDown() {
    return workers.isStoreDown();
  }

  /** Returns true if the attempt has nothing to commit. */
  boolean isUpToDate() {
    return root.hasFinished() || workers.isRootUpToDate(deployment);
  }

  TaskReports readReports() {
    return new TaskReports(deployment.plan(), workers.listReports(deployment));
  }

  /** Omits the reports of silent workers. */
  TaskReports readCurrentReports() {
    return new TaskReports(deployment.plan(), workers.listCurrentReports(deployment));
  }

  /** Returns why the attempt has lost a worker, or null. */
  LossDetector.@Nullable Loss findLoss(boolean committed, CommitProgress progress) {
    if (moves.getStandbys().findSilentMember() instanceof NodeAddress member) {
      workers.expireOverdueWorkers();
      return new LossDetector.Loss(member.id() + " is silent", false);
    }
    return losses.findLoss(
        getAgeMillis(), committed, progress, placer.listAvoided(deployment.job()));
  }

  /**
   * Returns true if the tasks must leave an excluded member now. Those of a healthy one, which is
   * drained or has another release, stay until their next workers are prepared.
   */
  boolean prepareEvacuation() {
    return migration.hasExcludedMember() && (hasUnhealthyMember() || moves.prepareMove(false));
  }

  /** Returns true if the tasks should move, and their next workers are prepared. */
  boolean prepareRebalancing() {
    return migration.needsRebalancing() && warmUpWorkers().isDone() && moves.prepareMove(true);
  }

  /** Repeats a lost deployment and warms up a joining one, when due. */
  void runPeriodicChecks() {
    if (deployer.isRepetitionDue()) {
      deployer.sendDeployment();
      if (migration.hasJoiningWorker()) {
        var _ = warmUpWorkers();
      }
    }
  }

  private boolean hasUnhealthyMember() {
    var unavailable = new HashSet<>(deployment.placement().workers());
    workers.listCompatible(deployment).forEach(unavailable::remove);
    return unavailable.stream()
        .map(workers::getWorker)
        .anyMatch(
            worker -> worker == null || worker.getHeartbeat().exclusion() != Exclusion.DRAINED);
  }

  private CompletableFuture<?> warmUpWorkers() {
    return planning.warmUpWorkers(deployment.job(), deployment.plan(), deployment);
  }
}
