package io.weir.coordinator.health;

import io.weir.coordinator.health.WorkerTable.Worker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The pairs of live workers that cannot reach each other. */
final class ConflictGraph {
  private final Map<Worker, Set<Worker>> conflicts = new LinkedHashMap<>();
  private final Map<Worker, Integer> linkCounts = new HashMap<>();

  /** {@code linkCount} is the number of workers to which {@code reporter} has links. */
  void addConflict(Worker reporter, Worker suspect, int linkCount) {
    conflicts.computeIfAbsent(reporter, _ -> new LinkedHashSet<>()).add(suspect);
    conflicts.computeIfAbsent(suspect, _ -> new LinkedHashSet<>()).add(reporter);
    linkCounts.put(reporter, linkCount);
  }

  /**
   * Removes workers until no conflict is left, and returns them in that order. Each has the largest
   * share of failing links, and so is on the smaller side of a partition. The largest number of
   * them would select the root or a relay, which have the most links on either side.
   */
  List<Worker> removeConflicts() {
    var removed = new ArrayList<Worker>();
    while (!conflicts.isEmpty()) {
      Worker worker =
          conflicts.keySet().stream()
              .max(
                  Comparator.comparingDouble(this::computeFailingShare)
                      .thenComparingInt(this::countConflicts)
                      .thenComparing(linkCounts::containsKey))
              .orElseThrow();
      removed.add(worker);
      conflicts.remove(worker);
      conflicts.values().forEach(peers -> peers.remove(worker));
      conflicts.values().removeIf(Set::isEmpty);
    }
    return removed;
  }

  /** Only its peers report a worker whose port is blocked, so all its known links fail. */
  private double computeFailingShare(Worker worker) {
    return (double) countConflicts(worker)
        / Math.max(countConflicts(worker), linkCounts.getOrDefault(worker, 0));
  }

  private int countConflicts(Worker worker) {
    return conflicts.getOrDefault(worker, Set.of()).size();
  }
}
