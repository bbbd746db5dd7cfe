package io.weir.api;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.time.Duration;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;

/** Assigns records to windows by their timestamps. */
public sealed interface Windows {
  /** Returns consecutive windows of one size, aligned to the epoch. */
  static Windows tumbling(Duration size) {
    return new Tumbling(size.toMillis());
  }

  /** Returns overlapping windows of one size that start at each multiple of {@code slide}. */
  static Windows sliding(Duration size, Duration slide) {
    return new Sliding(size.toMillis(), slide.toMillis());
  }

  /**
   * Returns, for each key, windows of records that follow each other by less than {@code gap}. A
   * session starts at its first timestamp and ends {@code gap} after its last.
   */
  static Windows session(Duration gap) {
    return new Session(gap.toMillis());
  }

  /**
   * Returns the days of {@code zone}. Each starts at the first instant of its date, so a day with a
   * transition of daylight saving time has 23 or 25 hours.
   */
  static Windows calendarDays(ZoneId zone) {
    return new Calendar(ChronoUnit.DAYS, zone);
  }

  /** Returns the months of {@code zone}. Each starts with its first {@link #calendarDays day}. */
  static Windows calendarMonths(ZoneId zone) {
    return new Calendar(ChronoUnit.MONTHS, zone);
  }

  /** Windows whose bounds are the same for all keys. Each consists of whole panes. */
  sealed interface Aligned extends Windows {}

  /** Aligned windows of one size. */
  sealed interface Fixed extends Aligned {
    long sizeMillis();

    long slideMillis();

    /** Returns the length of a pane: the greatest common divisor of size and slide. */
    default long paneMillis() {
      return computePaneMillis(sizeMillis(), slideMillis());
    }
  }

  /** See {@link #tumbling}. */
  record Tumbling(long sizeMillis) implements Fixed {
    public Tumbling {
      if (sizeMillis < 1) {
        throw new IllegalArgumentException("window sizeMillis=" + sizeMillis + " is below 1");
      }
    }

    @Override
    public long slideMillis() {
      return sizeMillis;
    }
  }

  /** See {@link #sliding}. */
  record Sliding(long sizeMillis, long slideMillis) implements Fixed {
    private static final int MAX_PANE_COUNT = 10_000;

    public Sliding {
      if (slideMillis < 1 || slideMillis > sizeMillis) {
        throw new IllegalArgumentException(
            "window slideMillis=" + slideMillis + " is not from 1 to sizeMillis=" + sizeMillis);
      }
      long paneCount = sizeMillis / computePaneMillis(sizeMillis, slideMillis);
      if (paneCount > MAX_PANE_COUNT) {
        throw new IllegalArgumentException(
            "window sizeMillis=%d and slideMillis=%d make paneCount=%d exceed %d: use a longer slide that divides the size"
                .formatted(sizeMillis, slideMillis, paneCount, MAX_PANE_COUNT));
      }
    }
  }

  /** See {@link #calendarDays} and {@link #calendarMonths}. */
  record Calendar(ChronoUnit unit, ZoneId zone) implements Aligned {
    public Calendar {
      requireNonNull(zone, "zone is null");
      if (unit != ChronoUnit.DAYS && unit != ChronoUnit.MONTHS) {
        throw new IllegalArgumentException("calendar unit=" + unit + " is not Days or Months");
      }
    }
  }

  /** See {@link #session}. */
  record Session(long gapMillis) implements Windows {
    public Session {
      if (gapMillis < 1) {
        throw new IllegalArgumentException("session gapMillis=" + gapMillis + " is below 1");
      }
    }
  }

  private static long computePaneMillis(long sizeMillis, long slideMillis) {
    return BigInteger.valueOf(sizeMillis).gcd(BigInteger.valueOf(slideMillis)).longValueExact();
  }
}
