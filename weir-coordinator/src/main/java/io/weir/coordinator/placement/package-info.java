/** Which workers run a region's tasks, and when the tasks move without a failure. */
package io.weir.coordinator.placement;
