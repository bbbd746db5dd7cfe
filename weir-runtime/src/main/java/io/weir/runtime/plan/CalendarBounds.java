package io.weir.runtime.plan;

import io.weir.api.Window;
import io.weir.runtime.record.Times;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * The days or months of a time zone. Each is one pane, and starts at the first instant of its first
 * date. Not thread-safe.
 */
public final class CalendarBounds implements WindowBounds {
  private static final int CACHE_SIZE = 1024;

  /** A cache slot covers 2 to this power milliseconds, about 70 minutes. */
  private static final int SLOT_SHIFT = 22;

  private final ChronoUnit unit;
  private final ZoneRules rules;
  private final @Nullable Window[] cachedWindows = new Window[CACHE_SIZE];

  public CalendarBounds(ChronoUnit unit, ZoneRules rules) {
    this.unit = unit;
    this.rules = rules;
  }

  /** Returns the window that contains {@code timestamp}. */
  public Window findWindow(long timestamp) {
    if (timestamp == Times.END) {
      return new Window(Times.END, Times.END);
    }
    int index = (int) (timestamp >> SLOT_SHIFT) & (CACHE_SIZE - 1);
    Window window = cachedWindows[index];
    if (window == null || timestamp < window.start() || timestamp >= window.end()) {
      window = computeWindow(timestamp);
      cachedWindows[index] = window;
    }
    return window;
  }

  @Override
  public long findPaneStart(long timestamp) {
    return findWindow(timestamp).start();
  }

  @Override
  public long findPaneEnd(long paneStart) {
    return findWindow(paneStart).end();
  }

  @Override
  public long findFirstWindowStart(long timestamp) {
    return findWindow(timestamp).start();
  }

  @Override
  public long findWindowEnd(long windowStart) {
    return findWindow(windowStart).end();
  }

  @Override
  public long findNextBound(long bound) {
    return findWindow(bound).end();
  }

  @Override
  public long findLastTimestamp(long timestamp) {
    return findWindow(timestamp).end() - 1;
  }

  /** A transition can set the date back. The window of the later date then continues. */
  private Window computeWindow(long timestamp) {
    Instant instant = Instant.ofEpochMilli(timestamp);
    LocalDate date = LocalDate.ofInstant(instant, rules.getOffset(instant));
    if (unit == ChronoUnit.MONTHS) {
      date = date.withDayOfMonth(1);
    }
    long end = computeStart(date);
    long start;
    do {
      start = end;
      date = date.plus(1, unit);
      end = computeStart(date);
    } while (end <= timestamp);
    return new Window(start, end);
  }

  /** In an overlap, {@code getOffset} returns the offset of the earlier midnight. */
  private long computeStart(LocalDate date) {
    LocalDateTime midnight = date.atStartOfDay();
    ZoneOffsetTransition transition = rules.getTransition(midnight);
    long epochSecond =
        transition != null && transition.isGap()
            ? transition.toEpochSecond()
            : midnight.toEpochSecond(rules.getOffset(midnight));
    return epochSecond > Times.END / 1000
        ? Times.END
        : epochSecond < Times.UNKNOWN / 1000 ? Times.UNKNOWN : epochSecond * 1000;
  }
}
