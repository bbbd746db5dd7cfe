package io.weir.coordinator.raft;

import io.weir.protocol.format.Release;
import io.weir.protocol.net.NodeAddress;

/**
 * One replica as the leader sees it.
 *
 * @param zone empty if it declares none, or has sent nothing since the leader's process started
 * @param responsive true if it answered the leader's latest request
 * @param caughtUp true if it also had every committed entry
 */
public record ReplicaStatus(
    String id, String zone, Release release, boolean leader, boolean responsive, boolean caughtUp) {
  public ReplicaStatus(NodeAddress address, boolean leader, boolean responsive, boolean caughtUp) {
    this(address.id(), address.zone(), address.release(), leader, responsive, caughtUp);
  }
}
