package io.weir.coordinator.health;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.KeepaliveHistory;
import io.weir.protocol.net.NodeAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keepalives of the workers that run a region with a standby, and of those standbys. */
public final class KeepaliveTable {
  /** Longer than any timeout that a gap can still raise. */
  private static final long RETENTION_MILLIS = 120_000;

  /** A worker that runs a tenth of the time reaches this share of the timeout after 400 ms. */
  private static final double STARVED_SCORE_PER_TIMEOUT = 0.4;

  /** An overloaded machine stalls its processes in turn, so a witness needs this long without. */
  private static final long WITNESS_MILLIS = 3000;

  private static final class Sender {
    final KeepaliveHistory history = new KeepaliveHistory();
    List<String> regionIds = List.of();
    int repeatedStallScore;
    long lastRepeatedStallMillis = Long.MIN_VALUE;
  }

  private final WorkerTable workers;
  private final Map<NodeAddress, Sender> senders = new HashMap<>();

  KeepaliveTable(WorkerTable workers) {
    this.workers = workers;
  }

  public void recordKeepalive(NodeAddress worker, ControlMessage.Keepalive keepalive) {
    if (!senders.containsKey(worker)) {
      senders.keySet().removeIf(other -> workers.getSilenceMillis(other) > RETENTION_MILLIS);
    }
    Sender sender = senders.computeIfAbsent(worker, _ -> new Sender());
    sender.history.recordArrival(workers.getMillis());
    sender.regionIds = keepalive.regionIds();
    sender.repeatedStallScore = keepalive.repeatedStallScore();
    if (sender.repeatedStallScore > 0) {
      sender.lastRepeatedStallMillis = workers.getMillis();
    }
  }

  /** Returns true if {@code worker} sent keepalives for the region when it was last heard. */
  public boolean sendsKeepalives(NodeAddress worker, String regionId) {
    return senders.get(worker) instanceof Sender sender
        && sender.regionIds.contains(regionId)
        && sender.history.isCurrentAt(workers.getMillis() - workers.getSilenceMillis(worker));
  }

  /** See {@link KeepaliveHistory#isSilent}. */
  public boolean isSilent(NodeAddress worker, NodeAddress witness) {
    return senders.get(worker) instanceof Sender suspect
        && senders.get(witness) instanceof Sender other
        && suspect.history.isSilent(other.history, workers.getMillis());
  }

  /**
   * Returns true if {@code worker} stalls repeatedly, while a worker of another machine that sends
   * keepalives for one of its regions runs normally. The last keepalive can be lost, so a score
   * expires.
   */
  public boolean starvesAlone(NodeAddress worker) {
    return senders.get(worker) instanceof Sender suspect
        && suspect.repeatedStallScore > 0
        && suspect.history.isCurrentAt(workers.getMillis() - WorkerTable.SILENCE_MILLIS)
        && senders.entrySet().stream()
            .filter(other -> !other.getKey().sharesMachineWith(worker))
            .anyMatch(other -> isStarvedBeside(suspect, other.getValue()));
  }

  /** Returns true while the keepalives of a running worker can lead to a verdict. */
  public boolean hasSuspect() {
    return senders.keySet().stream()
        .anyMatch(
            worker ->
                (isOverdue(worker) || starvesAlone(worker)) && workers.getWorker(worker) != null);
  }

  private boolean isStarvedBeside(Sender suspect, Sender witness) {
    long nowMillis = workers.getMillis();
    return !Collections.disjoint(suspect.regionIds, witness.regionIds)
        && witness.history.isCurrentAt(nowMillis)
        && witness.lastRepeatedStallMillis < nowMillis - WITNESS_MILLIS
        && suspect.repeatedStallScore
            > STARVED_SCORE_PER_TIMEOUT * suspect.history.computeTimeoutMillis(witness.history);
  }

  boolean isOverdue(NodeAddress worker) {
    long nowMillis = workers.getMillis();
    return senders.get(worker) instanceof Sender sender
        && !sender.regionIds.isEmpty()
        && !sender.history.isCurrentAt(nowMillis)
        && sender.history.isCurrentAt(nowMillis - WorkerTable.SILENCE_MILLIS);
  }
}
