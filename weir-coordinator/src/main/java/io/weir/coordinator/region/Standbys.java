package io.weir.coordinator.region;

import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.placement.StandbySelector;
import io.weir.coordinator.planning.RegionChange;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.WriteGroups;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The standbys of one attempt: workers that keep preparing its successor, in case a member fails.
 * They are in no record. A later leader knows them by their keepalives.
 */
final class Standbys {
  private static final long MIN_PAUSE_MILLIS = 1000;

  /** Shorter than the lifetime of what a round has loaded. */
  private static final long MAX_PAUSE_MILLIS = 25_000;

  /** A round uses two threads, so this keeps a standby below half a core. */
  private static final int PAUSE_PER_ROUND_TIME = 3;

  /** A longer round shows that the store is slow, or that a failover would be. */
  private static final long OVERDUE_ROUND_MILLIS = 3000;

  private static final int MAX_FAILURE_COUNT = 3;

  /** A worker's failures can be the store's, so it gets another trial after this time. */
  private static final long FAILURE_LIFETIME_MILLIS = 120_000;

  /** The consecutive rounds that a worker has failed. */
  private record Failures(int roundCount, long expiryMillis) {}

  private final WorkerTable workers;
  private final WorkerLinks links;
  private final StandbySelector selector;
  private final Preparer preparer;
  private final Deployment deployment;
  private final boolean needed;

  private final Map<NodeAddress, Failures> failuresByWorker = new HashMap<>();

  /** True if the leader could not read the store in the last round, so a failover would be slow. */
  private boolean lacksBase;

  private Map<NodeAddress, NodeAddress> standbyByMember = Map.of();
  private long nextRoundMillis = Long.MIN_VALUE;

  /** {@link Long#MAX_VALUE} between rounds. */
  private long overdueMillis = Long.MAX_VALUE;

  Standbys(
      WorkerTable workers,
      WorkerLinks links,
      StandbySelector selector,
      Preparer preparer,
      Deployment deployment) {
    this.workers = workers;
    this.links = links;
    this.selector = selector;
    this.preparer = preparer;
    this.deployment = deployment;
    needed = selector.needsStandbys();
  }

  /** Chooses the standbys and starts their next round, when that is due. */
  void advanceRounds() {
    if (!needed || workers.getMillis() < nextRoundMillis || !preparer.hasCheckpoint()) {
      return;
    }
    failuresByWorker.values().removeIf(failures -> failures.expiryMillis() < workers.getMillis());
    standbyByMember = selector.selectStandbys(standbyByMember, listFailedWorkers());
    nextRoundMillis = Long.MAX_VALUE;
    overdueMillis = workers.getMillis() + OVERDUE_ROUND_MILLIS;
    var _ =
        preparer
            .runRound(RegionChange.keepDeployment(deployment), replaceMembers(_ -> true))
            .thenAccept(this::finishRound);
  }

  /** Returns the standbys that have prepared the region. */
  List<NodeAddress> listPrepared() {
    return standbyByMember.values().stream().filter(this::isPrepared).toList();
  }

  /** Returns a member that has exceeded the short timeout which its standby allows, or null. */
  @Nullable NodeAddress findSilentMember() {
    if (lacksBase || workers.getMillis() > overdueMillis) {
      return null;
    }
    return standbyByMember.entrySet().stream()
        .filter(
            pair -> isPrepared(pair.getValue()) && !failuresByWorker.containsKey(pair.getValue()))
        .filter(
            pair -> workers.getKeepalives().sendsKeepalives(pair.getKey(), deployment.job().id()))
        .filter(pair -> workers.getKeepalives().isSilent(pair.getKey(), pair.getValue()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the placement in which prepared standbys replace the members that are not {@code
   * usable}. Returns null if there is no such member, or one lacks a standby.
   */
  @Nullable Placement findFailoverPlacement(Set<NodeAddress> usable) {
    Placement placement =
        replaceMembers(
            member ->
                !usable.contains(member)
                    && standbyByMember.get(member) instanceof NodeAddress standby
                    && isPrepared(standby));
    return placement.workers().equals(deployment.placement().workers())
            || !usable.containsAll(placement.workers())
        ? null
        : placement;
  }

  private void finishRound(Map<NodeAddress, Preparer.Result> results) {
    long roundMillis =
        results.values().stream()
            .filter(Preparer.Result::succeeded)
            .mapToLong(Preparer.Result::durationMillis)
            .max()
            .orElse(0);
    nextRoundMillis =
        workers.getMillis()
            + Math.clamp(PAUSE_PER_ROUND_TIME * roundMillis, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
    overdueMillis = Long.MAX_VALUE;
    lacksBase = results.values().stream().anyMatch(result -> !result.requested());
    if (lacksBase) {
      return;
    }
    byte[] request = new ControlMessage.RequestKeepalives(deployment.job().id()).encodeMessage();
    standbyByMember.forEach(
        (member, standby) -> {
          if (results.get(standby) instanceof Preparer.Result result && result.succeeded()) {
            failuresByWorker.remove(standby);
            Stream.of(member, standby).forEach(worker -> links.sendMessage(worker, request));
          } else {
            failuresByWorker.put(
                standby,
                new Failures(
                    countFailures(standby) + 1, workers.getMillis() + FAILURE_LIFETIME_MILLIS));
          }
        });
  }

  private boolean isPrepared(NodeAddress standby) {
    return workers.getKeepalives().sendsKeepalives(standby, deployment.job().id())
        && countFailures(standby) < MAX_FAILURE_COUNT;
  }

  private int countFailures(NodeAddress worker) {
    return failuresByWorker.get(worker) instanceof Failures failures ? failures.roundCount() : 0;
  }

  private Set<NodeAddress> listFailedWorkers() {
    return failuresByWorker.keySet().stream()
        .filter(worker -> countFailures(worker) >= MAX_FAILURE_COUNT)
        .collect(Collectors.toSet());
  }

  private Placement replaceMembers(Predicate<NodeAddress> replaced) {
    Placement current = deployment.placement();
    var placement =
        new Placement(
            current.workers().stream()
                .map(
                    member ->
                        replaced.test(member)
                            ? standbyByMember.getOrDefault(member, member)
                            : member)
                .toList(),
            current.workerIndexes());
    return WriteGroups.assignObjects(placement, deployment.job(), deployment.plan());
  }
}
