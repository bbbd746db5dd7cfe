package io.weir.coordinator.health;

import static io.weir.coordinator.health.WorkerTable.MAX_MISSED_PROBE_COUNT;
import static io.weir.coordinator.health.WorkerTable.MAX_REGULAR_GAP_MILLIS;
import static io.weir.coordinator.health.WorkerTable.SILENCE_MILLIS;

import io.weir.api.io.Backoff;
import io.weir.coordinator.health.WorkerTable.Worker;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides from heartbeats and the peers' suspicions whether an attempt has lost a worker. */
public final class LossDetector {
  /**
   * Longer than {@link WorkerTable#SILENCE_MILLIS}, so that a worker that has just resumed is not
   * taken for a partitioned one.
   */
  private static final long PARTITION_MILLIS = 5000;

  /** For the only worker of a small region, which sends a heartbeat at least every 250 ms. */
  private static final long SHORT_SILENCE_MILLIS = 1500;

  private static final long RECONNECT_MARGIN_MILLIS = 1000;
  private static final long STALE_REPORT_MILLIS = 15_000;

  /**
   * Until an attempt has committed, only an ended process or a longer silence is a loss. Many
   * workers that start tasks at once can starve each other, and replacing the attempt would repeat
   * that. The silence also doubles with each attempt that was lost before its first commit.
   */
  private static final long START_SILENCE_MILLIS_PER_WORKER = 15;

  private static final Backoff START_SILENCE = new Backoff(2 * SILENCE_MILLIS, 8 * SILENCE_MILLIS);

  /** The longer silence applies for this multiple of it. */
  private static final int START_TIMEOUT_SILENCES = 4;

  /**
   * How long other workers must send heartbeats, and a root none, before a region leaves that root.
   * Longer than links take to reconnect after a partition.
   */
  private static final long ROOT_SILENCE_MILLIS = 10_000;

  /**
   * After this time, one such worker is enough. A leader that is cut off has handed over by then.
   */
  private static final long MAX_ROOT_SILENCE_MILLIS = 20_000;

  /** How much longer a job that commits keeps a member whose stalls no status could show. */
  private static final long MAX_MEMBER_SILENCE_MILLIS = 120_000;

  /** Lets the other ends of a firewall's refusals report theirs too. */
  private static final long REFUSAL_DELAY_MILLIS = 1000;

  /**
   * Why an attempt has lost a worker.
   *
   * @param networkFault true if the worker is healthy, so that an overload is not the cause
   */
  public record Loss(String cause, boolean networkFault) {}

  /**
   * What the members with a recent heartbeat report about each other.
   *
   * @param silenceMillis the longest reported silence of each member
   * @param partitioned true if some link has been silent for {@link #PARTITION_MILLIS}
   * @param refused true if a live member has refused a connection during this attempt
   */
  private record Suspicions(
      Map<NodeAddress, Long> silenceMillis,
      ConflictGraph conflicts,
      boolean partitioned,
      boolean refused) {}

  private final WorkerTable workers;
  private final Deployment deployment;
  private final boolean smallRegion;
  private final List<NodeAddress> members;

  public LossDetector(WorkerTable workers, Deployment deployment, boolean smallRegion) {
    this.smallRegion = smallRegion;
    this.workers = workers;
    this.deployment = deployment;
    members = deployment.placement().workers();
  }

  /**
   * Returns why the attempt has lost a worker, or null. Silence towards the coordinator alone is no
   * reason at first, since the job may be healthy; a responsive peer must have lost the worker too,
   * or the job must have stopped committing.
   *
   * @param disconnected the workers that cannot connect to one of the region's servers
   */
  public @Nullable Loss findLoss(
      long attemptMillis,
      boolean attemptCommitted,
      CommitProgress progress,
      Set<NodeAddress> disconnected) {
    String fault = findDefiniteFault();
    if (fault != null) {
      return new Loss(fault, false);
    }
    for (NodeAddress member : members) {
      if (disconnected.contains(member)) {
        return new Loss(
            member.id() + " cannot connect to a server of the job, and another worker can", true);
      }
    }
    Suspicions suspicions = collectSuspicions(attemptMillis);
    if (attemptCommitted
        && members.size() == 1
        && smallRegion
        && isSilentAlone(members.getFirst())) {
      workers.expireOverdueWorkers();
      return new Loss(members.getFirst().id() + " is silent", false);
    }
    int lostStartCount = progress.getLostStartCount();
    long startSilenceMillis =
        Math.max(
            START_SILENCE_MILLIS_PER_WORKER * members.size(),
            lostStartCount == 0 ? 0 : START_SILENCE.computeDelayMillis(lostStartCount - 1));
    boolean starting =
        !attemptCommitted && attemptMillis < START_TIMEOUT_SILENCES * startSilenceMillis;
    long timeoutMillis =
        Math.max(workers.scaleTimeout(SILENCE_MILLIS), starting ? startSilenceMillis : 0);
    for (NodeAddress member : members) {
      boolean confirmed =
          suspicions.silenceMillis().getOrDefault(member, 0L) >= SILENCE_MILLIS - 500
              || (members.size() == 1 && !workers.listStable(SILENCE_MILLIS).isEmpty());
      if (confirmed && workers.getSilenceMillis(member) >= timeoutMillis) {
        workers.expireOverdueWorkers();
        return new Loss(member.id() + " is silent", false);
      }
    }
    if (suspicions.refused()) {
      return resolveConflicts(suspicions.conflicts());
    }
    if (starting) {
      return null;
    }
    if (allowsEviction(workers.getSilenceMillis(members.getFirst()))) {
      return new Loss(
          "the root " + members.getFirst().id() + " does not reach the coordinator", false);
    }
    long overdueMillis =
        progress.getLastCommitAgeMillis() - deployment.plan().checkpointIntervalMillis();
    for (NodeAddress member : members) {
      long silenceMillis = workers.getSilenceMillis(member);
      if (allowsEviction(
          Math.min(
              silenceMillis, Math.max(overdueMillis, silenceMillis - MAX_MEMBER_SILENCE_MILLIS)))) {
        return new Loss(describeSilentMember(member), true);
      }
    }
    boolean cutOff = 2L * workers.countReachable() < workers.countResponsive();
    long unreachableTimeoutMillis =
        workers.scaleTimeout(cutOff ? MAX_ROOT_SILENCE_MILLIS : ROOT_SILENCE_MILLIS);
    // A new leader may have probed the root as a follower, but has yet to try the other workers.
    Worker unreachable =
        attemptMillis < ROOT_SILENCE_MILLIS
            ? null
            : findUnreachableMember(unreachableTimeoutMillis);
    if (unreachable != null && !workers.listAvailable().isEmpty()) {
      workers.getQuarantine().quarantineWorker(unreachable);
      return new Loss(describeUnreachable(unreachable), true);
    }
    // Reports from a slow start can outlive its first commit. Later ones count despite commits,
    // which continue even if a sink's worker receives no notice of them.
    if (progress.getFirstCommitAgeMillis() < STALE_REPORT_MILLIS
        && progress.getLastCommitAgeMillis() < PARTITION_MILLIS - RECONNECT_MARGIN_MILLIS) {
      return null;
    }
    return suspicions.partitioned() ? resolveConflicts(suspicions.conflicts()) : null;
  }

  /** Returns why the attempt lacks the leader's messages, or null. It may still commit. */
  public @Nullable String findStallCause() {
    Worker unreachable = findUnreachableMember(SILENCE_MILLIS);
    return unreachable == null ? null : describeUnreachable(unreachable);
  }

  /** Names a member whose failure would not reach the leader, or returns null. */
  public @Nullable String findSilentMember() {
    return members.stream()
        .filter(member -> workers.getSilenceMillis(member) >= SILENCE_MILLIS)
        .findFirst()
        .map(LossDetector::describeSilentMember)
        .orElse(null);
  }

  private static String describeSilentMember(NodeAddress member) {
    return member.id() + " does not reach the coordinator";
  }

  /** The root needs the leader's commit notices, and the other members only their deployment. */
  private @Nullable Worker findUnreachableMember(long durationMillis) {
    for (NodeAddress member : members) {
      Worker worker = workers.getWorker(member);
      if (worker != null
          && workers.getSilenceMillis(member) < SILENCE_MILLIS
          && workers.getUnreachableMillis(member) >= durationMillis
          && (member.equals(members.getFirst()) || worker.getStatus(deployment) == null)) {
        return worker;
      }
    }
    return null;
  }

  private static String describeUnreachable(Worker worker) {
    return "the leader cannot connect to " + worker.address.id();
  }

  /** An overload can silence many links, so only healthy workers leave together. */
  private Loss resolveConflicts(ConflictGraph conflicts) {
    List<Worker> removed = conflicts.removeConflicts();
    boolean networkFault = removed.stream().allMatch(this::isHealthy);
    List<Worker> evicted = networkFault ? removed : removed.subList(0, 1);
    evicted.forEach(workers.getQuarantine()::quarantineWorker);
    String others = evicted.size() == 1 ? "" : ", and so are " + (evicted.size() - 1) + " more";
    return new Loss(
        evicted.getFirst().address.id() + " is cut off from its peers" + others, networkFault);
  }

  private boolean isHealthy(Worker worker) {
    return !worker.load.isStarved()
        && workers.getMillis() - worker.lastSeenMillis <= 2 * MAX_REGULAR_GAP_MILLIS
        && (workers.getMillis() - worker.responsiveSinceMillis >= PARTITION_MILLIS
            || worker.falseRefusalEndMillis > workers.getMillis());
  }

  private @Nullable String findDefiniteFault() {
    for (NodeAddress member : members) {
      if (workers.hasEnded(member)) {
        return workers.getCrashes().describeEnd(member);
      }
      Worker worker = workers.getWorker(member);
      if (worker != null
          && worker.missedProbeCount > MAX_MISSED_PROBE_COUNT
          && !workers.listAvailable().isEmpty()) {
        return member.id() + " cannot write to the store";
      }
      if (worker != null && worker.unwritableBytes > 0) {
        List<Worker> available = workers.listAvailable();
        if (!available.isEmpty() && !available.contains(worker)) {
          return "%s cannot write sizeBytes=%d to the store"
              .formatted(member.id(), worker.unwritableBytes);
        }
      }
    }
    return null;
  }

  private Suspicions collectSuspicions(long attemptMillis) {
    var silenceMillis = new HashMap<NodeAddress, Long>();
    var conflicts = new ConflictGraph();
    boolean partitioned = false;
    boolean refused = false;
    var memberSet = new HashSet<>(members);
    for (NodeAddress member : members) {
      Worker reporter = workers.getWorker(member);
      if (reporter == null || workers.getSilenceMillis(member) >= SILENCE_MILLIS / 2) {
        continue;
      }
      for (ControlMessage.Suspicion suspicion : reporter.heartbeat.suspicions()) {
        if (!memberSet.contains(suspicion.peer())) {
          continue;
        }
        silenceMillis.merge(suspicion.peer(), suspicion.silenceMillis(), Math::max);
        Worker suspect = workers.getWorker(suspicion.peer());
        if (suspect == null) {
          continue;
        }
        // A report from before the attempt may be that of a healed link that has yet to reconnect.
        long durationMillis =
            Math.min(suspicion.silenceMillis(), attemptMillis - RECONNECT_MARGIN_MILLIS);
        if (!suspicion.processEnded() && durationMillis >= PARTITION_MILLIS / 2) {
          conflicts.addConflict(reporter, suspect, suspicion.linkCount());
          partitioned |= durationMillis >= workers.scaleTimeout(PARTITION_MILLIS);
        } else if (suspicion.processEnded()
            && suspicion.silenceMillis() <= attemptMillis
            && workers.getSilenceMillis(suspicion.peer()) < suspicion.silenceMillis()) {
          conflicts.addConflict(reporter, suspect, suspicion.linkCount());
          refused |=
              suspicion.silenceMillis() >= REFUSAL_DELAY_MILLIS + MAX_REGULAR_GAP_MILLIS
                  && workers.getSilenceMillis(suspicion.peer()) <= MAX_REGULAR_GAP_MILLIS;
        }
      }
    }
    return new Suspicions(silenceMillis, conflicts, partitioned, refused);
  }

  /**
   * Regular heartbeats from another machine show that this replica was neither paused nor cut off,
   * and that a move would escape an overload.
   */
  private boolean isSilentAlone(NodeAddress address) {
    Worker suspect = workers.getWorker(address);
    return suspect != null
        && workers.getMillis() - suspect.lastSeenMillis > workers.scaleTimeout(SHORT_SILENCE_MILLIS)
        && workers.listAvailable().stream()
            .anyMatch(
                other ->
                    !other.address.sharesMachineWith(address)
                        && other.regularSinceMillis < suspect.lastSeenMillis
                        && workers.getMillis() - other.lastSeenMillis < MAX_REGULAR_GAP_MILLIS);
  }

  /** At first it requires workers for half of the placement, in case this leader is cut off. */
  private boolean allowsEviction(long silenceMillis) {
    if (silenceMillis <= workers.scaleTimeout(ROOT_SILENCE_MILLIS)) {
      return false;
    }
    int stableCount = workers.listStable(ROOT_SILENCE_MILLIS).size();
    return 2 * stableCount >= members.size()
        || (stableCount > 0 && silenceMillis > MAX_ROOT_SILENCE_MILLIS);
  }
}
