package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;

/**
 * The lowest jumps of a run that follow each other as the reports of one clock do.
 *
 * @param reportTime the time of the last counted report
 * @param reportCount the number of distinct reports, of which a batch of jumps is one
 */
record RunningClock(long firstTime, long lastTime, long reportTime, int reportCount) {
  static final RunningClock NONE = new RunningClock(Times.END, Times.UNKNOWN, Times.UNKNOWN, 0);

  /**
   * @param minStepMillis a {@code time} within it of the last report belongs to that report
   * @param maxStepMillis a {@code time} beyond it comes from another clock
   */
  RunningClock addTime(long time, long minStepMillis, long maxStepMillis) {
    if (Times.addMillis(time, maxStepMillis) < firstTime) {
      return new RunningClock(time, time, time, 1);
    }
    if (time <= lastTime || time > Times.addMillis(lastTime, maxStepMillis)) {
      return this;
    }
    return time > Times.addMillis(reportTime, minStepMillis)
        ? new RunningClock(firstTime, time, time, reportCount + 1)
        : new RunningClock(firstTime, time, reportTime, reportCount);
  }

  boolean isEstablished() {
    return reportCount >= TimeJumpFilter.MIN_CONFIRMATION_COUNT;
  }
}
