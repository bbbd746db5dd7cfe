package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;

/**
 * The recent advances of a partition's log time, which show how large a plausible one is. A stored
 * form.
 *
 * @param firstTime {@link TimeJumpFilter#NO_TIME}, or in the state of release 0.2.0 the time of a
 *     first record that awaits the second
 * @param stepCount the number of advances, up to {@link #MIN_STEP_COUNT}
 * @param gapMillis the largest recent advance beyond {@link #getMinGap}
 * @param gapTime the log time after the last advance of at least half that size
 */
record StepHistory(long firstTime, int stepCount, long gapMillis, long gapTime) {
  static final StepHistory EMPTY = new StepHistory(TimeJumpFilter.NO_TIME, 0, 0, 0);

  /** Fewer advances do not show that a partition is dense. */
  static final int MIN_STEP_COUNT = 16;

  /** With Poisson arrivals, 1 gap in 4,845 is this many times the largest of the 16 before it. */
  private static final int GAP_FACTOR = 4;

  /** Returns the largest advance that cannot affect {@link #findMaxStep}. */
  static long getMinGap(JumpSettings settings) {
    return settings.minJumpMillis() / GAP_FACTOR;
  }

  /** Returns true if an advance of at most {@link #getMinGap} leaves this history unchanged. */
  boolean isComplete() {
    return stepCount == MIN_STEP_COUNT;
  }

  /** Returns the largest advance from {@code logTime} that needs no confirmation. */
  long findMaxStep(long logTime, JumpSettings settings) {
    return Math.clamp(
        GAP_FACTOR * findRecentGap(logTime, settings),
        settings.minJumpMillis(),
        settings.getMaxJumpMillis());
  }

  StepHistory addStep(long previousTime, long logTime, JumpSettings settings) {
    long stepMillis = previousTime == Times.UNKNOWN ? 0 : logTime - previousTime;
    long recentGap = findRecentGap(previousTime, settings);
    int count = Math.min(stepCount + 1, MIN_STEP_COUNT);
    return settings.isAdaptive() && stepMillis > getMinGap(settings) && stepMillis >= recentGap / 2
        ? new StepHistory(
            firstTime,
            count,
            Math.min(Math.max(stepMillis, recentGap), settings.getMaxJumpMillis()),
            logTime)
        : new StepHistory(firstTime, count, gapMillis, gapTime);
  }

  StepHistory withFirstTime(long time) {
    return new StepHistory(time, stepCount, gapMillis, gapTime);
  }

  /** {@code logTime} is below {@code gapTime} only after a reset. */
  private long findRecentGap(long logTime, JumpSettings settings) {
    return logTime >= gapTime && logTime - gapTime <= settings.getMaxJumpMillis() ? gapMillis : 0;
  }
}
