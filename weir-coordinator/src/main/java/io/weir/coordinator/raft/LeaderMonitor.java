package io.weir.coordinator.raft;

import io.weir.protocol.control.KeepaliveHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Finds a silent leader long before Raft's election timeout. The replicas send each other
 * keepalives, in which a follower names the leader that it has lost. One follower's report changes
 * nothing, so a fault of one link cannot depose a leader. Thread-safe.
 */
final class LeaderMonitor {
  static final String NO_SUSPECT = "";

  private static final class Peer {
    final KeepaliveHistory history = new KeepaliveHistory();
    String suspectId = NO_SUSPECT;
  }

  private final LongSupplier clockMillis;
  private final Map<String, Peer> peersById = new HashMap<>();

  LeaderMonitor(List<String> peerIds, LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    peerIds.forEach(id -> peersById.put(id, new Peer()));
  }

  synchronized void recordKeepalive(String peerId, String suspectId) {
    if (peersById.get(peerId) instanceof Peer peer) {
      peer.history.recordArrival(clockMillis.getAsLong());
      peer.suspectId = suspectId;
    }
  }

  /** Returns true if this replica has lost {@code leaderId} while it hears another follower. */
  synchronized boolean isSilent(String leaderId) {
    long nowMillis = clockMillis.getAsLong();
    return peersById.get(leaderId) instanceof Peer leader
        && peersById.values().stream()
            .anyMatch(witness -> leader.history.isSilent(witness.history, nowMillis));
  }

  /** Returns true if the peers that suspect {@code leaderId} are a majority with this replica. */
  synchronized boolean isSuspectedByMajority(String leaderId) {
    long nowMillis = clockMillis.getAsLong();
    return peersById.values().stream()
            .filter(peer -> peer.history.isCurrentAt(nowMillis) && peer.suspectId.equals(leaderId))
            .count()
        >= (peersById.size() + 1) / 2;
  }
}
