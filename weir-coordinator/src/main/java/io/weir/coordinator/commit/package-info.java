/** Commits, fences and pins an attempt's checkpoints, and finds the base of the next attempt. */
package io.weir.coordinator.commit;
