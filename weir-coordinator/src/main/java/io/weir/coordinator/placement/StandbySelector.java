package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.TransportScope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Chooses, for each worker of a small region, the standby that would take over its tasks. */
public final class StandbySelector {
  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final Deployment deployment;

  public StandbySelector(WorkerTable workers, RegionPlacer placer, Deployment deployment) {
    this.workers = workers;
    this.placer = placer;
    this.deployment = deployment;
  }

  /** Returns false if the region has no standby in any cluster. */
  public boolean needsStandbys() {
    return RegionPlacer.isSmall(deployment)
        && deployment.mode() == Deployment.Mode.PROCESS
        && RuntimeParameters.readStandby(deployment.job().parameters())
        && (deployment.placement().workers().size() == 1
            || deployment.plan().edges().stream()
                .allMatch(edge -> edge.scope() == TransportScope.CLUSTER));
  }

  /**
   * Returns the standbys by member. Each is on another machine than its member, and in another zone
   * where possible. Within that, one in {@code current} stays, and so does that of an earlier
   * leader or attempt.
   *
   * @param failed workers that are chosen only if no other can be
   */
  public Map<NodeAddress, NodeAddress> selectStandbys(
      Map<NodeAddress, NodeAddress> current, Set<NodeAddress> failed) {
    List<NodeAddress> members = deployment.placement().workers();
    var unused = new ArrayList<>(workers.listCompatible(deployment));
    unused.removeAll(members);
    unused.removeAll(placer.listAvoided(deployment.job()));
    unused.removeIf(
        worker ->
            HeapEstimate.countRequiredWorkers(deployment.plan(), workers.getHeapBytes(worker))
                > members.size());
    var selected = new LinkedHashMap<NodeAddress, NodeAddress>();
    for (NodeAddress member : members) {
      List<NodeAddress> candidates =
          unused.stream().filter(worker -> !worker.sharesMachineWith(member)).toList();
      candidates = narrowCandidates(candidates, worker -> !failed.contains(worker));
      candidates = narrowCandidates(candidates, worker -> !worker.zone().equals(member.zone()));
      candidates = narrowCandidates(candidates, worker -> worker.equals(current.get(member)));
      candidates = narrowCandidates(candidates, worker -> !current.containsValue(worker));
      candidates =
          narrowCandidates(
              candidates,
              worker -> workers.getKeepalives().sendsKeepalives(worker, deployment.job().id()));
      if (!candidates.isEmpty()) {
        NodeAddress standby =
            candidates.size() == 1
                ? candidates.getFirst()
                : placer.selectReplacement(deployment, member, candidates);
        selected.put(member, standby);
        unused.remove(standby);
      }
    }
    return selected;
  }

  /** Returns the {@code preferred} candidates, or all if there is none. */
  private static List<NodeAddress> narrowCandidates(
      List<NodeAddress> candidates, Predicate<NodeAddress> preferred) {
    List<NodeAddress> narrowed = candidates.stream().filter(preferred).toList();
    return narrowed.isEmpty() ? candidates : narrowed;
  }
}
