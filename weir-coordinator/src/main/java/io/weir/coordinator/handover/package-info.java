/** Passes the leadership to a replica that reaches more of the cluster, or is not starved. */
package io.weir.coordinator.handover;
