/**
 * One period of a replica's leadership: its mailbox, its clock, and its writes to the log and the
 * store.
 */
package io.weir.coordinator.period;
