package io.weir.runtime.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Window;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class CalendarBoundsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "spring, Europe/Helsinki, DAYS, 2024-03-31T12:00:00Z, 2024-03-30T22:00:00Z, PT23H",
    "autumn, Europe/Helsinki, DAYS, 2024-10-27T21:59:59Z, 2024-10-26T21:00:00Z, PT25H",
    "month, Europe/Helsinki, MONTHS, 2024-03-01T00:00:00Z, 2024-02-29T22:00:00Z, PT743H",
    "leap year, UTC, MONTHS, 2024-02-29T23:59:59Z, 2024-02-01T00:00:00Z, PT696H",
    "half an hour, Australia/Lord_Howe, DAYS, 2024-04-07T00:00:00Z, 2024-04-06T13:00:00Z, PT24H30M",
    "no midnight, America/Sao_Paulo, DAYS, 2018-11-04T03:00:00Z, 2018-11-04T03:00:00Z, PT23H",
    "23:00 twice, America/Sao_Paulo, DAYS, 2018-02-18T02:30:00Z, 2018-02-17T02:00:00Z, PT25H",
    "midnight twice, America/Havana, DAYS, 2023-11-05T05:30:00Z, 2023-11-05T04:00:00Z, PT25H",
    "date set back, America/St_Johns, DAYS, 2006-10-29T03:00:00Z, 2006-10-29T02:30:00Z, PT25H",
    "before a skipped day, Pacific/Apia, DAYS, 2011-12-30T09:59:59Z, 2011-12-29T10:00:00Z, PT24H",
    "after a skipped day, Pacific/Apia, DAYS, 2011-12-30T10:00:00Z, 2011-12-30T10:00:00Z, PT24H",
    "before 1970, Africa/Monrovia, DAYS, 1960-01-01T12:00:00Z, 1960-01-01T00:44:30Z, PT24H"
  })
  void findsTheWindowOfAnInstant(
      String name, ZoneId zone, ChronoUnit unit, Instant instant, Instant start, Duration length) {
    assertThat(new CalendarBounds(unit, zone.getRules()).findWindow(instant.toEpochMilli()))
        .as(name)
        .isEqualTo(new Window(start.toEpochMilli(), start.plus(length).toEpochMilli()));
  }

  @ParameterizedTest
  @EnumSource(names = {"DAYS", "MONTHS"})
  void agreesWithTheJdkAroundEachTransitionOfEachZone(ChronoUnit unit) {
    for (String zoneId : ZoneId.getAvailableZoneIds()) {
      ZoneId zone = ZoneId.of(zoneId);
      var bounds = new CalendarBounds(unit, zone.getRules());
      for (ZoneOffsetTransition transition : zone.getRules().getTransitions()) {
        LocalDate date = transition.getDateTimeBefore().toLocalDate();
        LocalDate first = unit == ChronoUnit.MONTHS ? date.withDayOfMonth(1) : date;
        var starts = new TreeSet<Long>();
        for (int index = -3; index <= 4; index++) {
          starts.add(first.plus(index, unit).atStartOfDay(zone).toInstant().toEpochMilli());
        }
        long time = transition.getInstant().toEpochMilli();
        for (long timestamp : List.of(time - 1, time, starts.floor(time), starts.higher(time))) {
          assertThat(bounds.findWindow(timestamp))
              .as("%s at %d", zoneId, timestamp)
              .isEqualTo(new Window(starts.floor(timestamp), starts.higher(timestamp)));
        }
      }
    }
  }

  @Test
  void saturatesAtTheExtremeTimestamps() {
    var bounds = new CalendarBounds(ChronoUnit.MONTHS, ZoneId.of("Europe/Helsinki").getRules());

    assertThat(bounds.findWindow(Long.MIN_VALUE).start()).isEqualTo(Long.MIN_VALUE);
    assertThat(bounds.findWindow(Long.MAX_VALUE - 1).end()).isEqualTo(Long.MAX_VALUE);
    assertThat(bounds.findNextBound(Long.MAX_VALUE)).isEqualTo(Long.MAX_VALUE);
  }
}
