package io.weir.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.health.WorkerDraining;
import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Decides when the tasks of one attempt move to other workers without a failure. */
public final class MigrationPolicy {
  /**
   * How long a job that has lost all its workers waits for as many as it had, after the last one
   * appeared.
   */
  private static final long REJOIN_MILLIS = 3000;

  /**
   * How long a worker must be available, and an attempt must run, before tasks move to that worker.
   */
  private static final long REBALANCE_MILLIS = 10_000;

  /** Lets the workers of one drain request report, so that their tasks move together. */
  private static final long EXCLUSION_DELAY_MILLIS = 200;

  /** A small region catches up for this long before another region moves without a failure. */
  private static final long CATCH_UP_MILLIS = 5000;

  /** How long new workers run a job's wide regions before a small one follows to their release. */
  private static final long COMPILATION_MILLIS = 15_000;

  /** The check visits every worker and task, and commits wait for it in the mailbox. */
  private static final long POOL_CHECK_MILLIS = 1000;

  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final Deployment deployment;
  private final List<NodeAddress> members;
  private final PlacementController controller;
  private final RegionThrottle throttle;
  private final long startMillis;
  private long nextPoolCheckMillis;

  /** When the regions that change their release before this one were first seen on the new one. */
  private long predecessorMoveMillis = Long.MAX_VALUE;

  public MigrationPolicy(
      WorkerTable workers,
      WorkerLinks links,
      RegionPlacer placer,
      WorkerDraining draining,
      Deployment deployment) {
    this.workers = workers;
    this.placer = placer;
    this.deployment = deployment;
    this.members = deployment.placement().workers();
    controller = new PlacementController(workers, placer, draining, deployment);
    throttle = new RegionThrottle(workers, links, placer, deployment);
    startMillis = workers.getMillis();
    if (RegionPlacer.isSmall(deployment)) {
      placer.recordSmallStart(deployment.job());
    }
    nextPoolCheckMillis = startMillis + REBALANCE_MILLIS;
  }

  /** Call it at each reconciliation of a running attempt, except during a request. */
  public void evaluateLoad() {
    throttle.updateShare();
    controller.evaluateLoad(throttle.isYielding());
  }

  /**
   * Returns the cores that the region needs to keep up with its input, if no move provides them.
   */
  public int getMissingCores() {
    return controller.getMissingCores();
  }

  public long getAttemptMillis() {
    return workers.getMillis() - startMillis;
  }

  /** Returns true if the next attempt need not wait for workers that are still starting. */
  public boolean hasEnoughWorkers() {
    List<WorkerTable.Worker> available = workers.listAvailable();
    return available.size() >= members.size()
        || available.stream().anyMatch(worker -> members.contains(worker.address))
        || (!available.isEmpty() && workers.listStable(REJOIN_MILLIS).size() == available.size());
  }

  /**
   * Returns true if a member is drained, slow, starved or of another release, and another worker
   * can take its tasks.
   */
  public boolean hasExcludedMember() {
    if (isSmallSiblingCatchingUp()) {
      return false;
    }
    if (controller.getDecision() instanceof Move.LeaveStarved || mustChangeRelease()) {
      return true;
    }
    List<WorkerTable.Worker> excluded =
        members.stream()
            .map(workers::getWorker)
            .filter(Objects::nonNull)
            .filter(worker -> worker.getHeartbeat().exclusion() != Exclusion.NONE)
            .toList();
    if (excluded.isEmpty()
        || excluded.stream()
            .anyMatch(
                worker ->
                    workers.getMillis() - worker.getExclusionChangeMillis()
                        < EXCLUSION_DELAY_MILLIS)) {
      return false;
    }
    List<WorkerTable.Worker> available = workers.listAvailable();
    return !available.isEmpty() && !new HashSet<>(available).containsAll(excluded);
  }

  /**
   * Returns true if the region's load needs another placement, or if a region that is not small can
   * use an idle worker or should leave the workers of a small one.
   */
  public boolean needsRebalancing() {
    if (controller.getDecision() instanceof Move.Change change
        && !(change instanceof Move.LeaveSlow)) {
      return !isSmallSiblingCatchingUp();
    }
    if (RegionPlacer.isSmall(deployment)) {
      return false;
    }
    if (workers.getMillis() <= nextPoolCheckMillis) {
      return false;
    }
    nextPoolCheckMillis = workers.getMillis() + POOL_CHECK_MILLIS;
    return !isSmallSiblingCatchingUp()
        && (usesReservedWorker()
            || (workers.countResponsive() > members.size()
                && canUseMoreWorkers(workers.listTrusted(REBALANCE_MILLIS))));
  }

  /** Makes the next {@link #needsRebalancing} check the workers, however recent its last check. */
  public void expirePoolCheck() {
    nextPoolCheckMillis = Math.min(nextPoolCheckMillis, startMillis + REBALANCE_MILLIS);
  }

  /** Returns true if a coming rebalancing can add a worker. */
  public boolean hasJoiningWorker() {
    return !RegionPlacer.isSmall(deployment) && canUseMoreWorkers(workers.listAvailable());
  }

  /**
   * A small region goes last, once the job's other regions have made the new workers compile its
   * code. A new attempt has no checkpoint yet that its successor could prepare.
   */
  private boolean mustChangeRelease() {
    Release release = workers.findAvailableRelease();
    if (members.getFirst().release().equals(release)) {
      return false;
    }
    List<Deployment> predecessors =
        RegionPlacer.isSmall(deployment) ? placer.listWideSiblings(deployment.job()) : List.of();
    boolean predecessorsMoved =
        predecessors.stream()
            .allMatch(other -> other.placement().workers().getFirst().release().equals(release));
    long nowMillis = workers.getMillis();
    predecessorMoveMillis =
        predecessorsMoved ? Math.min(predecessorMoveMillis, nowMillis) : Long.MAX_VALUE;
    return (predecessors.isEmpty() || predecessorMoveMillis <= nowMillis - COMPILATION_MILLIS)
        && getAttemptMillis() > CATCH_UP_MILLIS
        && new HashSet<>(workers.listCompatible(deployment)).containsAll(members);
  }

  private boolean isSmallSiblingCatchingUp() {
    return !RegionPlacer.isSmall(deployment)
        && placer.hasSmallStartWithin(deployment.job(), CATCH_UP_MILLIS);
  }

  private boolean usesReservedWorker() {
    if (placer.listSmallSiblings(deployment.job()).isEmpty()) {
      return false;
    }
    var candidates = new LinkedHashSet<>(workers.listAvailable());
    // A member that only this replica has no link to is no reason for a rollback.
    if (candidates.isEmpty() || members.stream().anyMatch(workers::hasOnlyLinkFault)) {
      return false;
    }
    // Other rules decide whether leaving an unavailable member is worth its cost.
    members.forEach(member -> candidates.add(requireNonNull(workers.getWorker(member))));
    return !createPool(List.copyOf(candidates)).allowsPlacement(deployment.placement());
  }

  private WorkerPool createPool(List<WorkerTable.Worker> candidates) {
    return RegionPlacer.createPool(
        placer.selectUsableWorkers(
            deployment.job(),
            deployment.plan(),
            candidates.stream().map(worker -> worker.address).toList()),
        placer.listSmallSiblings(deployment.job()));
  }

  private boolean canUseMoreWorkers(List<WorkerTable.Worker> candidates) {
    List<NodeAddress> usable =
        placer
            .omitReserved(
                deployment.plan(),
                createPool(candidates),
                Set.copyOf(members),
                placer.listSmallSiblings(deployment.job()))
            .listWorkers();
    return placer.countUsefulWorkers(deployment.plan(), usable) > members.size();
  }
}
