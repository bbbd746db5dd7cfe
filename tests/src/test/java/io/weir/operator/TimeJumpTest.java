package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that is dated far ahead affects no other record, and a real gap advances time. */
final class TimeJumpTest {
  private static final Duration LATENESS = Duration.ofSeconds(5);
  private static final Job COUNT_JOB =
      TimeJobs.createCountJob(EventTime.withBoundedDisorder(Event::time, LATENESS));

  static List<EventTime<Event>> listEventTimes() {
    return List.of(
        EventTime.ofLogTime(),
        EventTime.withinLogTime(Event::time, LATENESS, LATENESS),
        EventTime.withBoundedDisorder(Event::time, LATENESS));
  }

  @ParameterizedTest
  @MethodSource("listEventTimes")
  void countsEachRecordInItsOwnWindowAcrossRestores(EventTime<Event> eventTime) {
    Job job = TimeJobs.createCountJob(eventTime);
    for (int seed = 0; seed < 4; seed++) {
      var random = new Random(seed);
      var countByMinute = new TreeMap<Long, Integer>();
      try (var driver = new JobTestDriver(job, Map.of())) {
        for (long time : generateTimes(random)) {
          pipeTimes(driver, "events", time);
          countByMinute.merge(time / MINUTE, 1, Integer::sum);
          if (random.nextInt(20) == 0) {
            driver.updateJob(job, Map.of());
          }
        }
        driver.finishInput();
        assertThat(driver.readOutput("rejects", String.class)).as("seed=" + seed).isEmpty();
        assertThat(readResults(driver))
            .as("seed=" + seed)
            .isEqualTo(
                countByMinute.entrySet().stream()
                    .map(entry -> entry.getKey() + ":" + entry.getValue())
                    .toList());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listEventTimes")
  void advancesTimeOnceLaterRecordsConfirmAGap(EventTime<Event> eventTime) {
    Job job = TimeJobs.createCountJob(eventTime);
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", 1_000, HOUR, HOUR + 2_000, HOUR + 4_000);
      assertThat(readResults(driver)).isEmpty();
      driver.updateJob(job, Map.of());
      pipeTimes(driver, "events", HOUR + 6_000);
      assertThat(readResults(driver)).containsExactly("0:1");
    }
  }

  @ParameterizedTest
  @MethodSource("listEventTimes")
  void ignoresShortJumpsInADensePartitionAcrossRestores(EventTime<Event> eventTime) {
    Job job = TimeJobs.createCountJob(eventTime);
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (long time = 0; time < MINUTE; time += 500) {
        pipeTimes(driver, "events", time);
        if (time == 10_000 || time == 53_000) {
          driver.updateJob(job, Map.of());
          pipeTimes(driver, "events", time == 10_000 ? 4 * MINUTE : MINUTE);
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
      assertThat(readResults(driver)).containsExactly("0:120", "1:1", "4:1");
    }
  }

  @ParameterizedTest
  @MethodSource("listEventTimes")
  void ignoresMisdatedFirstRecordsOfABacklog(EventTime<Event> eventTime) {
    Job job = TimeJobs.createCountJob(eventTime);
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (long time :
          new long[] {
            9 * HOUR,
            5 * HOUR,
            HOUR,
            62 * MINUTE,
            62 * MINUTE + 2_000,
            62 * MINUTE + 4_000,
            62 * MINUTE + 6_000
          }) {
        pipeTimes(driver, "events", time);
        driver.updateJob(job, Map.of());
      }
      assertThat(readResults(driver)).containsExactly("60:1");
      driver.finishInput();
      assertThat(readResults(driver)).containsExactly("62:4", "300:1", "540:1");
    }
  }

  @Test
  void followsEachRecordOnceADensePartitionHasBecomeSparse() {
    try (var driver = new JobTestDriver(COUNT_JOB, Map.of())) {
      pipeTimes(driver, "events", LongStream.range(0, 20).toArray());
      pipeTimes(driver, "events", 90_000, 150_000, 210_000, 270_000);
      assertThat(readResults(driver)).containsExactly("0:20", "1:1", "2:1", "3:1");
      for (long minute = 5; minute < 20; minute++) {
        pipeTimes(driver, "events", minute * MINUTE + 30_000);
        assertThat(readResults(driver)).containsExactly((minute - 1) + ":1");
      }
    }
  }

  @Test
  void ignoresABatchFromAWrongClockAndRecordsFromAStoppedClock() {
    try (var driver = new JobTestDriver(COUNT_JOB, Map.of())) {
      pipeTimes(driver, "events", HOUR);
      pipeTimes(driver, "events", LongStream.range(CENTURY, CENTURY + 500).toArray());
      pipeTimes(driver, "events", HOUR + 1, 2 * HOUR, 0, 3 * HOUR, 0, 4 * HOUR, 0, 5 * HOUR);
      assertThat(readResults(driver)).containsExactly("60:2");
      assertThat(driver.readOutput("rejects", String.class))
          .containsExactly("503:LATE", "505:LATE", "507:LATE");
    }
  }

  @Test
  void confirmsAJumpWithManyRecordsOfOneTimestamp() {
    try (var driver = new JobTestDriver(COUNT_JOB, Map.of())) {
      pipeTimes(driver, "events", 0);
      pipeTimes(driver, "events", LongStream.generate(() -> HOUR).limit(1_000).toArray());
      assertThat(readResults(driver)).containsExactly("0:1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsMisdatedRecordsBeforeAJoin(boolean broadcast) {
    Job job = TimeJobs.createJoinJob(broadcast, TimeJobs.SOURCE, EventTime.ofLogTime());
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "versions", 10, 30, CENTURY);
      pipeTimes(driver, "events", 20, CENTURY);
      driver.updateJob(job, Map.of());
      pipeTimes(driver, "versions", 50, 51, 52, 53);
      pipeTimes(driver, "events", 25, 40, 41, 42, HOUR + 1);
      assertThat(readResults(driver)).containsExactly("20=10", "25=10", "40=30", "41=30", "42=30");
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("2:FUTURE");
      assertThat(driver.readOutput("event-rejects", String.class)).containsExactly("1:FUTURE");
      pipeTimes(driver, "versions", HOUR);
      driver.updateJob(job, Map.of());
      driver.advanceLogTime("versions", HOUR + 2);
      driver.advanceLogTime("events", HOUR + 2);
      assertThat(readResults(driver)).containsExactly((HOUR + 1) + "=" + HOUR);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsIndependentlyOfRestores(boolean broadcast) {
    Job job = TimeJobs.createJoinJob(broadcast, TimeJobs.SOURCE, EventTime.ofLogTime());
    for (int seed = 0; seed < 3; seed++) {
      var random = new Random(seed);
      long[] versionTimes = generateTimes(random);
      long[] eventTimes = generateTimes(random);
      List<String> expected = runJoin(job, versionTimes, eventTimes, Integer.MAX_VALUE);
      assertThat(runJoin(job, versionTimes, eventTimes, 11)).as("seed=" + seed).isEqualTo(expected);
    }
  }

  private static List<String> runJoin(
      Job job, long[] versionTimes, long[] eventTimes, int restoreInterval) {
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < eventTimes.length; index++) {
        pipeTimes(driver, "versions", versionTimes[index]);
        pipeTimes(driver, "events", eventTimes[index]);
        if ((index + 1) % restoreInterval == 0) {
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      List<String> results = readResults(driver);
      List<String> rejects = driver.readOutput("event-rejects", String.class);
      assertThat(results)
          .extracting(line -> Long.parseLong(line.split("=", 2)[0]))
          .isEqualTo(
              IntStream.range(0, eventTimes.length)
                  .filter(offset -> !rejects.contains(offset + ":FUTURE"))
                  .mapToObj(offset -> eventTimes[offset])
                  .toList());
      return Stream.concat(results.stream(), rejects.stream()).toList();
    }
  }

  /** Returns 100 ascending times with gaps, among them bursts of up to 3 times far ahead. */
  private static long[] generateTimes(Random random) {
    var times = new ArrayList<>(List.of(CENTURY));
    long time = 0;
    while (times.size() < 100) {
      time += random.nextBoolean() ? random.nextLong(3 * HOUR) : 0;
      for (int count = random.nextInt(4, 10); count > 0; count--) {
        time += random.nextInt(2_000, 30_000);
        times.add(time);
      }
      for (int count = random.nextInt(4); count > 0; count--) {
        times.add(time + (random.nextBoolean() ? CENTURY : random.nextLong(6 * MINUTE, HOUR)));
      }
      times.add(time);
    }
    return times.stream().mapToLong(Long::longValue).limit(100).toArray();
  }

  private static void pipeTimes(JobTestDriver driver, String sourceId, long... times) {
    for (long time : times) {
      driver.pipeInputAt(sourceId, 0, time, new Event("key", time, Long.toString(time)));
    }
  }

  private static List<String> readResults(JobTestDriver driver) {
    return driver.readOutput("results", String.class);
  }
}
