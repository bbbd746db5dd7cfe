package io.weir.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.health.WorkerLoad;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Move} that would relieve an attempt's bottleneck on workers that have room. */
final class MovePlanner {
  /** The lag from which a region counts as limited by its workers. */
  static final double MIN_LAG_SECONDS = 1;

  /** A worker whose runnable threads get less of the processors has no room for more load. */
  static final double MIN_TARGET_CPU_SHARE = 0.6;

  /** The share of the time that a starved worker runs at most. */
  private static final double STARVED_SHARE = 1.0 / 3;

  /** From this utilization on, threads limit a wide region even before it lags. */
  private static final double FULL_UTILIZATION = 0.9;

  /** A smaller predicted speedup is within the error of the measurements. */
  private static final double MIN_SPEEDUP = 1.25;

  /** Machines whose processor shares differ by less are equally good targets. */
  private static final double CPU_SHARE_TOLERANCE = 0.1;

  /** A small region is sized to be this busy while it catches up within the time below. */
  private static final double SIZED_UTILIZATION = 0.6;

  private static final double CATCH_UP_SECONDS = 60;

  /** Half as many workers are then twice as busy, which is still far from saturation. */
  private static final double UNDERUSE_UTILIZATION = 0.15;

  /** Fewer workers only shorten the checkpoints, so they are worth a rollback after 5 minutes. */
  private static final double SHRINK_GAIN_RATE = 1.0 / 60;

  /** A small region recovers on a worker that has its code compiled. */
  private static final double SMALL_ROLLBACK_SECONDS = 0.4;

  /** Another worker count also takes workers from the wide region, or returns them. */
  private static final double RESIZE_SECONDS = 5;

  private static final double WIDE_ROLLBACK_SECONDS = 15;
  private static final double LOADED_BYTES_PER_SECOND = 200e6;

  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final Deployment deployment;
  private final List<NodeAddress> members;
  private final boolean small;

  MovePlanner(WorkerTable workers, RegionPlacer placer, Deployment deployment) {
    this.workers = workers;
    this.placer = placer;
    this.deployment = deployment;
    members = deployment.placement().workers();
    small = RegionPlacer.isSmall(deployment);
  }

  /** Needs no reports, since a starved worker delays every checkpoint whatever its load. */
  @Nullable Move findStarvationMove(@Nullable RegionLoad load) {
    Set<NodeAddress> starved =
        members.stream().filter(workers::isStarved).collect(Collectors.toSet());
    if (starved.isEmpty()) {
      return null;
    }
    List<WorkerTable.Worker> available = workers.listAvailable();
    if (!hasBetterMachine(
        available, members.stream().filter(starved::contains).findFirst().orElseThrow())) {
      return null;
    }
    List<WorkerTable.Worker> normal =
        available.stream()
            .filter(worker -> !worker.load.hasRecentStall(workers.getMillis()))
            .filter(worker -> worker.load.getUsage().cpuShare() > STARVED_SHARE)
            .toList();
    long responsiveCount = workers.countResponsive();
    starved.removeIf(
        member ->
            !workers.getKeepalives().starvesAlone(member)
                && !starvesAlone(member, normal, responsiveCount));
    double stateBytes =
        load == null
            ? 0
            : load.sumTasks(task -> (double) task.stateBytes()) * starved.size() / members.size();
    return starved.isEmpty()
        ? null
        : new Move(
            new Move.LeaveStarved(),
            starved,
            Move.computeGainRate(1 / STARVED_SHARE),
            estimateCost(small ? SMALL_ROLLBACK_SECONDS : WIDE_ROLLBACK_SECONDS, stateBytes));
  }

  @Nullable Move findLoadMove(RegionLoad load) {
    boolean lagging = load.lagsBy(MIN_LAG_SECONDS);
    boolean saturated =
        Math.max(load.findMaxUtilization(), load.findMaxBusyRatio())
            >= (lagging ? RegionLoad.SATURATION : FULL_UTILIZATION);
    if (!small) {
      return saturated ? planReassignment(load) : null;
    }
    // A small region that keeps up would gain nothing, and its new workers would start cold.
    boolean limited = lagging && (saturated || load.waitsForInput());
    Move growth = limited ? planGrowth(load, saturated) : null;
    Move move = growth == null ? planRelocation(load) : growth;
    return move != null || limited ? move : planShrinking(load);
  }

  /**
   * Returns true if some machine would not starve the tasks of {@code starved} too. That one of its
   * workers has no stall proves nothing: the kernel also runs an idle process promptly on a machine
   * without room. See journal/overload.md.
   */
  private boolean hasBetterMachine(List<WorkerTable.Worker> available, NodeAddress starved) {
    List<WorkerTable.Worker> remaining =
        available.stream().filter(worker -> !worker.address.equals(starved)).toList();
    while (!remaining.isEmpty()) {
      NodeAddress sample = remaining.getFirst().address;
      Map<Boolean, List<WorkerTable.Worker>> groups =
          remaining.stream()
              .collect(
                  Collectors.partitioningBy(worker -> worker.address.sharesProcessorsWith(sample)));
      if (hasRoom(requireNonNull(groups.get(true)), starved)) {
        return true;
      }
      remaining = requireNonNull(groups.get(false));
    }
    return false;
  }

  /**
   * Workers that share processors must together get more of the time that they want than a starved
   * one. None of another host than {@code starved} may have been starved, or stall under the same
   * small region's load.
   */
  private boolean hasRoom(List<WorkerTable.Worker> group, NodeAddress starved) {
    long nowMillis = workers.getMillis();
    double surplusThreads = 0;
    for (WorkerTable.Worker worker : group) {
      boolean lacksProcessors =
          worker.load.wasRecentlyStarved(nowMillis)
              || (small
                  && worker.load.hasRecentStall(nowMillis)
                  && members.contains(worker.address));
      if (lacksProcessors && !worker.address.sharesMachineWith(starved)) {
        return false;
      }
      WorkerLoad.Usage usage = worker.load.getUsage();
      surplusThreads += usage.runnableThreads() * (usage.cpuShare() - STARVED_SHARE);
    }
    return surplusThreads >= 0;
  }

  /**
   * Half of the workers must have run normally since the member's stalls began. If those share its
   * machine, its starvation must be persistent: an overloaded machine stalls its processes in turn.
   */
  private boolean starvesAlone(
      NodeAddress member, List<WorkerTable.Worker> normal, long responsiveCount) {
    WorkerLoad load = requireNonNull(workers.getWorker(member)).load;
    List<WorkerTable.Worker> witnesses =
        normal.stream().filter(worker -> worker.load.hasReportedSinceStallOf(load)).toList();
    return 2L * witnesses.size() >= responsiveCount
        && (load.isPersistentlyStarved()
            || witnesses.stream().anyMatch(worker -> !worker.address.sharesMachineWith(member)));
  }

  private @Nullable Move planReassignment(RegionLoad load) {
    List<TaskBalancer.Target> targets =
        RegionPlacer.createPool(listUsableWorkers(), placer.listSmallSiblings(deployment.job()))
            .unrestricted()
            .stream()
            .filter(placer::hasSpareCpu)
            .map(address -> requireNonNull(workers.getWorker(address)))
            .map(
                worker ->
                    new TaskBalancer.Target(
                        worker.address,
                        worker.getHeartbeat().threadCount(),
                        worker.load.getUsage()))
            .toList();
    TaskBalancer.Result result =
        new TaskBalancer(deployment.placement(), load, targets).balanceTasks();
    return result.speedup() < MIN_SPEEDUP
        ? null
        : new Move(
            result.vacated().isEmpty()
                ? new Move.Reassign(result.placement())
                : new Move.LeaveSlow(result.vacated()),
            result.relieved(),
            Move.computeGainRate(result.speedup()),
            estimateCost(WIDE_ROLLBACK_SECONDS, (double) result.movedStateBytes()));
  }

  /** Sizes the region in one step, for its input rate and for its lag. */
  private @Nullable Move planGrowth(RegionLoad load, boolean saturated) {
    double readRate = load.getReadRate();
    double rateFactor =
        readRate == 0
            ? 1
            : Math.max(1, 1 + (load.getLagGrowth() + load.getLag() / CATCH_UP_SECONDS) / readRate);
    double requiredCount =
        members.size()
            * rateFactor
            * (saturated
                ? load.findMaxUtilization() / SIZED_UTILIZATION
                : 1 / RegionLoad.SATURATION);
    // A machine whose processors or network limit the region has no room on its other workers.
    boolean needsOtherMachine = !saturated || !members.stream().allMatch(placer::hasSpareCpu);
    long spareCount =
        listUsableWorkers().stream()
            .filter(worker -> !members.contains(worker) && placer.hasSpareCpu(worker))
            .filter(
                worker ->
                    !needsOtherMachine || members.stream().noneMatch(worker::sharesMachineWith))
            .count();
    int workerCount =
        limitWorkerCount(
            (int) Math.min(Math.ceil(requiredCount), (double) (members.size() + spareCount)));
    // A task gains nothing from more than one thread.
    double speedup =
        Math.min(
            (double) Math.min(workerCount, members.size() + spareCount) / members.size(),
            saturated ? 1 / load.findMaxBusyRatio() : Double.POSITIVE_INFINITY);
    return speedup < MIN_SPEEDUP
        ? null
        : new Move(
            new Move.Grow(
                workerCount, saturated ? Double.POSITIVE_INFINITY : readRate / members.size()),
            Set.copyOf(members),
            Move.computeGainRate(speedup),
            estimateCost(RESIZE_SECONDS, load.sumTasks(task -> (double) task.stateBytes())));
  }

  /** Replaces the members on contended machines with workers of the best machines with room. */
  private @Nullable Move planRelocation(RegionLoad load) {
    List<NodeAddress> contended = members.stream().filter(placer::isContended).toList();
    double share = members.stream().mapToDouble(placer::getCpuShare).min().orElse(1);
    if (contended.isEmpty()
        || MIN_SPEEDUP * share > placer.getHistory(deployment.job()).contendedCpuShare) {
      return null;
    }
    double coreCount = load.workers().stream().mapToDouble(RegionLoad.Worker::estimateCores).sum();
    List<NodeAddress> candidates =
        listUsableWorkers().stream()
            .filter(worker -> !members.contains(worker) && placer.hasSpareCpu(worker))
            .filter(worker -> contended.stream().noneMatch(worker::sharesProcessorsWith))
            .filter(
                worker ->
                    requireNonNull(workers.getWorker(worker))
                        .load
                        .getMachine()
                        .hasSpareCores(coreCount))
            .filter(
                worker ->
                    HeapEstimate.countRequiredWorkers(
                            deployment.plan(), workers.getHeapBytes(worker))
                        <= members.size())
            .toList();
    double minTargetShare =
        Math.max(
            MIN_SPEEDUP * share,
            candidates.stream().mapToDouble(placer::getCpuShare).max().orElse(0)
                - CPU_SHARE_TOLERANCE);
    Set<NodeAddress> allowed =
        Stream.concat(
                members.stream().filter(member -> !contended.contains(member)),
                candidates.stream().filter(worker -> placer.getCpuShare(worker) >= minTargetShare))
            .collect(Collectors.toSet());
    double speedup = allowed.stream().mapToDouble(placer::getCpuShare).min().orElse(0) / share;
    // The job's wide regions then leave the new workers.
    return allowed.size() < members.size() || speedup < MIN_SPEEDUP
        ? null
        : new Move(
            new Move.LeaveContended(allowed, share),
            Set.copyOf(contended),
            Move.computeGainRate(speedup),
            estimateCost(WIDE_ROLLBACK_SECONDS, load.sumTasks(task -> (double) task.stateBytes())));
  }

  private @Nullable Move planShrinking(RegionLoad load) {
    int workerCount = limitWorkerCount(Math.ceilDiv(members.size(), 2));
    double maxReadRate = placer.getHistory(deployment.job()).maxReadRate;
    return workerCount < members.size()
            && load.findMaxUtilization() <= UNDERUSE_UTILIZATION
            && load.getReadRate() / workerCount < RegionLoad.SATURATION * maxReadRate
        ? new Move(
            new Move.Shrink(workerCount),
            Set.copyOf(members),
            SHRINK_GAIN_RATE,
            estimateCost(RESIZE_SECONDS, load.sumTasks(task -> (double) task.stateBytes())))
        : null;
  }

  private int limitWorkerCount(int workerCount) {
    return placer.limitWorkerCount(
        deployment.job(), deployment.plan(), workerCount, members.getFirst());
  }

  private List<NodeAddress> listUsableWorkers() {
    return placer.selectUsableWorkers(
        deployment.job(), deployment.plan(), workers.listAvailableAddresses());
  }

  private static double estimateCost(double rollbackSeconds, double movedStateBytes) {
    return rollbackSeconds + movedStateBytes / LOADED_BYTES_PER_SECOND;
  }
}
