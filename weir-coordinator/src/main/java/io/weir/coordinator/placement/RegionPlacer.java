package io.weir.coordinator.placement;

import io.weir.coordinator.health.MachineLoad;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.WriteGroups;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers of each region. A small region runs on few, since a checkpoint waits for the
 * slowest of them, and the job's other regions keep off those where the cluster is large enough.
 */
public final class RegionPlacer {
  private static final int ALWAYS_SMALL_PARALLELISM = 8;
  private static final int MAX_TASKS_PER_THREAD = 4;

  /** A younger worker may still load its state and compile its code. */
  private static final long WARM_UP_MILLIS = 30_000;

  private final WorkerTable workerTable;
  private final ReplicatedState state;

  private final Map<String, PlacementHistory> historiesByRegionId = new HashMap<>();

  /** By job name: when an attempt of one of its small regions last started. */
  private final Map<String, Long> smallStartMillis = new HashMap<>();

  /**
   * By region id: the workers that {@code ConnectionProber} has found to lack one of its servers.
   */
  private final Map<String, Set<NodeAddress>> disconnectedWorkers = new HashMap<>();

  public RegionPlacer(WorkerTable workerTable, ReplicatedState state) {
    this.workerTable = workerTable;
    this.state = state;
  }

  public static boolean isSmall(Deployment deployment) {
    return isSmall(deployment.job(), deployment.plan());
  }

  public static boolean isSmall(JobSpec spec, JobPlan plan) {
    return spec.region().isDeclared()
        && getParallelism(plan) <= Math.max(ALWAYS_SMALL_PARALLELISM, spec.parallelism() / 2);
  }

  /** Returns the largest task count of a source or keyed operator. */
  static int getParallelism(JobPlan plan) {
    return plan.vertices().stream()
        .filter(vertex -> vertex.kind() != JobPlan.VertexKind.SINK)
        .mapToInt(JobPlan.Vertex::parallelism)
        .max()
        .orElse(1);
  }

  void recordSmallStart(JobSpec spec) {
    smallStartMillis.put(spec.name(), workerTable.getMillis());
  }

  boolean hasSmallStartWithin(JobSpec spec, long durationMillis) {
    Long startMillis = smallStartMillis.get(spec.name());
    return startMillis != null && workerTable.getMillis() - startMillis < durationMillis;
  }

  PlacementHistory getHistory(JobSpec spec) {
    return historiesByRegionId.computeIfAbsent(spec.id(), _ -> new PlacementHistory());
  }

  /** Returns false if the worker stalls, or its threads already wait for processors. */
  boolean hasSpareCpu(NodeAddress address) {
    return workerTable.getWorker(address) instanceof WorkerTable.Worker worker
        && !worker.load.hasRecentStall(workerTable.getMillis())
        && worker.load.getUsage().cpuShare() >= MovePlanner.MIN_TARGET_CPU_SHARE;
  }

  /** See {@link MachineLoad#getCpuShare}. */
  double getCpuShare(NodeAddress address) {
    return workerTable.getWorker(address) instanceof WorkerTable.Worker worker
        ? worker.load.getMachine().getCpuShare()
        : 1;
  }

  boolean isContended(NodeAddress address) {
    return getCpuShare(address) < MachineLoad.MIN_CPU_SHARE;
  }

  private boolean hasHighStealTime(NodeAddress address) {
    return workerTable.getWorker(address) instanceof WorkerTable.Worker worker
        && worker.load.getMachine().hasHighStealTime();
  }

  public void markDisconnected(JobSpec spec, NodeAddress worker) {
    disconnectedWorkers.computeIfAbsent(spec.id(), _ -> new HashSet<>()).add(worker);
  }

  public void markConnected(JobSpec spec, NodeAddress worker) {
    Set<NodeAddress> workers = disconnectedWorkers.get(spec.id());
    if (workers != null) {
      workers.remove(worker);
    }
  }

  public Set<NodeAddress> listDisconnected(JobSpec spec) {
    return Set.copyOf(disconnectedWorkers.getOrDefault(spec.id(), Set.of()));
  }

  /** Returns the disconnected workers, or none if no other worker is available. */
  public Set<NodeAddress> listAvoided(JobSpec spec) {
    Set<NodeAddress> disconnected = listDisconnected(spec);
    return disconnected.isEmpty() || disconnected.containsAll(workerTable.listAvailableAddresses())
        ? Set.of()
        : disconnected;
  }

  /** Returns those of {@code workers} that can run the region {@code spec} together. */
  List<NodeAddress> selectUsableWorkers(JobSpec spec, JobPlan plan, List<NodeAddress> workers) {
    Set<NodeAddress> avoided = listAvoided(spec);
    return Placer.selectWorkers(
        plan, workers.stream().filter(worker -> !avoided.contains(worker)).toList());
  }

  /** Returns the deployments of the job's small regions other than {@code spec}. */
  public List<Deployment> listSmallSiblings(JobSpec spec) {
    return streamSiblings(spec).filter(RegionPlacer::isSmall).toList();
  }

  /** Returns the deployments of the job's regions that are not small, other than {@code spec}. */
  List<Deployment> listWideSiblings(JobSpec spec) {
    return streamSiblings(spec).filter(other -> !isSmall(other)).toList();
  }

  /** Returns the deployments of the job's declared regions other than {@code spec}. */
  List<Deployment> listDeclaredSiblings(JobSpec spec) {
    return streamSiblings(spec).filter(other -> other.job().region().isDeclared()).toList();
  }

  private Stream<Deployment> streamSiblings(JobSpec spec) {
    return streamDeployments()
        .filter(
            other -> other.job().name().equals(spec.name()) && !other.job().id().equals(spec.id()));
  }

  /** Returns those of {@code workers} that a region which is not small can use. */
  static WorkerPool createPool(List<NodeAddress> workers, List<Deployment> siblings) {
    return WorkerPool.excludeReserved(workers, listReserved(siblings));
  }

  /**
   * Returns {@code pool} without the small regions' workers that are no {@code members}, if the
   * other heaps hold the tasks. Loading and compiling there would delay the small region, so only
   * {@link PlacementController} adds such a worker, once it has measured room.
   */
  WorkerPool omitReserved(
      JobPlan plan, WorkerPool pool, Set<NodeAddress> members, List<Deployment> siblings) {
    var omitted = new HashSet<>(listReserved(siblings));
    omitted.removeAll(members);
    WorkerPool remaining = pool.removeWorkers(omitted);
    List<NodeAddress> workers = remaining.listWorkers();
    return workers.size() < countRequiredWorkers(plan, workers) ? pool : remaining;
  }

  /**
   * Returns null if no worker is available.
   *
   * @param siblings the deployments of the job's other regions
   * @param rebalance false to leave the tasks of {@code previous} on its available workers
   */
  public @Nullable Placement placeRegion(
      JobSpec spec,
      JobPlan plan,
      List<Deployment> siblings,
      @Nullable Deployment previous,
      boolean rebalance) {

    List<NodeAddress> workers =
        selectUsableWorkers(spec, plan, workerTable.listAvailableAddresses());
    if (workers.isEmpty()) {
      return null;
    }
    Set<NodeAddress> members =
        previous == null ? Set.of() : Set.copyOf(previous.placement().workers());
    boolean small = isSmall(spec, plan);
    Move.Change change = previous == null ? null : getHistory(spec).findChange(previous.attempt());
    int workerCount =
        switch (change) {
          case Move.Grow grow -> grow.workerCount();
          case Move.Shrink shrink -> shrink.workerCount();
          case null, default -> members.size();
        };
    if (change instanceof Move.LeaveContended(Set<NodeAddress> allowed, _)
        && small
        && workers.stream().filter(allowed::contains).count() >= members.size()) {
      workers = workers.stream().filter(allowed::contains).toList();
    }
    WorkerPool pool =
        small
            ? new WorkerPool(
                selectFewWorkers(spec, plan, workers, members, listReserved(siblings), workerCount),
                List.of())
            : createPool(workers, siblings);
    WorkerPool selected = small ? pool : selectIdlestWorkers(plan, pool, members);
    boolean reservationChanges =
        !listReserved(siblings).equals(listReserved(listSmallSiblings(spec)));
    Placement placement;
    if (previous == null) {
      placement = Placer.placeTasks(plan, selected, null);
    } else if (change instanceof Move.Reassign(Placement reassigned)
        && !reservationChanges
        && plan.hasSameTasks(previous.plan())) {
      placement = Placer.placeTasks(plan, pool, reassigned);
    } else if (small || rebalance || reservationChanges || !plan.hasSameTasks(previous.plan())) {
      placement = Placer.rebalanceTasks(plan, selected, previous.plan(), previous.placement());
    } else {
      List<NodeAddress> survivors = workers.stream().filter(members::contains).toList();
      WorkerPool targets =
          selectIdlestWorkers(plan, omitReserved(plan, pool, members, siblings), members);
      placement = Placer.placeTasks(plan, targets.addRestricted(survivors), previous.placement());
    }
    return WriteGroups.assignObjects(placement, spec, plan);
  }

  /**
   * Returns how many of {@code workers} a region that is not small spreads over. A sink's shards
   * add a worker only for lack of heap: each worker costs a write in every checkpoint, and a shard
   * does less for a record than its producer. See journal/many-jobs.md.
   */
  int countUsefulWorkers(JobPlan plan, List<NodeAddress> workers) {
    int producerCount =
        plan.vertices().stream()
            .filter(vertex -> vertex.kind() != JobPlan.VertexKind.SINK)
            .mapToInt(JobPlan.Vertex::parallelism)
            .sum();
    return Math.min(workers.size(), Math.max(producerCount, countRequiredWorkers(plan, workers)));
  }

  /** Returns how many of the smallest heap among {@code workers} hold the tasks. */
  private int countRequiredWorkers(JobPlan plan, List<NodeAddress> workers) {
    return HeapEstimate.countRequiredWorkers(
        plan, workers.stream().mapToLong(workerTable::getHeapBytes).min().orElse(0));
  }

  /**
   * Returns {@code pool} without the workers that {@code plan} has no use for. It keeps {@code
   * members}, and then those with the fewest tasks, apart from the small regions of all jobs.
   */
  private WorkerPool selectIdlestWorkers(JobPlan plan, WorkerPool pool, Set<NodeAddress> members) {
    List<NodeAddress> workers = pool.listWorkers();
    int workerCount = countUsefulWorkers(plan, workers);
    if (workerCount == workers.size()) {
      return pool;
    }
    Set<NodeAddress> restricted = Set.copyOf(pool.restricted());
    Set<NodeAddress> unreserved =
        Set.copyOf(createPool(workers, streamDeployments().toList()).unrestricted());
    Map<NodeAddress, Integer> taskCounts = countTasks();
    var zoneCounts = new HashMap<String, Integer>();
    var hostCounts = new HashMap<String, Integer>();
    Comparator<NodeAddress> byLoad =
        Comparator.<NodeAddress, Boolean>comparing(restricted::contains)
            .thenComparing(worker -> !members.contains(worker))
            .thenComparing(worker -> !unreserved.contains(worker))
            .thenComparingInt(worker -> taskCounts.getOrDefault(worker, 0))
            .thenComparingInt(worker -> zoneCounts.getOrDefault(worker.zone(), 0))
            .thenComparingInt(worker -> hostCounts.getOrDefault(worker.hostLabel(), 0));
    var unused = new LinkedHashSet<>(workers);
    while (unused.size() > workers.size() - workerCount) {
      NodeAddress idlest = Collections.min(unused, byLoad);
      unused.remove(idlest);
      zoneCounts.merge(idlest.zone(), 1, Integer::sum);
      hostCounts.merge(idlest.hostLabel(), 1, Integer::sum);
    }
    return pool.removeWorkers(unused);
  }

  /** Returns the one of {@code candidates} to which the tasks of a lost {@code member} go. */
  NodeAddress selectReplacement(
      Deployment deployment, NodeAddress member, List<NodeAddress> candidates) {
    Set<NodeAddress> reserved = listReserved(listSmallSiblings(deployment.job()));
    return selectFewWorkers(
            deployment.job(), deployment.plan(), candidates, Set.of(member), reserved, 1)
        .getFirst();
  }

  /**
   * Keeps the available {@code members}. A further worker is on another host than theirs, which has
   * failed or is saturated. A running region prefers one that runs a copy of its sources, whose
   * code is then compiled, unless its heap has no room for both. All lie in one zone where
   * possible, and a region that has lost every member leaves their zone, which may be failing.
   */
  private List<NodeAddress> selectFewWorkers(
      JobSpec spec,
      JobPlan plan,
      List<NodeAddress> workers,
      Set<NodeAddress> members,
      Set<NodeAddress> reserved,
      int requestedCount) {
    var usedHosts = new HashSet<String>();
    members.forEach(member -> usedHosts.add(member.hostLabel()));
    Map<NodeAddress, Integer> warmScores =
        members.isEmpty() ? Map.of() : scoreWarmWorkers(spec, plan);
    Map<NodeAddress, Integer> taskCounts = countTasks();
    Set<NodeAddress> warmedUp =
        workerTable.listStable(WARM_UP_MILLIS).stream()
            .map(worker -> worker.address)
            .collect(Collectors.toSet());
    Set<String> memberZones = members.stream().map(NodeAddress::zone).collect(Collectors.toSet());
    var selected = new ArrayList<NodeAddress>();
    Comparator<NodeAddress> preference =
        Comparator.<NodeAddress, Boolean>comparing(members::contains)
            .thenComparing(worker -> !workerTable.isStarved(worker))
            .thenComparing(
                worker ->
                    selected.isEmpty()
                        ? !memberZones.contains(worker.zone())
                        : worker.zone().equals(selected.getFirst().zone()))
            .thenComparing(this::hasSpareCpu)
            .thenComparing(worker -> !hasHighStealTime(worker))
            .thenComparing(worker -> !usedHosts.contains(worker.hostLabel()))
            .thenComparing(reserved::contains)
            .thenComparing(warmedUp::contains)
            .thenComparingInt(
                worker ->
                    warmScores.getOrDefault(worker, 0) * (isLimitedByHeap(plan, worker) ? -1 : 1))
            .thenComparingInt(worker -> -taskCounts.getOrDefault(worker, 0));
    // The first worker plans jobs and is the root of the wide regions, so a tie goes to the last.
    var candidates = new ArrayList<>(workers.reversed());
    int workerCount =
        limitWorkerCount(spec, plan, requestedCount, Collections.max(candidates, preference));
    while (selected.size() < workerCount && !candidates.isEmpty()) {
      NodeAddress best = Collections.max(candidates, preference);
      candidates.remove(best);
      usedHosts.add(best.hostLabel());
      selected.add(best);
    }
    return selected;
  }

  /**
   * Returns the nearest count of workers like {@code sample} that gives each thread from one to
   * four tasks of an operator, or the higher one whose heaps hold the tasks.
   */
  int limitWorkerCount(JobSpec spec, JobPlan plan, int workerCount, NodeAddress sample) {
    return Math.max(
        countWorkersByHeap(plan, sample),
        Math.clamp(
            Math.max(workerCount, RuntimeParameters.readSmallRegionMinWorkers(spec.parameters())),
            countWorkersByThreads(plan, sample, MAX_TASKS_PER_THREAD),
            countWorkersByThreads(plan, sample, 1)));
  }

  private boolean isLimitedByHeap(JobPlan plan, NodeAddress sample) {
    return countWorkersByHeap(plan, sample)
        > countWorkersByThreads(plan, sample, MAX_TASKS_PER_THREAD);
  }

  private int countWorkersByThreads(JobPlan plan, NodeAddress sample, int tasksPerThread) {
    return Math.ceilDiv(getParallelism(plan), tasksPerThread * workerTable.getThreadCount(sample));
  }

  private int countWorkersByHeap(JobPlan plan, NodeAddress sample) {
    return Math.min(
        getParallelism(plan),
        HeapEstimate.countRequiredWorkers(plan, workerTable.getHeapBytes(sample)));
  }

  /** A copy of a source counts by its partitions, and a sink of the job counts 1. */
  private Map<NodeAddress, Integer> scoreWarmWorkers(JobSpec spec, JobPlan plan) {
    var scores = new HashMap<NodeAddress, Integer>();
    for (Deployment region :
        streamDeployments().filter(other -> other.job().name().equals(spec.name())).toList()) {
      for (int index = 0; index < region.plan().vertices().size(); index++) {
        JobPlan.Vertex vertex = region.plan().vertices().get(index);
        int score =
            vertex.kind() == JobPlan.VertexKind.SINK
                ? 1
                : plan.findVertex(vertex.id()) >= 0 ? vertex.partitionCount() : 0;
        region.placement().workerIndexes().get(index).stream()
            .distinct()
            .map(region.placement().workers()::get)
            .forEach(worker -> scores.merge(worker, score, Integer::sum));
      }
    }
    return scores;
  }

  private Map<NodeAddress, Integer> countTasks() {
    var counts = new HashMap<NodeAddress, Integer>();
    for (Placement placement : streamDeployments().map(Deployment::placement).toList()) {
      placement.workerIndexes().stream()
          .flatMap(List::stream)
          .forEach(index -> counts.merge(placement.workers().get(index), 1, Integer::sum));
    }
    return counts;
  }

  private Stream<Deployment> streamDeployments() {
    return state.listRegions().stream()
        .map(ReplicatedState.Region::record)
        .filter(RegionRecord::isActive)
        .map(RegionRecord::deployment);
  }

  private static Set<NodeAddress> listReserved(List<Deployment> siblings) {
    return siblings.stream()
        .filter(RegionPlacer::isSmall)
        .flatMap(region -> region.placement().workers().stream())
        .collect(Collectors.toSet());
  }
}
