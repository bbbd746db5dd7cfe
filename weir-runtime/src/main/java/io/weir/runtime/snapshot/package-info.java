/** Writes and reads a task's snapshot as named sections and blobs. */
package io.weir.runtime.snapshot;
