/** Runs one task in slices: it reads the input channels, calls the operator and takes snapshots. */
package io.weir.runtime.task;
