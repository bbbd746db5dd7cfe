package io.weir.coordinator.region;

import io.weir.coordinator.health.CrashHistory;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a region replaces its attempt now, and starts the preparation of a move.
 *
 * @param stopping true if an error requires the job to stop
 * @param fenceCheck returns false while the attempt must keep its live workers. It may probe the
 *     store, so it is the last condition.
 */
record ReplacementPolicy(
    Attempt attempt, HaltController halts, boolean stopping, BooleanSupplier fenceCheck) {
  /** Returns true if a failed attempt's successor may start. */
  boolean allowsRestart(RegionState.AwaitingRestart state, long nowMillis) {
    return nowMillis >= state.restartMillis()
        && (stopping || attempt.getMigrationPolicy().hasEnoughWorkers())
        && (CrashHistory.describesEnd(state.failure().error()) || fenceCheck.getAsBoolean());
  }

  /**
   * Returns true if a running attempt must end, or leave an excluded worker.
   *
   * @param fenced true if an earlier leader has begun a transition, which this one continues
   */
  boolean requiresReplacement(boolean fenced) {
    return stopping
        || ((fenced || hasOutlivedRequest()) && attempt.getMigrationPolicy().hasEnoughWorkers())
        || (!halts.hasRequest() && attempt.prepareEvacuation() && fenceCheck.getAsBoolean());
  }

  /** Returns true if a running attempt has a better placement, whose workers are prepared. */
  boolean requiresRebalancing() {
    return !halts.hasRequest() && attempt.prepareRebalancing() && fenceCheck.getAsBoolean();
  }

  /** Returns true if the attempt serves a request that has ended with an earlier leader. */
  private boolean hasOutlivedRequest() {
    return !attempt.isProcessing() && !halts.awaitsAuxiliaryAttempt();
  }
}
