package io.weir.runtime.operator.source;

import static io.weir.runtime.operator.source.TimeJumpFilter.MIN_CONFIRMATION_COUNT;
import static io.weir.runtime.operator.source.TimeJumpFilter.MIN_CONFIRMATION_SPAN_MILLIS;

import io.weir.runtime.record.Times;
import java.util.LongSummaryStatistics;

/**
 * The times of a partition without a log time. They form one streak, except for the
 * <em>outliers</em>: those behind two or more earlier records. An outlier as the first time would
 * make the log time follow a slow clock, whose records refute all others. The outliers join the
 * streak once they show that it started with misdated records.
 */
final class FirstTimes {
  private final JumpSettings settings;
  private final LongSummaryStatistics streak = new LongSummaryStatistics();
  private LongSummaryStatistics outliers = new LongSummaryStatistics();

  /** The outliers since the last time of {@link #streak}. */
  private LongSummaryStatistics trailingOutliers = new LongSummaryStatistics();

  /** The times of {@link #streak} since the last outlier. */
  private int consecutiveCount;

  /** True if {@link #streak} has had more consecutive times than scattered misdated records do. */
  private boolean established;

  FirstTimes(JumpSettings settings) {
    this.settings = settings;
  }

  void addTime(long time) {
    boolean mergesOutliers;
    if (isOutlier(time)) {
      outliers.accept(time);
      trailingOutliers.accept(time);
      consecutiveCount = 0;
      mergesOutliers =
          established ? isStreakRefuted() : outliers.getCount() >= MIN_CONFIRMATION_COUNT;
    } else {
      mergesOutliers = !established && trailingOutliers.getCount() > 0 && !continuesStreak(time);
      streak.accept(time);
      trailingOutliers = new LongSummaryStatistics();
      established |= ++consecutiveCount >= MIN_CONFIRMATION_COUNT;
    }
    if (mergesOutliers) {
      streak.combine(outliers);
      outliers = new LongSummaryStatistics();
      trailingOutliers = new LongSummaryStatistics();
    }
  }

  /** The caller may extend it once the partition has a log time. */
  LongSummaryStatistics getStreak() {
    return streak;
  }

  /** Returns true if the outliers may still be the correct records. */
  boolean isContested() {
    return outliers.getCount() > 0
        && (!established || trailingOutliers.getCount() >= MIN_CONFIRMATION_COUNT);
  }

  /** Returns the time that a confirmation makes the log time. */
  long findMinTime() {
    return isContested() ? outliers.getMin() : streak.getMin();
  }

  /** Correct records soon reach a few misdated ones that are less than the maximum jump ahead. */
  private boolean isOutlier(long time) {
    long minDelayMillis = established ? settings.disorderMillis() : settings.getMaxJumpMillis();
    return streak.getCount() >= 2 && time < Times.subtractMillis(streak.getMin(), minDelayMillis);
  }

  /** Any other time can as well be the report that follows the outliers. */
  private boolean continuesStreak(long time) {
    return time >= Times.subtractMillis(streak.getMax(), settings.disorderMillis())
        && time <= Times.addMillis(streak.getMax(), MIN_CONFIRMATION_SPAN_MILLIS);
  }

  private boolean isStreakRefuted() {
    long spanMillis = trailingOutliers.getMax() - trailingOutliers.getMin();
    return trailingOutliers.getCount() >= MIN_CONFIRMATION_COUNT
        && (trailingOutliers.getCount() >= streak.getCount()
            || spanMillis >= MIN_CONFIRMATION_SPAN_MILLIS);
  }
}
