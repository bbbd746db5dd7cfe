/** The job records and commits in the replicated log and in the store. */
package io.weir.coordinator.state;
