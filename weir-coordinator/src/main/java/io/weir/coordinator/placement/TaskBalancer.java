package io.weir.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.health.WorkerLoad;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves the tasks of a wide region, heaviest first, from its busiest worker to those with room. A
 * task's demand is its busy time divided by its worker's slowdown, so a hot key moves with the task
 * and a slow machine does not.
 */
final class TaskBalancer {
  /** The utilization below which a worker gives up no task. */
  private static final double TARGET_UTILIZATION = 0.6;

  /** The slowdown from which a worker gives up all tasks, since a checkpoint waits for each. */
  private static final double MIN_VACATED_SLOWDOWN = 3;

  private static final int MAX_MOVED_TASK_COUNT = 256;
  private static final double MIN_RECORD_RATE = 20;
  private static final double UNEVEN_SIZE_RATIO = 3;
  private static final double MIN_UNEVEN_BYTE_RATE = 1024 * 1024;

  /** A worker that can take tasks. */
  record Target(NodeAddress address, int threadCount, WorkerLoad.Usage usage) {}

  /**
   * The outcome.
   *
   * @param speedup the ratio of the largest utilization before to that after
   * @param vacated the workers that are left without a task
   */
  record Result(
      Placement placement,
      double speedup,
      Set<NodeAddress> relieved,
      Set<NodeAddress> vacated,
      long movedStateBytes) {}

  /** {@code threads} is the task's busy ratio on a worker of normal speed. */
  private record Demand(RegionLoad.Task task, double threads) {}

  /** One worker in the placement under construction. */
  private static final class Bin {
    final Target worker;
    final double slowdown;

    /** The threads that other regions occupy. */
    final double otherThreads;

    final List<Demand> demands;

    Bin(Target worker, double slowdown, List<RegionLoad.Task> tasks) {
      this.worker = worker;
      this.slowdown = slowdown;
      demands =
          tasks.stream()
              .map(task -> new Demand(task, task.busyRatio() / slowdown))
              .collect(Collectors.toCollection(ArrayList::new));
      otherThreads =
          Math.max(
              0,
              worker.usage().runnableThreads()
                  - tasks.stream().mapToDouble(RegionLoad.Task::busyRatio).sum());
    }

    /** One task occupies at most one thread, so it can saturate a worker whose others are idle. */
    double computeUtilization(double addedThreads) {
      double sum = addedThreads;
      double max = addedThreads;
      for (Demand demand : demands) {
        sum += demand.threads();
        max = Math.max(max, demand.threads());
      }
      return Math.max((otherThreads + slowdown * sum) / worker.threadCount(), slowdown * max);
    }

    double computeUtilization() {
      return demands.isEmpty() ? 0 : computeUtilization(0);
    }

    /** The wait for a processor ends with the load that causes it, unlike a slow machine. */
    boolean isSlow() {
      return slowdown * worker.usage().cpuShare() >= MIN_VACATED_SLOWDOWN;
    }
  }

  private final Placement current;
  private final List<Bin> bins = new ArrayList<>();
  private final List<Bin> targets = new ArrayList<>();
  private final List<List<Integer>> workerIndexes = new ArrayList<>();
  private final Set<NodeAddress> relieved = new HashSet<>();
  private long movedStateBytes;

  TaskBalancer(Placement current, RegionLoad load, List<Target> candidates) {
    this.current = current;
    Map<Integer, Double> normalTimes =
        hasUnevenRecordSizes(load)
            ? Map.of()
            : computeMedians(load, task -> task.busyRatio() / task.recordRate());
    Set<NodeAddress> allowed = candidates.stream().map(Target::address).collect(Collectors.toSet());
    for (RegionLoad.Worker worker : load.workers()) {
      var member =
          new Target(current.workers().get(bins.size()), worker.threadCount(), worker.usage());
      bins.add(new Bin(member, computeSlowdown(worker, normalTimes), worker.tasks()));
    }
    Set<NodeAddress> members = Set.copyOf(current.workers());
    candidates.stream()
        .filter(candidate -> !members.contains(candidate.address()))
        .forEach(candidate -> bins.add(new Bin(candidate, 1, List.of())));
    bins.stream()
        .filter(bin -> allowed.contains(bin.worker.address()) && !bin.isSlow())
        .forEach(targets::add);
    current.workerIndexes().forEach(indexes -> workerIndexes.add(new ArrayList<>(indexes)));
  }

  /** Call it once. The result's placement may list workers without a task. */
  Result balanceTasks() {
    double initialUtilization = findBusiest().computeUtilization();
    Bin source = findBusiest();
    for (int count = 0; count < MAX_MOVED_TASK_COUNT && moveTask(source); count++) {
      source = source.isSlow() && !source.demands.isEmpty() ? source : findBusiest();
    }
    return new Result(
        new Placement(bins.stream().map(bin -> bin.worker.address()).toList(), workerIndexes),
        relieved.isEmpty() ? 1 : initialUtilization / findBusiest().computeUtilization(),
        relieved,
        bins.subList(0, current.workers().size()).stream()
            .filter(bin -> bin.demands.isEmpty())
            .map(bin -> bin.worker.address())
            .filter(relieved::contains)
            .collect(Collectors.toSet()),
        movedStateBytes);
  }

  private Bin findBusiest() {
    return Collections.max(bins, Comparator.comparingDouble(Bin::computeUtilization));
  }

  /** A worker that is not slow keeps a task, or the region would spread onto it again. */
  private boolean moveTask(Bin source) {
    if (!source.isSlow()
        && (source.demands.size() <= 1 || source.computeUtilization() <= TARGET_UTILIZATION)) {
      return false;
    }
    source.demands.sort(Comparator.comparingDouble(Demand::threads).reversed());
    for (Demand demand : source.demands) {
      if (selectTarget(source, demand) instanceof Bin target) {
        source.demands.remove(demand);
        target.demands.add(demand);
        workerIndexes
            .get(demand.task().vertexIndex())
            .set(demand.task().taskIndex(), bins.indexOf(target));
        relieved.add(source.worker.address());
        movedStateBytes += demand.task().stateBytes();
        return true;
      }
    }
    return false;
  }

  /** Prefers the task's zone, so that the region stays spread over the zones. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Bin selectTarget(Bin source, Demand demand) {
    double limit =
        source.isSlow()
            ? RegionLoad.SATURATION
            : Math.min(RegionLoad.SATURATION, source.computeUtilization());
    String zone = source.worker.address().zone();
    return targets.stream()
        .filter(bin -> bin != source && bin.computeUtilization(demand.threads()) < limit)
        .min(
            Comparator.<Bin, Boolean>comparing(bin -> !bin.worker.address().zone().equals(zone))
                .thenComparingDouble(bin -> bin.computeUtilization(demand.threads())))
        .orElse(null);
  }

  /**
   * Compares the time per record of a worker's tasks with that of the same vertices' others. The
   * lower median ignores one expensive task among normal ones.
   */
  private static double computeSlowdown(
      RegionLoad.Worker worker, Map<Integer, Double> normalTimes) {
    double[] ratios =
        worker.tasks().stream()
            .filter(task -> task.recordRate() >= MIN_RECORD_RATE)
            .filter(task -> normalTimes.getOrDefault(task.vertexIndex(), 0.0) > 0)
            .mapToDouble(
                task ->
                    task.busyRatio()
                        / task.recordRate()
                        / requireNonNull(normalTimes.get(task.vertexIndex())))
            .toArray();
    return ratios.length == 0 ? 1 : Math.max(1, computeLowerMedian(ratios));
  }

  /** Large records slow their producer's and their consumers' workers, and move with the tasks. */
  private static boolean hasUnevenRecordSizes(RegionLoad load) {
    ToDoubleFunction<RegionLoad.Task> recordBytes =
        task -> task.outputByteRate() / task.recordRate();
    Map<Integer, Double> normalBytes = computeMedians(load, recordBytes);
    return load.listTasks().stream()
        .filter(task -> task.recordRate() >= MIN_RECORD_RATE)
        .anyMatch(
            task ->
                task.outputByteRate() >= MIN_UNEVEN_BYTE_RATE
                    && recordBytes.applyAsDouble(task)
                        > UNEVEN_SIZE_RATIO * requireNonNull(normalBytes.get(task.vertexIndex())));
  }

  /** Returns each vertex's lower median, which is the normal worker's if there are only two. */
  private static Map<Integer, Double> computeMedians(
      RegionLoad load, ToDoubleFunction<RegionLoad.Task> measure) {
    return load.listTasks().stream()
        .filter(task -> task.recordRate() >= MIN_RECORD_RATE)
        .collect(
            Collectors.groupingBy(
                RegionLoad.Task::vertexIndex,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    tasks -> computeLowerMedian(tasks.stream().mapToDouble(measure).toArray()))));
  }

  private static double computeLowerMedian(double[] values) {
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
