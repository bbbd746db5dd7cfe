/** Replaces the code, the parameters or the regions of a job, and transfers its state. */
package io.weir.coordinator.update;
