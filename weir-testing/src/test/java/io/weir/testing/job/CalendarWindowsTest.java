package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares calendar windows with a grouping by local date. */
final class CalendarWindowsTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long LATENESS_MILLIS = 2 * DAY_MILLIS;

  /** Each has transitions in 2011, at midnight in the last three. Samoa skipped 30 December. */
  private static final List<String> ZONE_IDS =
      List.of(
          "Europe/Helsinki",
          "Australia/Lord_Howe",
          "America/Sao_Paulo",
          "America/Havana",
          "Pacific/Apia");

  private static final long FIRST_TIME = Instant.parse("2011-09-01T00:00:00Z").toEpochMilli();

  /** How the job counts the records of each key and window. */
  enum Shape {
    DAYS,
    MONTHS,
    MONTHS_OF_DAYS,
    DAILY_LISTS,
    DAILY_JOIN
  }

  record Count(long key, long start, long end, long count) {}

  @ParameterizedTest
  @EnumSource
  void matchesAGroupingByLocalDateThroughRestores(Shape shape) {
    for (int seed = 0; seed < ZONE_IDS.size(); seed++) {
      var random = new Random(seed);
      ZoneId zone = ZoneId.of(ZONE_IDS.get(seed));
      List<Long> times = createTimes(random);
      try (var driver = new JobTestDriver(createJob(shape, zone), Map.of(), Map.of("input", 2))) {
        for (long time : times) {
          driver.pipeInputAt("input", random.nextInt(2), time, time);
          if (random.nextInt(1000) == 0) {
            driver.updateJob(createJob(shape, zone), Map.of());
          }
        }
        var counts = new ArrayList<>(driver.readOutput("output", String.class));
        assertThat(counts).isNotEmpty();
        driver.finishInput();
        counts.addAll(driver.readOutput("output", String.class));

        assertThat(counts).containsExactlyInAnyOrderElementsOf(computeCounts(shape, zone, times));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void withholdsTheWindowsThatBeganBeforeARewind(Shape shape) {
    ZoneId zone = ZoneId.of("Europe/Helsinki");
    // The day of 25 hours ends at 22:00, and its last hour has skipped records.
    Instant start = Instant.parse("2011-10-30T21:30:00Z");
    List<Long> times =
        LongStream.range(0, 15_000).map(index -> FIRST_TIME + index * 600_001).boxed().toList();
    try (var driver = new JobTestDriver(createJob(shape, zone), Map.of())) {
      times.forEach(time -> driver.pipeInputAt("input", 0, time, time));
      var _ = driver.readOutput("output", String.class);

      driver.rewindJob(
          StartPosition.atTime(start),
          Map.of(
              "weir.allow-dropped-state",
              shape == Shape.MONTHS_OF_DAYS
                  ? "count,months"
                  : shape == Shape.DAILY_JOIN ? "count,join" : "count"));
      driver.finishInput();

      List<Long> completeTimes =
          times.stream()
              .filter(time -> findWindow(shape, zone, time).start() > start.toEpochMilli())
              .toList();
      assertThat(driver.readOutput("output", String.class))
          .containsExactlyInAnyOrderElementsOf(computeCounts(shape, zone, completeTimes));
    }
  }

  /** The silent partition keeps more days open than a task has namespaces for. */
  @Test
  void firesThousandsOfOpenDays() {
    ZoneId zone = ZoneId.of("Europe/Helsinki");
    List<Long> times =
        LongStream.range(-4000, 4000).map(index -> index * (DAY_MILLIS / 2 + 1)).boxed().toList();
    try (var driver =
        new JobTestDriver(createJob(Shape.DAYS, zone), Map.of(), Map.of("input", 2))) {
      times.forEach(time -> driver.pipeInput("input", time));
      driver.updateJob(createJob(Shape.DAYS, zone), Map.of());
      driver.finishInput();

      assertThat(driver.readOutput("output", String.class).stream().sorted().toList())
          .isEqualTo(computeCounts(Shape.DAYS, zone, times).stream().sorted().toList());
    }
  }

  @Test
  void refusesAnotherZoneOrUnit() {
    ZoneId zone = ZoneId.of("Europe/Helsinki");
    try (var driver = new JobTestDriver(createJob(Shape.DAYS, zone), Map.of())) {
      assertThatThrownBy(
              () -> driver.updateJob(createJob(Shape.DAYS, ZoneId.of("Europe/Oslo")), Map.of()))
          .hasMessageContainingAll("Europe/Helsinki", "Europe/Oslo", "--allow-dropped-state=count");
      assertThatThrownBy(() -> driver.updateJob(createJob(Shape.MONTHS, zone), Map.of()))
          .hasMessageContainingAll("unit=Days", "unit=Months");
    }
  }

  /** Covers seven months. Half of the times are on the half hour or 1 ms before it. */
  private static List<Long> createTimes(Random random) {
    return LongStream.range(0, 2500)
        .map(index -> FIRST_TIME + index * DAY_MILLIS / 12 - random.nextLong(DAY_MILLIS))
        .map(time -> random.nextBoolean() ? time : time - time % 1_800_000 - random.nextInt(2))
        .boxed()
        .toList();
  }

  private static List<String> computeCounts(Shape shape, ZoneId zone, List<Long> times) {
    record Group(long key, Window window) {}
    return times.stream()
        .collect(
            Collectors.groupingBy(
                time -> new Group(time & 1, findWindow(shape, zone, time)), Collectors.counting()))
        .entrySet()
        .stream()
        .map(
            entry ->
                new Count(
                        entry.getKey().key(),
                        entry.getKey().window().start(),
                        entry.getKey().window().end(),
                        entry.getValue() * (shape == Shape.DAILY_JOIN ? entry.getValue() : 1))
                    .toString())
        .toList();
  }

  private static Window findWindow(Shape shape, ZoneId zone, long time) {
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(time), zone);
    boolean monthly = shape == Shape.MONTHS || shape == Shape.MONTHS_OF_DAYS;
    LocalDate first = monthly ? date.withDayOfMonth(1) : date;
    LocalDate next = monthly ? first.plusMonths(1) : first.plusDays(1);
    return new Window(
        first.atStartOfDay(zone).toInstant().toEpochMilli(),
        next.atStartOfDay(zone).toInstant().toEpochMilli());
  }

  private static Job createJob(Shape shape, ZoneId zone) {
    return (graph, _) -> {
      KeyedStream<Long, Long> input =
          graph
              .readFrom(
                  "input",
                  new InputLog(1).createSource(Long.class),
                  EventTime.withBoundedDisorder(Long::longValue, Duration.ofMillis(LATENESS_MILLIS))
                      .withoutJumpConfirmation())
              .keyBy(Long.class, time -> time & 1);
      buildOperators(shape, zone, input)
          .map(String.class, Count::toString)
          .writeTo("output", new JobTestDriverTest.UnreachableSink());
    };
  }

  private static DataStream<Count> buildOperators(
      Shape shape, ZoneId zone, KeyedStream<Long, Long> input) {
    Windows days = Windows.calendarDays(zone);
    Windows months = Windows.calendarMonths(zone);
    return switch (shape) {
      case DAYS -> sumValues("count", input, days, Aggregation.count());
      case MONTHS -> sumValues("count", input, months, Aggregation.count());
      case MONTHS_OF_DAYS ->
          sumValues(
              "months",
              sumValues("count", input, days, Aggregation.count()).keyBy(Long.class, Count::key),
              months,
              Aggregation.sum(Count::count));
      case DAILY_LISTS ->
          input
              .window(days)
              .process(
                  "count",
                  Count.class,
                  (window, times, context) ->
                      context.emit(
                          new Count(context.getKey(), window.start(), window.end(), times.size())));
      case DAILY_JOIN ->
          sumValues(
              "count",
              input
                  .window(days)
                  .<Long, Long>join(
                      "join", input, Long.class, (left, _, output) -> output.emit(left))
                  .keyBy(Long.class, time -> time & 1),
              days,
              Aggregation.count());
    };
  }

  private static <T> DataStream<Count> sumValues(
      String id, KeyedStream<Long, T> input, Windows windows, Aggregation<T, Long> aggregation) {
    return input
        .window(windows)
        .aggregate(aggregation)
        .process(
            id,
            Count.class,
            (window, sum, context) ->
                context.emit(new Count(context.getKey(), window.start(), window.end(), sum)));
  }
}
