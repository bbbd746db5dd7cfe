package io.weir.runtime.plan;

import io.weir.protocol.job.TimeRanges;
import java.util.ArrayList;
import java.util.List;

/** Collects the times of the skipped records that exceed a declared bound, in bounded memory. */
final class OutlierTimes {
  /** The limit of what a plan stores for one source. */
  private static final int MAX_RANGE_COUNT = 256;

  private final long declaredTime;
  private final List<TimeRanges.Range> pendingRanges = new ArrayList<>();
  private TimeRanges ranges = TimeRanges.EMPTY;

  OutlierTimes(long declaredTime) {
    this.declaredTime = declaredTime;
  }

  void addTime(long time) {
    if (time > declaredTime && !ranges.overlapsRange(time, time)) {
      pendingRanges.add(new TimeRanges.Range(time, time));
      if (pendingRanges.size() >= MAX_RANGE_COUNT) {
        var _ = mergeRanges();
      }
    }
  }

  /** Returns a superset of the added times that exceed the bound. */
  TimeRanges mergeRanges() {
    ranges = ranges.addRanges(new TimeRanges(pendingRanges)).limitRangeCount(MAX_RANGE_COUNT);
    pendingRanges.clear();
    return ranges;
  }
}
