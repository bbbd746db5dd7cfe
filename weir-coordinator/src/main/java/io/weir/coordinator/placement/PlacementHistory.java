package io.weir.coordinator.placement;

import org.jspecify.annotations.Nullable;

/** What one region's {@link PlacementController} leaves for those of its later attempts. */
final class PlacementHistory {
  /** The records per second that one worker read while its fetches limited the region. */
  double maxReadRate = Double.POSITIVE_INFINITY;

  /** The moves since the region last ran for a while without a reason for one. */
  int recentMoveCount;

  /**
   * The processor share of the contended machine that the region has last left. Unless the next
   * machine is clearly worse, its contention shows that the region's own load is the cause.
   */
  double contendedCpuShare = Double.POSITIVE_INFINITY;

  private Move.@Nullable Change change;
  private int changedAttempt;

  void requestChange(int attempt, Move.Change requested) {
    changedAttempt = attempt;
    change = requested;
  }

  void withdrawChange() {
    change = null;
  }

  /** Returns the change that the placement after {@code attempt} must make, or null. */
  Move.@Nullable Change findChange(int attempt) {
    return attempt == changedAttempt ? change : null;
  }
}
