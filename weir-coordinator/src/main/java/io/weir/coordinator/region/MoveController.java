package io.weir.coordinator.region;

import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.planning.RegionChange;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps the successor of one attempt prepared: for a planned move, or else for a failover. */
final class MoveController {
  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final Preparer preparer;
  private final Standbys standbys;
  private final Deployment deployment;
  private @Nullable PlannedMove move;

  MoveController(
      WorkerTable workers,
      RegionPlacer placer,
      Preparer preparer,
      Standbys standbys,
      Deployment deployment) {
    this.workers = workers;
    this.placer = placer;
    this.preparer = preparer;
    this.standbys = standbys;
    this.deployment = deployment;
  }

  Standbys getStandbys() {
    return standbys;
  }

  /** A worker prepares one successor of a region, so a standby's rounds wait for a move. */
  void advanceStandbys() {
    if (findMove() == null) {
      standbys.advanceRounds();
    }
  }

  /**
   * Returns true once the tasks' next workers are prepared. The caller repeats the call for as long
   * as the tasks should move.
   *
   * @param rebalance see {@link RegionPlacer#placeRegion}
   */
  boolean prepareMove(boolean rebalance) {
    PlannedMove pending = findMove();
    if (pending == null) {
      Placement placement = standbys.findFailoverPlacement(listUsableWorkers());
      if (placement == null) {
        placement =
            placer.placeRegion(
                deployment.job(),
                deployment.plan(),
                placer.listSmallSiblings(deployment.job()),
                deployment,
                rebalance);
      }
      if (placement == null) {
        return false;
      }
      pending = startMove(RegionChange.keepDeployment(deployment), placement);
    }
    return pending.isPrepared();
  }

  /** The result completes in the mailbox, and does not fail. */
  CompletableFuture<?> prepareUpdate(RegionChange target, Placement placement) {
    return startMove(target, placement).completionMillis();
  }

  /** Returns a placement of {@code target} whose workers have prepared it, or null. */
  @Nullable Placement findPreparedPlacement(RegionChange target) {
    PlannedMove pending = findMove();
    if (pending != null && pending.isPrepared() && hasSameTasks(pending.target(), target)) {
      return pending.placement();
    }
    return hasSameTasks(RegionChange.keepDeployment(deployment), target)
        ? standbys.findFailoverPlacement(omitAvoided(workers.listCompatible(deployment)))
        : null;
  }

  private static boolean hasSameTasks(RegionChange first, RegionChange second) {
    return first.spec().equals(second.spec()) && first.plan().equals(second.plan());
  }

  private PlannedMove startMove(RegionChange target, Placement placement) {
    var started =
        new PlannedMove(
            target,
            placement,
            preparer.prepareMove(target, placement).thenApply(_ -> workers.getMillis()));
    move = started;
    return started;
  }

  private @Nullable PlannedMove findMove() {
    if (move != null
        && (move.isExpired(workers.getMillis())
            || !listUsableWorkers().containsAll(move.placement().workers()))) {
      move = null;
    }
    return move;
  }

  private Set<NodeAddress> listUsableWorkers() {
    return omitAvoided(workers.listAvailableAddresses());
  }

  private Set<NodeAddress> omitAvoided(List<NodeAddress> candidates) {
    var usable = new HashSet<>(candidates);
    usable.removeAll(placer.listAvoided(deployment.job()));
    return usable;
  }
}
