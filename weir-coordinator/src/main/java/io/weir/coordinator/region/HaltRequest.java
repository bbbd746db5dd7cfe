package io.weir.coordinator.region;

import io.weir.coordinator.planning.RegionChange;
import io.weir.protocol.job.Repair;

/** An operation on a region that outlives failed attempts. A region has at most one. */
public sealed interface HaltRequest {
  long TIMEOUT_MILLIS = 60_000;

  /**
   * Pins a checkpoint, after which the attempt continues.
   *
   * @param preemptible true if a later request makes this one fail, instead of being refused
   */
  record Pin(long pinId, boolean preemptible) implements HaltRequest {}

  /** Stops the region and keeps its state. */
  record Stop() implements HaltRequest {}

  /** Ends the region once its committed output is published. */
  record Cancel() implements HaltRequest {}

  /**
   * Starts an attempt that applies {@code repair}, after a {@code trial} in which no task refuses
   * it.
   */
  record ApplyRepair(Repair repair, boolean trial) implements HaltRequest {}

  /** Runs the region with another spec and plan. */
  record Update(RegionChange change) implements HaltRequest {}
}
