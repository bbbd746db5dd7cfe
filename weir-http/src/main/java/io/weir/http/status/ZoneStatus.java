package io.weir.http.status;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * One zone, and what its loss would leave.
 *
 * @param coordinatorCount its replicas that have caught up
 * @param workerCount its available workers
 * @param keepsMajority true if the replicas of other zones that have caught up are a majority
 * @param remainingThreads the event-loop threads of the available workers of other zones
 * @param requiredThreads the busy threads of all workers
 * @param survivable true if a majority remains, and more threads than are required
 */
public record ZoneStatus(
    String name,
    int coordinatorCount,
    int workerCount,
    boolean keepsMajority,
    int remainingThreads,
    double requiredThreads,
    boolean survivable) {
  /**
   * Returns the declared zones by name. A node without a zone may lie in any, so it never counts as
   * remaining.
   */
  public static List<ZoneStatus> listZones(
      List<ReplicaStatus> replicas, List<WorkerStatus> workers) {
    return Stream.concat(
            replicas.stream().map(ReplicaStatus::zone), workers.stream().map(WorkerStatus::zone))
        .filter(zone -> !zone.equals(NodeAddress.NO_ZONE))
        .distinct()
        .sorted()
        .map(zone -> describeZone(zone, replicas, workers))
        .toList();
  }

  private static ZoneStatus describeZone(
      String name, List<ReplicaStatus> replicas, List<WorkerStatus> workers) {
    List<String> replicaZones =
        replicas.stream().filter(ReplicaStatus::caughtUp).map(ReplicaStatus::zone).toList();
    List<WorkerStatus> available = workers.stream().filter(WorkerStatus::available).toList();
    boolean keepsMajority =
        2 * replicaZones.stream().filter(zone -> isOtherZone(zone, name)).count() > replicas.size();
    int remainingThreads =
        available.stream()
            .filter(worker -> isOtherZone(worker.zone(), name))
            .mapToInt(WorkerStatus::threadCount)
            .sum();
    double requiredThreads =
        Math.rint(workers.stream().mapToDouble(WorkerStatus::busyThreads).sum() * 100) / 100;
    return new ZoneStatus(
        name,
        (int) replicaZones.stream().filter(name::equals).count(),
        (int) available.stream().map(WorkerStatus::zone).filter(name::equals).count(),
        keepsMajority,
        remainingThreads,
        requiredThreads,
        keepsMajority && remainingThreads > requiredThreads);
  }

  private static boolean isOtherZone(String zone, String lostZone) {
    return !zone.equals(lostZone) && !zone.equals(NodeAddress.NO_ZONE);
  }
}
