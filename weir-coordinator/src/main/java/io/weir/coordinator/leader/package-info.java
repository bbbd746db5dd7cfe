/**
 * The leader's decisions: it places tasks, commits checkpoints, replaces failed attempts and runs
 * the operations on jobs.
 */
package io.weir.coordinator.leader;
