/** Copies checkpoints between jobs and savepoints. */
package io.weir.coordinator.savepoint;
