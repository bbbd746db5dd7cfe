package io.weir.coordinator.leader;

import io.weir.protocol.job.Repair;

/** An operation on a job that outlives failed attempts. A job has at most one. */
sealed interface HaltRequest {
  /** Pins a checkpoint, after which the attempt continues. */
  record Pin(long pinId) implements HaltRequest {}

  /** Stops the job and keeps its state. */
  record Stop() implements HaltRequest {}

  /** Ends the job once its committed output is published. */
  record Cancel() implements HaltRequest {}

  /**
   * Starts an attempt that applies {@code repair}, after a {@code trial} in which no task refuses
   * it.
   */
  record ApplyRepair(Repair repair, boolean trial) implements HaltRequest {}

  /** Runs the job with another spec and plan. */
  record Update(RegionChange change) implements HaltRequest {}
}
