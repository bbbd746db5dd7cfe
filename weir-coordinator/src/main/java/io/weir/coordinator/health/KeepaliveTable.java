package io.weir.coordinator.health;

import io.weir.protocol.control.KeepaliveHistory;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keepalives of the workers that run a region with a standby, and of those standbys. */
public final class KeepaliveTable {
  /** Longer than any timeout that a gap can still raise. */
  private static final long RETENTION_MILLIS = 120_000;

  private static final class Sender {
    final KeepaliveHistory history = new KeepaliveHistory();
    List<String> regionIds = List.of();
  }

  private final WorkerTable workers;
  private final Map<NodeAddress, Sender> senders = new HashMap<>();

  KeepaliveTable(WorkerTable workers) {
    this.workers = workers;
  }

  public void recordKeepalive(NodeAddress worker, List<String> regionIds) {
    if (!senders.containsKey(worker)) {
      senders.keySet().removeIf(other -> workers.getSilenceMillis(other) > RETENTION_MILLIS);
    }
    Sender sender = senders.computeIfAbsent(worker, _ -> new Sender());
    sender.history.recordArrival(workers.getMillis());
    sender.regionIds = regionIds;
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

  /** Returns true while a running worker's keepalive is overdue, until its heartbeats are too. */
  public boolean hasOverdueSender() {
    return senders.keySet().stream()
        .anyMatch(worker -> isOverdue(worker) && workers.getWorker(worker) != null);
  }

  boolean isOverdue(NodeAddress worker) {
    long nowMillis = workers.getMillis();
    return senders.get(worker) instanceof Sender sender
        && !sender.regionIds.isEmpty()
        && !sender.history.isCurrentAt(nowMillis)
        && sender.history.isCurrentAt(nowMillis - WorkerTable.SILENCE_MILLIS);
  }
}
