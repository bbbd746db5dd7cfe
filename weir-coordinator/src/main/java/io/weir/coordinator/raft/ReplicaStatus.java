package io.weir.coordinator.raft;

/**
 * One replica as the leader sees it.
 *
 * @param zone empty if it declares none, or has sent nothing since the leader's process started
 * @param responsive true if it answered the leader's latest request
 * @param caughtUp true if it also had every committed entry
 */
public record ReplicaStatus(
    String id, String zone, boolean leader, boolean responsive, boolean caughtUp) {}
