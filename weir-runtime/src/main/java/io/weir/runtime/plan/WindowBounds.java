package io.weir.runtime.plan;

import io.weir.api.Windows;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.record.Times;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.function.Function;

/** The bounds of aligned windows and of their panes. They saturate like {@link Times}. */
public sealed interface WindowBounds permits WindowBounds.Fixed, CalendarBounds {
  /** Returns the bounds of {@code windows}, which the head of {@code vertex} computes. */
  static WindowBounds createBounds(Windows.Aligned windows, JobPlan.Vertex vertex) {
    return createBounds(windows, _ -> PlannedZoneRules.readRules(vertex));
  }

  /** Results may depend only on the rules in the plan. */
  static WindowBounds createBounds(
      Windows.Aligned windows, Function<ZoneId, ZoneRules> rulesFunction) {
    return switch (windows) {
      case Windows.Fixed fixed ->
          new Fixed(fixed.sizeMillis(), fixed.slideMillis(), fixed.paneMillis());
      case Windows.Calendar calendar ->
          new CalendarBounds(calendar.unit(), rulesFunction.apply(calendar.zone()));
    };
  }

  /** Returns the bounds of consecutive windows of one pane each. */
  static WindowBounds createTumblingBounds(long sizeMillis) {
    return new Fixed(sizeMillis, sizeMillis, sizeMillis);
  }

  long findPaneStart(long timestamp);

  long findPaneEnd(long paneStart);

  /** Returns the start of the first window that ends after {@code timestamp}. */
  long findFirstWindowStart(long timestamp);

  long findWindowEnd(long windowStart);

  /** Takes the start or the end of a window, and returns that of the next window. */
  long findNextBound(long bound);

  /** Returns the last millisecond of the last window that contains {@code timestamp}. */
  long findLastTimestamp(long timestamp);

  /** The bounds of {@link Windows.Fixed}. */
  record Fixed(long sizeMillis, long slideMillis, long paneMillis) implements WindowBounds {
    @Override
    public long findPaneStart(long timestamp) {
      return Times.subtractMillis(timestamp, Math.floorMod(timestamp, paneMillis));
    }

    @Override
    public long findPaneEnd(long paneStart) {
      return Times.addMillis(paneStart, paneMillis);
    }

    @Override
    public long findFirstWindowStart(long timestamp) {
      long time = Times.subtractMillis(timestamp, sizeMillis);
      return time + (slideMillis - Math.floorMod(time, slideMillis));
    }

    @Override
    public long findWindowEnd(long windowStart) {
      return Times.addMillis(windowStart, sizeMillis);
    }

    @Override
    public long findNextBound(long bound) {
      return Times.addMillis(bound, slideMillis);
    }

    @Override
    public long findLastTimestamp(long timestamp) {
      return Times.addMillis(timestamp, sizeMillis - 1 - Math.floorMod(timestamp, slideMillis));
    }
  }
}
