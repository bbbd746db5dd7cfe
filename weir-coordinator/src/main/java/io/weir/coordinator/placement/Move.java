package io.weir.coordinator.placement;

import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.Set;

/**
 * A better placement of an attempt, with what it would gain and cost.
 *
 * @param relieved the workers whose load is the reason
 * @param gainRate the delay that it would save in each second, from 0 to 1
 * @param costSeconds the delay of its rollback
 */
record Move(Change change, Set<NodeAddress> relieved, double gainRate, double costSeconds) {
  sealed interface Change {}

  /** All tasks leave the starved workers, until those run normally. */
  record LeaveStarved() implements Change {}

  /** All tasks leave the workers that need far more CPU time per record than the others. */
  record LeaveSlow(Set<NodeAddress> workers) implements Change {}

  /**
   * A small region leaves the workers of contended machines.
   *
   * @param allowed its other members, and the workers that can replace those
   * @param cpuShare that of the worst machine
   */
  record LeaveContended(Set<NodeAddress> allowed, double cpuShare) implements Change {}

  /** Some tasks of a wide region change their workers. */
  record Reassign(Placement placement) implements Change {}

  /** A small region gets more workers. */
  record Grow(int workerCount, double maxReadRate) implements Change {}

  /** A small region gets fewer workers. */
  record Shrink(int workerCount) implements Change {}

  /** Returns the gain rate of running {@code speedup} times as fast. */
  static double computeGainRate(double speedup) {
    return 1 - 1 / speedup;
  }
}
