package io.weir.runtime.operator.source;

import java.util.concurrent.TimeUnit;

/**
 * The latest runs that records have refuted without advancing the log time. If their times keep
 * ascending, those records come from a stopped clock. A stored form.
 *
 * @param runCount the number of runs, each at least 5 s after the previous one
 * @param firstTime the time of the first of them
 * @param lastTime the time of the last of them
 * @param jumpSurplus the number of jumps minus the number of other records since the first
 */
record Refutations(int runCount, long firstTime, long lastTime, long jumpSurplus) {
  static final Refutations NONE = new Refutations(0, 0, 0, 0);

  private static final int MIN_MAJORITY_RUN_COUNT = 3;
  private static final int MIN_MINORITY_RUN_COUNT = 16;
  private static final long MIN_MINORITY_SPAN_MILLIS = TimeUnit.HOURS.toMillis(1);

  boolean isEmpty() {
    return runCount == 0;
  }

  Refutations addRun(long time, int jumpCount) {
    if (isEmpty() || time <= lastTime - TimeJumpFilter.MIN_CONFIRMATION_SPAN_MILLIS) {
      return new Refutations(1, time, time, jumpCount);
    }
    return time - lastTime >= TimeJumpFilter.MIN_CONFIRMATION_SPAN_MILLIS
        ? new Refutations(runCount + 1, firstTime, time, jumpSurplus + jumpCount)
        : new Refutations(runCount, firstTime, lastTime, jumpSurplus + jumpCount);
  }

  Refutations addStaleRecord() {
    return isEmpty() ? this : new Refutations(runCount, firstTime, lastTime, jumpSurplus - 1);
  }

  /**
   * Returns true if the runs, and not the records that refuted them, have the partition's time.
   *
   * @param maxLeadMillis how far a correct record can be ahead of {@code logTime}
   */
  boolean showsStoppedClock(long logTime, long maxLeadMillis) {
    boolean continuesLogTime = firstTime - logTime <= maxLeadMillis;
    return (runCount >= MIN_MAJORITY_RUN_COUNT && jumpSurplus >= 0 && continuesLogTime)
        || (runCount >= MIN_MINORITY_RUN_COUNT
            && lastTime - firstTime > Math.max(MIN_MINORITY_SPAN_MILLIS, maxLeadMillis));
  }
}
