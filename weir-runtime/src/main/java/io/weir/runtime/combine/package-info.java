/** Merges the accumulators of a window aggregation before the shuffle. */
package io.weir.runtime.combine;
