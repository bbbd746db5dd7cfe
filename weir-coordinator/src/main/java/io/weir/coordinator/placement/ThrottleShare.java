package io.weir.coordinator.placement;

/**
 * The part of a worker's threads that a throttled region may use. It halves while a declared region
 * lags, and returns to 1 in as much time as that has lasted, within 10 s. So a brief lag costs
 * little, and a lasting overload is approached slowly.
 */
final class ThrottleShare {
  /** The region keeps this much, so that it still commits and acknowledges its input. */
  private static final double MIN_SHARE = 1.0 / 32;

  /** A higher limit rarely binds, since few tasks are busy all the time. */
  private static final double FIRST_SHARE = 0.25;

  private static final long MIN_RECOVERY_MILLIS = 500;

  /** Reductions that are less than this apart belong to the same overload. */
  private static final long MAX_RECOVERY_MILLIS = 10_000;

  private double share = 1;
  private long firstReductionMillis;
  private long lastReductionMillis = Long.MIN_VALUE;

  double getShare() {
    return share;
  }

  boolean isLimited() {
    return share < 1;
  }

  void reduceShare(long nowMillis) {
    if (!isLimited() && lastReductionMillis < nowMillis - MAX_RECOVERY_MILLIS) {
      firstReductionMillis = nowMillis;
    }
    lastReductionMillis = nowMillis;
    share = Math.clamp(share / 2, MIN_SHARE, FIRST_SHARE);
  }

  void raiseShare(long elapsedMillis) {
    if (isLimited()) {
      long recoveryMillis =
          Math.clamp(
              lastReductionMillis - firstReductionMillis, MIN_RECOVERY_MILLIS, MAX_RECOVERY_MILLIS);
      share = Math.min(1, share + (double) elapsedMillis / (double) recoveryMillis);
    }
  }
}
