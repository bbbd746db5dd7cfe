/** The plans that workers build for the leader, and which checkpoints they can restore. */
package io.weir.coordinator.planning;
