package io.weir.coordinator.health;

import java.util.Collection;

/**
 * Lengthens the timeouts of all verdicts on workers while most workers are starved. A silence then
 * says little about one of them, and the next attempt would have no better workers and more work.
 * See journal/overload.md.
 */
final class TimeoutFactor {
  /** Makes the silence timeout twice the longest measured gap of a starved worker's heartbeats. */
  private static final int SHORTAGE_FACTOR = 10;

  /** The update visits every worker. */
  private static final long UPDATE_INTERVAL_MILLIS = 250;

  private int factor = 1;
  private long nextUpdateMillis = Long.MIN_VALUE;

  int computeFactor(Collection<WorkerTable.Worker> workers, long nowMillis) {
    if (nowMillis >= nextUpdateMillis) {
      nextUpdateMillis = nowMillis + UPDATE_INTERVAL_MILLIS;
      int recentCount = 0;
      int starvedCount = 0;
      for (WorkerTable.Worker worker : workers) {
        if (nowMillis - worker.lastSeenMillis < SHORTAGE_FACTOR * WorkerTable.SILENCE_MILLIS) {
          recentCount++;
          starvedCount += worker.load.wasRecentlyStarved(nowMillis) ? 1 : 0;
        }
      }
      factor = 2 * starvedCount > recentCount ? SHORTAGE_FACTOR : 1;
    }
    return factor;
  }
}
