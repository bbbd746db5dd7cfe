package io.weir.coordinator.placement;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Spreads each vertex evenly over the workers. */
public final class Placer {
  private Placer() {}

  /** Returns the workers that all of the plan's transports can connect to the first one. */
  static List<NodeAddress> selectWorkers(JobPlan plan, List<NodeAddress> workers) {
    return workers.stream()
        .filter(
            worker ->
                plan.edges().stream()
                    .allMatch(edge -> canConnect(edge, workers.getFirst(), worker)))
        .toList();
  }

  /** Refuses a plan with a transport that cannot connect all {@code workers}. */
  public static void checkTransports(JobPlan plan, List<NodeAddress> workers) {
    for (JobPlan.Edge edge : plan.edges()) {
      workers.stream()
          .filter(worker -> !canConnect(edge, workers.getFirst(), worker))
          .findFirst()
          .ifPresent(
              worker -> {
                throw new RefusalException(
                    "edge %s cannot use transport=%s: it stays within one %s, and the job runs on %s of %s and %s of %s"
                        .formatted(
                            edge.name(),
                            edge.transport(),
                            edge.scope().name().toLowerCase(Locale.ROOT),
                            workers.getFirst().id(),
                            workers.getFirst().hostLabel(),
                            worker.id(),
                            worker.hostLabel()));
              });
    }
  }

  /**
   * Places the tasks. Those that {@code previous}, of the same plan, has on one of {@code workers}
   * stay there.
   */
  public static Placement placeTasks(
      JobPlan plan, List<NodeAddress> workers, @Nullable Placement previous) {
    return placeTasks(plan, new WorkerPool(workers, List.of()), previous);
  }

  public static Placement placeTasks(JobPlan plan, WorkerPool pool, @Nullable Placement previous) {
    List<NodeAddress> workers = pool.listWorkers();
    var positions = new HashMap<NodeAddress, Integer>();
    workers.forEach(worker -> positions.put(worker, positions.size()));
    var totalCounts = new int[workers.size()];
    var assignments = new int[plan.vertices().size()][];
    for (int vertex = 0; vertex < assignments.length; vertex++) {
      assignments[vertex] = new int[plan.vertices().get(vertex).parallelism()];
      for (int task = 0; task < assignments[vertex].length; task++) {
        int position =
            previous == null
                ? -1
                : positions.getOrDefault(
                    previous.workers().get(previous.getWorkerIndex(vertex, task)), -1);
        assignments[vertex][task] = position;
        if (position >= 0) {
          totalCounts[position]++;
        }
      }
    }
    Arrays.stream(assignments)
        .sorted(Comparator.comparingInt(tasks -> -tasks.length))
        .forEach(tasks -> assignTasks(tasks, totalCounts, pool));
    List<Integer> used =
        IntStream.range(0, workers.size())
            .filter(position -> totalCounts[position] > 0)
            .boxed()
            .toList();
    return new Placement(
        used.stream().map(workers::get).toList(),
        Arrays.stream(assignments)
            .map(
                tasks ->
                    Arrays.stream(tasks)
                        .mapToObj(position -> Collections.binarySearch(used, position))
                        .toList())
            .toList());
  }

  /**
   * Spreads the tasks as evenly as for a new job. Within that, each goes to the worker that had the
   * middle of its key range in {@code previous}.
   */
  static Placement rebalanceTasks(
      JobPlan plan, List<NodeAddress> workers, JobPlan previousPlan, Placement previous) {
    return rebalanceTasks(plan, new WorkerPool(workers, List.of()), previousPlan, previous);
  }

  static Placement rebalanceTasks(
      JobPlan plan, WorkerPool pool, JobPlan previousPlan, Placement previous) {
    Placement even = placeTasks(plan, pool, null);
    List<String> previousIds = previousPlan.vertices().stream().map(JobPlan.Vertex::id).toList();
    int[] evenIndexes = previous.workers().stream().mapToInt(even.workers()::indexOf).toArray();
    var workerIndexes = new ArrayList<List<Integer>>();
    for (int vertex = 0; vertex < plan.vertices().size(); vertex++) {
      int previousVertex = previousIds.indexOf(plan.vertices().get(vertex).id());
      List<Integer> slots = even.workerIndexes().get(vertex);
      workerIndexes.add(
          previousVertex < 0
              ? slots
              : assignSlots(
                  slots,
                  previous.workerIndexes().get(previousVertex).stream()
                      .map(index -> evenIndexes[index])
                      .toList()));
    }
    return new Placement(even.workers(), workerIndexes);
  }

  /**
   * Returns a permutation of {@code slots} that keeps tasks with their {@code previousOwners} while
   * those have slots.
   */
  private static List<Integer> assignSlots(List<Integer> slots, List<Integer> previousOwners) {
    var freeCounts = new TreeMap<Integer, Integer>();
    slots.forEach(slot -> freeCounts.merge(slot, 1, Integer::sum));
    var owners = new int[slots.size()];
    for (int task = 0; task < owners.length; task++) {
      int owner = previousOwners.get((2 * task + 1) * previousOwners.size() / (2 * owners.length));
      owners[task] = freeCounts.merge(owner, -1, Integer::sum) >= 0 ? owner : -1;
    }
    var freeSlots = new ArrayDeque<Integer>();
    freeCounts.forEach(
        (slot, count) -> freeSlots.addAll(Collections.nCopies(Math.max(0, count), slot)));
    return Arrays.stream(owners)
        .mapToObj(owner -> owner >= 0 ? owner : freeSlots.removeFirst())
        .toList();
  }

  /**
   * Gives each unplaced task of one vertex to the worker with the fewest of them, preferring idle
   * workers, and then zones and hosts with few.
   */
  private static void assignTasks(int[] tasks, int[] totalCounts, WorkerPool pool) {
    List<NodeAddress> workers = pool.listWorkers();
    var counts = new int[workers.size()];
    var zoneCounts = new HashMap<String, Integer>();
    var hostCounts = new HashMap<String, Integer>();
    Arrays.stream(tasks).filter(position -> position >= 0).forEach(position -> counts[position]++);
    Comparator<Integer> byLoad =
        Comparator.<Integer, Boolean>comparing(
                position -> position >= pool.unrestricted().size() && totalCounts[position] > 0)
            .thenComparingInt(position -> counts[position])
            .thenComparingInt(position -> totalCounts[position])
            .thenComparingInt(position -> zoneCounts.getOrDefault(workers.get(position).zone(), 0))
            .thenComparingInt(
                position -> hostCounts.getOrDefault(workers.get(position).hostLabel(), 0));
    for (int task = 0; task < tasks.length; task++) {
      if (tasks[task] < 0) {
        tasks[task] = IntStream.range(0, counts.length).boxed().min(byLoad).orElseThrow();
        counts[tasks[task]]++;
        totalCounts[tasks[task]]++;
        zoneCounts.merge(workers.get(tasks[task]).zone(), 1, Integer::sum);
        hostCounts.merge(workers.get(tasks[task]).hostLabel(), 1, Integer::sum);
      }
    }
  }

  private static boolean canConnect(JobPlan.Edge edge, NodeAddress first, NodeAddress second) {
    return switch (edge.scope()) {
      case PROCESS -> first.equals(second);
      case HOST -> first.hostLabel().equals(second.hostLabel());
      case CLUSTER -> true;
    };
  }
}
