/**
 * A job's storage on a worker: writes, reads and copies checkpoint objects, and deletes
 * unreferenced ones.
 */
package io.weir.state.checkpoint;
