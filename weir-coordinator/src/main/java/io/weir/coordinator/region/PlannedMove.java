package io.weir.coordinator.region;

import io.weir.coordinator.planning.RegionChange;
import io.weir.protocol.job.Placement;
import java.util.concurrent.CompletableFuture;

/**
 * The successor of a healthy attempt, which its workers prepare.
 *
 * @param completionMillis the time at which the preparation has ended
 */
record PlannedMove(
    RegionChange target, Placement placement, CompletableFuture<Long> completionMillis) {
  /** A move that has not happened by then is no longer required, or is planned again. */
  private static final long LIFETIME_MILLIS = 5000;

  boolean isPrepared() {
    return completionMillis.isDone();
  }

  boolean isExpired(long nowMillis) {
    return nowMillis - completionMillis.getNow(nowMillis) > LIFETIME_MILLIS;
  }
}
