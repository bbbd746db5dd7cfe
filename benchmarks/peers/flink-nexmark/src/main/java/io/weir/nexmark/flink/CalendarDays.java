package io.weir.nexmark.flink;

import io.weir.nexmark.model.Metering;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowStagger;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/** The days of a time zone, which the DataStream API lacks. It keeps the last day's bounds. */
final class CalendarDays extends TumblingEventTimeWindows {
  private static final long serialVersionUID = 1;

  private transient List<TimeWindow> lastDay;

  CalendarDays() {
    super(Duration.ofDays(1).toMillis(), 0, WindowStagger.ALIGNED);
  }

  @Override
  public Collection<TimeWindow> assignWindows(Object element, long timestamp, WindowAssignerContext context) {
    if (lastDay == null || timestamp < lastDay.get(0).getStart() || timestamp >= lastDay.get(0).getEnd()) {
      LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(timestamp), Metering.ZONE);
      lastDay = List.of(new TimeWindow(computeStart(date), computeStart(date.plusDays(1))));
    }
    return lastDay;
  }

  private static long computeStart(LocalDate date) {
    return date.atStartOfDay(Metering.ZONE).toInstant().toEpochMilli();
  }
}
