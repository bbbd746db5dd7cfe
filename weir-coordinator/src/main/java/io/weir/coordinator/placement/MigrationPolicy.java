package io.weir.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.health.WorkerDraining;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the tasks of one attempt move to other workers without a failure. */
public final class MigrationPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(MigrationPolicy.class);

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

  /**
   * At most one worker in this many is excluded as slow, in case the cause moves with the tasks.
   */
  private static final int WORKERS_PER_SLOW_WORKER = 4;

  /** A small region catches up for this long before another region moves without a failure. */
  private static final long CATCH_UP_MILLIS = 5000;

  /**
   * A region's own backlog can starve each worker that it moves to, and each move adds to the
   * backlog. So the delay doubles, up to this, while attempts starve from their start.
   */
  private static final long MAX_STARVATION_DELAY_MILLIS = 160_000;

  /** The check visits every worker and task, and commits wait for it in the mailbox. */
  private static final long POOL_CHECK_MILLIS = 1000;

  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final WorkerDraining draining;

  private final Deployment deployment;
  private final List<NodeAddress> members;
  private final SlowWorkerDetector detector = new SlowWorkerDetector();

  private final RegionScaler scaler;
  private final long startMillis;
  private final long starvationDelayMillis;
  private long windowStartMillis;
  private long nextPoolCheckMillis;
  private int requestedWorkerCount;

  public MigrationPolicy(
      WorkerTable workers, RegionPlacer placer, WorkerDraining draining, Deployment deployment) {
    this.workers = workers;
    this.placer = placer;
    this.draining = draining;

    this.deployment = deployment;
    this.members = deployment.placement().workers();
    requestedWorkerCount = members.size();
    scaler = new RegionScaler(workers, placer, deployment);
    startMillis = workers.getMillis();
    starvationDelayMillis =
        Math.max(CATCH_UP_MILLIS, placer.takeStarvationDelayMillis(deployment.job()));
    if (RegionPlacer.isSmall(deployment)) {
      placer.recordSmallStart(deployment.job());
    }
    windowStartMillis = startMillis;
    nextPoolCheckMillis = startMillis + REBALANCE_MILLIS;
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
   * Returns true if a member is drained, slow or starved, and another worker can take its tasks.
   */
  public boolean hasExcludedMember() {
    if (RegionPlacer.isSmall(deployment)
        && getAttemptMillis() > starvationDelayMillis
        && members.stream().anyMatch(workers::avoidStarvedWorkers)) {
      if (getAttemptMillis() < 2 * starvationDelayMillis + CATCH_UP_MILLIS) {
        placer.delayNextStarvationMove(
            deployment.job(), Math.min(2 * starvationDelayMillis, MAX_STARVATION_DELAY_MILLIS));
      }
      LOGGER.warn(
          "a worker of job={} region={} runs less than a third of the time, so its tasks move",
          deployment.job().name(),
          deployment.job().region().name());
      return true;
    }
    if (isSmallSiblingCatchingUp()) {
      return false;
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
   * Returns true if a small region's load needs another worker count, or if any other region can
   * use an idle worker or should leave the workers of a small one.
   */
  public boolean needsRebalancing() {
    if (RegionPlacer.isSmall(deployment)) {
      int workerCount = scaler.computeWorkerCount();
      if (workerCount != requestedWorkerCount) {
        requestedWorkerCount = workerCount;
        LOGGER.info(
            "the load of job={} region={} needs workerCount={}",
            deployment.job().name(),
            deployment.job().region().name(),
            workerCount);
      }
      placer.requestWorkerCount(deployment.job(), workerCount);
      return workerCount != members.size();
    }
    if (workers.getMillis() <= nextPoolCheckMillis) {
      return false;
    }
    nextPoolCheckMillis = workers.getMillis() + POOL_CHECK_MILLIS;
    return !isSmallSiblingCatchingUp()
        && (usesReservedWorker()
            || (workers.countResponsive() > members.size()
                && canUseMoreWorkers(workers.listStable(REBALANCE_MILLIS))));
  }

  /** Returns true if a coming rebalancing can add a worker. */
  public boolean hasJoiningWorker() {
    return !RegionPlacer.isSmall(deployment) && canUseMoreWorkers(workers.listAvailable());
  }

  /** Has a persistently slow member report itself as excluded. */
  public void excludeSlowWorker() {
    if (workers.getMillis() - windowStartMillis < SlowWorkerDetector.WINDOW_MILLIS) {
      return;
    }
    windowStartMillis = workers.getMillis();
    List<Integer> slowIndexes =
        detector.addWindow(
            workers.listReports(deployment),
            index ->
                requireNonNull(workers.getWorker(members.get(index))).getHeartbeat().threadCount());
    List<WorkerTable.Worker> responsive = workers.listResponsive();
    if (!slowIndexes.isEmpty()
        && WorkerTable.filterByExclusion(responsive, Exclusion.SLOW).size()
            < Math.max(1, responsive.size() / WORKERS_PER_SLOW_WORKER)) {
      NodeAddress slow = members.get(slowIndexes.getFirst());
      LOGGER.warn(
          "worker={} runs the tasks of job={} at less than a third of its peers' speed, so they move",
          slow.id(),
          deployment.job().name());
      draining.excludeAsSlow(slow);
    }
  }

  private boolean isSmallSiblingCatchingUp() {
    return !RegionPlacer.isSmall(deployment)
        && placer.hasSmallStartWithin(deployment.job(), CATCH_UP_MILLIS);
  }

  private boolean usesReservedWorker() {
    if (placer.listSmallSiblings(deployment.job()).isEmpty()) {
      return false;
    }
    List<WorkerTable.Worker> available = workers.listAvailable();
    // A member that only this replica has no link to is no reason for a rollback.
    return members.stream().noneMatch(workers::hasOnlyLinkFault)
        && !available.isEmpty()
        && !createPool(available).allowsPlacement(deployment.placement());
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
    List<NodeAddress> usable = createPool(candidates).listWorkers();
    int taskCount =
        deployment.plan().vertices().stream().mapToInt(JobPlan.Vertex::parallelism).sum();
    return Math.min(taskCount, usable.size()) > members.size();
  }
}
