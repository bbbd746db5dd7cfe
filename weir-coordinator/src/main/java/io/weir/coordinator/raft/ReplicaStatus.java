package io.weir.coordinator.raft;

/**
 * One replica as the leader sees it.
 *
 * @param responsive true if it answered the leader's latest request
 * @param caughtUp true if it also had every committed entry
 */
public record ReplicaStatus(String id, boolean leader, boolean responsive, boolean caughtUp) {}
