package io.weir.coordinator.health;

import io.weir.protocol.control.StallMeter;

/** The recent stall scores of one worker. A score decays within 500 ms, so one says little. */
final class StallHistory {
  private static final long WINDOW_MILLIS = 3000;

  private long lastStallMillis = Long.MIN_VALUE;
  private long starvationStartMillis = Long.MAX_VALUE;

  void recordScore(int stallScore, long nowMillis) {
    if (stallScore > 0) {
      lastStallMillis = nowMillis;
    }
    starvationStartMillis =
        stallScore >= StallMeter.STARVED_SCORE
            ? Math.min(starvationStartMillis, nowMillis)
            : Long.MAX_VALUE;
  }

  boolean hasRecentStall(long nowMillis) {
    return lastStallMillis > nowMillis - WINDOW_MILLIS;
  }

  boolean isStarved() {
    return starvationStartMillis != Long.MAX_VALUE;
  }

  /** Returns true if all scores of the last {@link #WINDOW_MILLIS} show starvation. */
  boolean isPersistentlyStarved() {
    return isStarved() && lastStallMillis - starvationStartMillis >= WINDOW_MILLIS;
  }
}
