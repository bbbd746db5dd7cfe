/** Passes the leadership to a replica that reaches more of the cluster. */
package io.weir.coordinator.handover;
