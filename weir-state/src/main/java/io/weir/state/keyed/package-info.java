/**
 * A task's keyed state as layers of memory tables and runs, with their deltas, flushes, compaction
 * and rollback.
 */
package io.weir.state.keyed;
