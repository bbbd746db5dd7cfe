/** Implements the replicated log on Apache Ratis, over the nodes' own links. */
package io.weir.coordinator.raft;
