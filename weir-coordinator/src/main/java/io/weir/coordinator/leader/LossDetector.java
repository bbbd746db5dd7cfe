package io.weir.coordinator.leader;

import static io.weir.coordinator.leader.WorkerTable.MAX_MISSED_PROBE_COUNT;
import static io.weir.coordinator.leader.WorkerTable.MAX_REGULAR_GAP_MILLIS;
import static io.weir.coordinator.leader.WorkerTable.SILENCE_MILLIS;

import io.weir.api.io.Backoff;
import io.weir.coordinator.leader.WorkerTable.Worker;
import io.weir.coordinator.session.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides from heartbeats and the peers' suspicions whether an attempt has lost a worker. */
final class LossDetector {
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
   * How long other workers must be heard, and a root not, before a job leaves that root. Longer
   * than links take to reconnect after a partition.
   */
  private static final long ROOT_SILENCE_MILLIS = 10_000;

  /**
   * What the recently heard members report about each other.
   *
   * @param silenceMillis the longest reported silence of each member
   * @param conflictCounts the number of partitioned links that each member has
   */
  private record Suspicions(
      Map<NodeAddress, Long> silenceMillis, Map<Worker, Integer> conflictCounts) {}

  private final WorkerTable workers;
  private final Deployment deployment;
  private final List<NodeAddress> members;

  LossDetector(WorkerTable workers, Deployment deployment) {
    this.workers = workers;
    this.deployment = deployment;
    members = deployment.placement().workers();
  }

  /**
   * Returns why the attempt has lost a worker, or null. Silence towards the coordinator alone is no
   * reason, since the job may be healthy; a responsive peer must have lost the worker too. The root
   * is the exception, because nothing commits without it.
   */
  @Nullable String findLoss(long attemptMillis, boolean attemptCommitted, CommitProgress progress) {
    String fault = findDefiniteFault();
    if (fault != null) {
      return fault;
    }
    Suspicions suspicions = collectSuspicions(attemptMillis);
    if (attemptCommitted
        && members.size() == 1
        && RegionPlacer.isSmall(deployment)
        && isSilentAlone(members.getFirst())) {
      workers.expireOverdueWorkers();
      return members.getFirst().id() + " is silent";
    }
    int lostStartCount = progress.getLostStartCount();
    long startSilenceMillis =
        Math.max(
            START_SILENCE_MILLIS_PER_WORKER * members.size(),
            lostStartCount == 0 ? 0 : START_SILENCE.computeDelayMillis(lostStartCount - 1));
    boolean starting =
        !attemptCommitted && attemptMillis < START_TIMEOUT_SILENCES * startSilenceMillis;
    long timeoutMillis = Math.max(SILENCE_MILLIS, starting ? startSilenceMillis : 0);
    for (NodeAddress member : members) {
      boolean confirmed =
          suspicions.silenceMillis().getOrDefault(member, 0L) >= SILENCE_MILLIS - 500
              || (members.size() == 1 && !workers.listStable(SILENCE_MILLIS).isEmpty());
      if (confirmed && workers.getSilenceMillis(member) >= timeoutMillis) {
        workers.expireOverdueWorkers();
        return member.id() + " is silent";
      }
    }
    if (starting) {
      return null;
    }
    if (isRootUnreachable()) {
      return "the root " + members.getFirst().id() + " does not reach the coordinator";
    }
    // Reports from a slow start can outlive its first commit. Later ones count despite commits,
    // which continue even if a sink's worker receives no notice of them.
    if (progress.getFirstCommitAgeMillis(workers.getMillis()) < STALE_REPORT_MILLIS
        && progress.getLastCommitAgeMillis(workers.getMillis())
            < PARTITION_MILLIS - RECONNECT_MARGIN_MILLIS) {
      return null;
    }
    return suspicions.conflictCounts().entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(
            conflict -> {
              workers.quarantineWorker(conflict.getKey());
              return conflict.getKey().address.id() + " is cut off from its peers";
            })
        .orElse(null);
  }

  private @Nullable String findDefiniteFault() {
    for (NodeAddress member : members) {
      if (workers.hasEnded(member)) {
        return "the process of " + member.id() + " has ended";
      }
      Worker worker = workers.getWorker(member);
      if (worker != null
          && worker.missedProbeCount > MAX_MISSED_PROBE_COUNT
          && !workers.listAvailable().isEmpty()) {
        return member.id() + " cannot write to the store";
      }
    }
    return null;
  }

  private Suspicions collectSuspicions(long attemptMillis) {
    var silenceMillis = new HashMap<NodeAddress, Long>();
    var conflictCounts = new LinkedHashMap<Worker, Integer>();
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
        // A silence from before the attempt may be that of a healed link that has yet to
        // reconnect.
        if (suspect != null
            && Math.min(suspicion.silenceMillis(), attemptMillis - RECONNECT_MARGIN_MILLIS)
                >= PARTITION_MILLIS) {
          conflictCounts.merge(suspect, 1, Integer::sum);
          conflictCounts.merge(reporter, 1, Integer::sum);
        }
      }
    }
    return new Suspicions(silenceMillis, conflictCounts);
  }

  /**
   * Regular heartbeats from another machine show that this replica was neither paused nor cut off,
   * and that a move would escape an overload.
   */
  private boolean isSilentAlone(NodeAddress address) {
    Worker suspect = workers.getWorker(address);
    return suspect != null
        && workers.getMillis() - suspect.lastSeenMillis > SHORT_SILENCE_MILLIS
        && workers.listAvailable().stream()
            .anyMatch(
                other ->
                    !other.address.sharesMachineWith(address)
                        && other.regularSinceMillis < suspect.lastSeenMillis
                        && workers.getMillis() - other.lastSeenMillis < MAX_REGULAR_GAP_MILLIS);
  }

  /** Requires workers for half of the placement, so that a leader that is cut off moves no job. */
  private boolean isRootUnreachable() {
    Worker root = workers.getWorker(members.getFirst());
    return (root == null || workers.getMillis() - root.lastSeenMillis > ROOT_SILENCE_MILLIS)
        && 2 * workers.listStable(ROOT_SILENCE_MILLIS).size() >= members.size();
  }
}
