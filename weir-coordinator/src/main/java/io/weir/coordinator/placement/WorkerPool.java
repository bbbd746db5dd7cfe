package io.weir.coordinator.placement;

import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The workers that can take a region's tasks.
 *
 * @param restricted workers that receive a task only while they have none
 */
record WorkerPool(List<NodeAddress> unrestricted, List<NodeAddress> restricted) {
  private static final int MIN_WORKERS_PER_RESERVED_WORKER = 3;
  private static final int MIN_WORKERS_PER_WORKER_OF_RESERVED_HOST = 5;

  /**
   * Omits the {@code reserved} workers if they are at most a third of {@code workers}. If their
   * hosts have at most a fifth, it also restricts the other workers there, so that a job still uses
   * every worker.
   */
  static WorkerPool excludeReserved(List<NodeAddress> workers, Set<NodeAddress> reserved) {
    List<NodeAddress> omitted = workers.stream().filter(reserved::contains).toList();
    if (omitted.size() * MIN_WORKERS_PER_RESERVED_WORKER > workers.size()) {
      return new WorkerPool(workers, List.of());
    }
    Set<String> reservedHosts =
        omitted.stream().map(NodeAddress::hostLabel).collect(Collectors.toSet());
    Predicate<NodeAddress> onReservedHost = worker -> reservedHosts.contains(worker.hostLabel());
    boolean restrictsHosts =
        workers.stream().filter(onReservedHost).count() * MIN_WORKERS_PER_WORKER_OF_RESERVED_HOST
            <= workers.size();
    var unrestricted = new ArrayList<NodeAddress>();
    var restricted = new ArrayList<NodeAddress>();
    for (NodeAddress worker : workers) {
      if (!reserved.contains(worker)) {
        (restrictsHosts && onReservedHost.test(worker) ? restricted : unrestricted).add(worker);
      }
    }
    return new WorkerPool(unrestricted, restricted);
  }

  /** Returns this pool, with those of {@code workers} that it lacks as restricted ones. */
  WorkerPool addRestricted(List<NodeAddress> workers) {
    var all = new LinkedHashSet<>(restricted);
    all.addAll(workers);
    unrestricted.forEach(all::remove);
    return new WorkerPool(unrestricted, List.copyOf(all));
  }

  WorkerPool removeWorkers(Set<NodeAddress> workers) {
    Predicate<NodeAddress> kept = worker -> !workers.contains(worker);
    return new WorkerPool(
        unrestricted.stream().filter(kept).toList(), restricted.stream().filter(kept).toList());
  }

  /**
   * Returns true if {@code placement} uses only this pool, with one task on each restricted worker.
   */
  boolean allowsPlacement(Placement placement) {
    Set<NodeAddress> unrestrictedSet = Set.copyOf(unrestricted);
    var unused = new HashSet<>(restricted);
    return placement.workerIndexes().stream()
        .flatMap(List::stream)
        .map(placement.workers()::get)
        .filter(worker -> !unrestrictedSet.contains(worker))
        .allMatch(unused::remove);
  }

  /** Returns all workers, the unrestricted ones first. */
  List<NodeAddress> listWorkers() {
    return Stream.concat(unrestricted.stream(), restricted.stream()).toList();
  }
}
