package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.RejectedRecord;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The confirmation of time jumps changes neither the window nor the version of a correct record.
 */
final class CorrectInputTest {
  private static final long START = 1_704_067_200_000L;
  private static final long QUARTER = 15 * MINUTE;
  private static final int METER_COUNT = 10;

  static IntStream listSeeds() {
    return IntStream.range(0, 36);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesTheResultsWithoutConfirmation(int seed) {
    var random = new Random(31L * seed);
    long lateness = new long[] {0, 5_000, 2 * MINUTE, HOUR}[seed % 4];
    EventTime<Event> eventTime =
        switch (seed / 4 % 3) {
          case 0 -> EventTime.ofLogTime();
          case 1 ->
              EventTime.withinLogTime(Event::time, Duration.ofMillis(lateness), Duration.ZERO);
          default -> createEventTime(lateness);
        };
    long maxDelay = eventTime.timestampFunction() == null ? 0 : lateness;
    long[][] times = {generateTimes(random, maxDelay), generateTimes(random, maxDelay)};
    EventTime<Event> confirming = eventTime.withVersionsAtLogTime();
    EventTime<Event> trusting = confirming.withoutJumpConfirmation();
    boolean broadcast = seed % 3 == 0;
    assertThat(runJoin(TimeJobs.createJoinJob(broadcast, TimeJobs.SOURCE, confirming), times))
        .isEqualTo(runJoin(TimeJobs.createJoinJob(broadcast, TimeJobs.SOURCE, trusting), times));
    assertThat(runCount(eventTime, times[0])).isEqualTo(runCount(trusting, times[0]));
  }

  /** With a lateness of 1 minute the delayed meter is late, or refutes the others' jumps. */
  @ParameterizedTest
  @CsvSource({"60, 2, false", "60, 2, true", "1, 1, false", "1, 1, true", "20, 2, true"})
  void joinsPunctualReadingsWithTheVersionOfTheirQuarter(
      int latenessMinutes, int delayQuarters, boolean broadcast) {
    assertPunctualPrices(
        latenessMinutes,
        broadcast,
        IntStream.range(0, 40).map(quarter -> Math.max(0, quarter - delayQuarters)).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void joinsPunctualReadingsBesideAStoppedClock(int latenessMinutes) {
    assertPunctualPrices(
        latenessMinutes,
        false,
        IntStream.range(0, 40).map(quarter -> Math.min(quarter, 20)).toArray());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 9", "1, 30", "60, 1"})
  void closesWindowsAfterAClockHasStopped(int latenessMinutes, int stoppedCount) {
    Job job = TimeJobs.createCountJob(createEventTime(latenessMinutes * MINUTE));
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int quarter = 0; quarter < 60; quarter++) {
        for (int meter = 0; meter < stoppedCount + METER_COUNT; meter++) {
          long time = START + QUARTER * (meter < stoppedCount ? Math.min(quarter, 10) : quarter);
          pipeTimes(driver, "events", time);
        }
        if (quarter % 4 == 0) {
          driver.updateJob(job, Map.of());
        }
      }
      assertThat(driver.readOutput("results", String.class)).hasSizeGreaterThan(50);
    }
  }

  /** Readings carry their quarter as timestamp, while one sensor's clock is a century ahead. */
  @Test
  void keepsRefutingAWrongClockWhileTheLogTimeStandsStill() {
    Job job = TimeJobs.createCountJob(createEventTime(MINUTE));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", START);
      for (long elapsed = 0; elapsed < QUARTER; elapsed += 10_000) {
        pipeTimes(driver, "events", START, CENTURY + elapsed, CENTURY + elapsed + 1);
      }
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "1, 4", "2, 4", "5, 4", "15, 4", "0, 1440"})
  void acceptsTheRecordsAfterAnEarlyMisdatedOne(int misdatedIndex, long leadMinutes) {
    var times =
        new ArrayList<>(LongStream.range(0, 30).map(n -> START + 1000 * n).boxed().toList());
    times.add(misdatedIndex, times.get(misdatedIndex) + leadMinutes * MINUTE);
    long[] log = times.stream().mapToLong(Long::longValue).toArray();
    assertThat(runCount(createEventTime(5_000), log)).noneMatch(line -> line.endsWith("LATE"));
    Job job = TimeJobs.createJoinJob(true, TimeJobs.SOURCE, createEventTime(5_000));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "versions", log);
      pipeTimes(driver, "events", log);
      driver.finishInput();
      List<String> expectedRejects =
          leadMinutes > 60 ? List.of(misdatedIndex + ":FUTURE") : List.of();
      if (!expectedRejects.isEmpty()) {
        times.remove(misdatedIndex);
      }
      assertThat(driver.readOutput("rejects", String.class)).isEqualTo(expectedRejects);
      assertThat(driver.readOutput("event-rejects", String.class)).isEqualTo(expectedRejects);
      assertThat(driver.readOutput("results", String.class))
          .extracting(line -> Long.parseLong(line.split("=", 2)[0]))
          .isEqualTo(times);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void acceptsTheRecordsAfterAMisdatedHeartbeat(int heartbeatIndex) {
    EventTime<Event> eventTime =
        EventTime.withinLogTime(Event::time, Duration.ofSeconds(5), Duration.ofSeconds(5));
    Job job = TimeJobs.createCountJob(eventTime.withTombstonesAsHeartbeats());
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < 60; index++) {
        if (index == heartbeatIndex) {
          driver.pipeTombstone("events", 0, START + 4 * MINUTE, new byte[1]);
        }
        pipeTimes(driver, "events", START + 1000L * index);
      }
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
      for (int index = 0; index < 4; index++) {
        assertThat(driver.readOutput("results", String.class)).isEmpty();
        driver.pipeTombstone("events", 0, START + 4 * MINUTE + 2_000 * index, new byte[1]);
      }
      assertThat(driver.readOutput("results", String.class))
          .containsExactly(START / MINUTE + ":60");
    }
  }

  /** Meters report in bursts, and a few readings are ahead by more than the lateness. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsTheSuccessorsOfAMisdatedRecordInTheirOwnWindows(int seed) {
    var random = new Random(seed);
    Duration lateness = Duration.ofSeconds(seed % 2 == 0 ? 5 : 60);
    EventTime<Event> eventTime =
        switch (seed % 3) {
          case 0 -> EventTime.ofLogTime();
          case 1 -> EventTime.withinLogTime(Event::time, lateness, Duration.ZERO);
          default -> createEventTime(lateness.toMillis());
        };
    long[] times =
        LongStream.range(0, 20 * METER_COUNT)
            .map(index -> START + index / METER_COUNT * QUARTER + index % METER_COUNT * 2_000)
            .toArray();
    for (int quarter = 2; quarter < 20; quarter += 3) {
      times[quarter * METER_COUNT + random.nextInt(3)] += random.nextLong(2 * MINUTE, 10 * MINUTE);
    }
    Map<Long, Long> counts =
        LongStream.of(times)
            .boxed()
            .collect(
                Collectors.groupingBy(time -> time / MINUTE, TreeMap::new, Collectors.counting()));
    assertThat(runCount(eventTime, times))
        .isEqualTo(
            counts.entrySet().stream()
                .map(count -> count.getKey() + ":" + count.getValue())
                .toList());
  }

  @Test
  void refutesAMisdatedRecordThatEndsAPause() {
    long[] times =
        LongStream.range(0, 60)
            .map(
                index ->
                    START
                        + 1000 * index
                        + (index < 30 ? 0 : 10 * MINUTE)
                        + (index == 30 ? 4 * MINUTE : 0))
            .toArray();
    assertThat(runCount(createEventTime(5_000), times)).noneMatch(line -> line.endsWith("LATE"));
  }

  @Test
  void rejectsNoRefutedRecordAfterAShortPause() {
    long pauseMillis = 12_000;
    EventTime<Event> eventTime =
        EventTime.withinLogTime(Event::time, Duration.ofSeconds(10), Duration.ofSeconds(5));
    long[] times =
        LongStream.range(0, 60)
            .map(index -> START + 10 * index + (index >= 30 && index < 40 ? pauseMillis : 0))
            .toArray();
    assertThat(
            runJoin(
                TimeJobs.createJoinJob(false, TimeJobs.SOURCE, eventTime),
                new long[][] {times, times}))
        .hasSize(times.length)
        .noneMatch(line -> line.endsWith("FUTURE"));
  }

  @Test
  void refutesABatchOfLargeMisdatedRecords() {
    Job job = TimeJobs.createJoinJob(false, TimeJobs.SOURCE, createEventTime(5_000));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "versions", START, START + 1);
      for (int index = 0; index < 30; index++) {
        driver.pipeInput("versions", new Event("key", START + 24 * HOUR, "x".repeat(100_000)));
      }
      pipeTimes(driver, "versions", START + 2);
      assertThat(finishJob(driver))
          .isEqualTo(IntStream.range(2, 32).mapToObj(offset -> offset + ":FUTURE").toList());
    }
  }

  @Test
  void acceptsTimesBefore1970() {
    long[] times = LongStream.range(-5, 5).map(index -> index * HOUR).toArray();
    assertThat(runCount(createEventTime(MINUTE), times))
        .isEqualTo(LongStream.of(times).mapToObj(time -> time / MINUTE + ":1").toList());
    Job job = TimeJobs.createJoinJob(false, TimeJobs.SOURCE, createEventTime(MINUTE));
    assertThat(runJoin(job, new long[][] {times, times}))
        .isEqualTo(LongStream.of(times).mapToObj(time -> time + "=" + time).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void putsRejectsBeforeTheFirstLogTimeIntoAWindow(int validCount) {
    Job job =
        (graph, _) ->
            TimeJobs.writeLines(
                "results",
                graph
                    .readFrom("events", TimeJobs.SOURCE, createEventTime(5_000))
                    .getRejects()
                    .map(Long.class, RejectedRecord::offset)
                    .windowAll(Windows.tumbling(Duration.ofMinutes(1)))
                    .<String>process(
                        "list",
                        String.class,
                        (window, offsets, context) ->
                            context.emit(window.start() + ":" + offsets)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", LongStream.generate(() -> START).limit(validCount).toArray());
      driver.pipeTombstone("events", 0, START, new byte[1]);
      driver.finishInput();
      assertThat(driver.readOutput("results", String.class))
          .containsExactly(START + ":[" + validCount + "]");
    }
  }

  /** {@code otherQuarters} has the quarter that one further meter reports in each quarter. */
  private static void assertPunctualPrices(
      int latenessMinutes, boolean broadcast, int[] otherQuarters) {
    EventTime<Event> eventTime = createEventTime(latenessMinutes * MINUTE);
    Job job =
        (graph, _) -> {
          SourceStream<Event> events = graph.readFrom("events", TimeJobs.SOURCE, eventTime);
          events.getRejects().discard();
          KeyedStream<String, Event> left = events.keyBy(String.class, Event::key);
          KeyedStream<String, Event> right =
              graph
                  .readFrom("versions", TimeJobs.SOURCE, eventTime)
                  .keyBy(String.class, Event::key);
          TemporalJoinFunction<Event, Event, String> function =
              (event, version, output) -> output.emit(event.name() + "=" + version.name());
          TimeJobs.writeLines(
              "results",
              broadcast
                  ? left.joinBroadcast("join", right, String.class, function)
                  : left.joinTemporal("join", right, String.class, function));
        };
    var expected = new ArrayList<String>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int quarter = 0; quarter < otherQuarters.length; quarter++) {
        long time = START + quarter * QUARTER;
        pipeTimes(driver, "versions", time);
        for (int meter = 0; meter < METER_COUNT; meter++) {
          pipeTimes(driver, "events", time);
          expected.add(time + "=" + time);
        }
        long otherTime = START + otherQuarters[quarter] * QUARTER;
        driver.pipeInputAt("events", 0, otherTime, new Event("key", otherTime, "other"));
        if (quarter % 7 == 6) {
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      assertThat(driver.readOutput("results", String.class))
          .filteredOn(line -> !line.startsWith("other"))
          .isEqualTo(expected);
    }
  }

  /** Returns dense and sparse phases, in which no time is more than {@code maxDelay} behind. */
  private static long[] generateTimes(Random random, long maxDelay) {
    long[] steps = {1, 500, 20_000, 4 * MINUTE, QUARTER, 3 * HOUR};
    long[] times = new long[300];
    long maxTime = START;
    long step = 1;
    for (int index = 0; index < times.length; index++) {
      step = random.nextInt(15) == 0 ? steps[random.nextInt(steps.length)] : step;
      boolean delayed = random.nextInt(3) == 0;
      maxTime += delayed || random.nextBoolean() ? 0 : step;
      times[index] = maxTime - (delayed ? random.nextLong(maxDelay + 1) : 0);
    }
    return times;
  }

  private static List<String> runJoin(Job job, long[][] times) {
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < times[0].length; index++) {
        pipeTimes(driver, "versions", times[0][index]);
        pipeTimes(driver, "events", times[1][index]);
        if (index % 97 == 96) {
          driver.updateJob(job, Map.of());
        }
      }
      return finishJob(driver);
    }
  }

  private static List<String> runCount(EventTime<Event> eventTime, long[] times) {
    try (var driver = new JobTestDriver(TimeJobs.createCountJob(eventTime), Map.of())) {
      pipeTimes(driver, "events", times);
      return finishJob(driver);
    }
  }

  private static List<String> finishJob(JobTestDriver driver) {
    driver.finishInput();
    var lines = new ArrayList<>(driver.readOutput("results", String.class));
    lines.addAll(driver.readOutput("rejects", String.class));
    return lines;
  }

  private static EventTime<Event> createEventTime(long latenessMillis) {
    return EventTime.withBoundedDisorder(Event::time, Duration.ofMillis(latenessMillis));
  }

  private static void pipeTimes(JobTestDriver driver, String sourceId, long... times) {
    for (long time : times) {
      driver.pipeInputAt(sourceId, 0, time, new Event("key", time, Long.toString(time)));
    }
  }
}
