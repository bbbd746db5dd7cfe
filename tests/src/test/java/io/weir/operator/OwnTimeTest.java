package io.weir.operator;

import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.operator.TimeJobs.Event;
import io.weir.store.MemoryStore;
import io.weir.testing.job.JobTestDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that would get a time which is not its own is a reject. */
final class OwnTimeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @Test
  void countsRecordsByTheirTimestampsInTheLog() {
    Job job = TimeJobs.createCountJob(EventTime.ofRecordTimestamp(Duration.ofSeconds(5)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", -1, 1_000, 57_000, 60_000, 58_000, 54_000, 61_000);
      assertOutput(driver, List.of("0:3", "1:2"), List.of("0:MALFORMED", "5:LATE"));
    }
  }

  @Test
  void raisesATimestampToTheLogTimeByAtMostTheMaximumJump() {
    try (var driver = new JobTestDriver(TimeJobs.createCountJob(EventTime.ofLogTime()), Map.of())) {
      driver.advanceLogTime("events", HOUR);
      pipeTimes(driver, "events", HOUR, 55 * MINUTE, 55 * MINUTE - 1, -1);
      assertOutput(driver, List.of("60:2"), List.of("3:LATE", "4:MALFORMED"));
    }
  }

  @Test
  void raisesEveryTimestampWithoutJumpConfirmation() {
    Job job = TimeJobs.createCountJob(EventTime.<Event>ofLogTime().withoutJumpConfirmation());
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", -1, HOUR, 0, -1);
      assertOutput(driver, List.of("0:1", "60:3"), List.of());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raisesNoTimestampToAnIdleTime(boolean confirmsJumps) {
    EventTime<Event> time =
        confirmsJumps
            ? EventTime.ofLogTime()
            : EventTime.<Event>ofLogTime().withoutJumpConfirmation();
    try (var driver =
        new JobTestDriver(TimeJobs.createCountJob(time.withIdleTimeout(TIMEOUT)), Map.of())) {
      pipeTimes(driver, "events", LongStream.range(0, 20).toArray());
      waitUntilIdle(driver);
      pipeTimes(driver, "events", 20);
      driver.updateJob(TimeJobs.createCountJob(time), Map.of());
      pipeTimes(driver, "events", 21, 4 * MINUTE, 4 * MINUTE, 4 * MINUTE - 1);
      assertOutput(driver, List.of("0:20", "4:3"), List.of("20:LATE", "21:LATE"));
    }
  }

  @Test
  void appliesNoVersionAtAnIdleTime() {
    EventTime<Event> time = EventTime.withBoundedDisorder(Event::time, Duration.ofHours(1));
    Job job = TimeJobs.createJoinJob(false, TimeJobs.SOURCE, time.withIdleTimeout(TIMEOUT));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "versions", 0, 1);
      waitUntilIdle(driver);
      pipeTimes(driver, "versions", 2);
      pipeTimes(driver, "events", 3, HOUR);
      assertOutput(driver, List.of("3=1", HOUR + "=1"), List.of("2:LATE"));
    }
  }

  @Test
  void appliesNoTombstoneFarAfterItsTime() {
    for (EventTime<Event> time :
        List.<EventTime<Event>>of(
            EventTime.ofLogTime(),
            EventTime.<Event>ofRecordTimestamp(Duration.ofMinutes(5)).withVersionsAtLogTime())) {
      try (var driver =
          new JobTestDriver(
              TimeJobs.createJoinJob(false, TimeJobs.SOURCE_WITH_KEYS, time), Map.of())) {
        pipeTimes(driver, "versions", HOUR);
        driver.advanceLogTime("versions", HOUR);
        driver.pipeTombstone("versions", 0, 55 * MINUTE - 1, "key".getBytes(UTF_8));
        driver.advanceLogTime("versions", HOUR + 1);
        driver.pipeTombstone("versions", 0, 55 * MINUTE + 1, "key".getBytes(UTF_8));
        pipeTimes(driver, "events", HOUR, HOUR + 1);
        assertOutput(driver, List.of(HOUR + "=" + HOUR, (HOUR + 1) + "=none"), List.of("2:LATE"));
      }
    }
  }

  @Test
  void raisesNoTimestampToTheStartTimeOfAnAddedPartition() throws IOException {
    Job job = TimeJobs.createCountJob(EventTime.ofLogTime());
    var savepoint = new MemoryStore(() -> {});
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", HOUR, HOUR);
      driver.advanceLogTime("events", HOUR);
      driver.stopWithSavepoint(savepoint);
    }
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", 2), savepoint)) {
      pipeTimes(driver, "events", HOUR, HOUR, HOUR, HOUR - 1);
      driver.pipeInputAt("events", 1, HOUR - 1, new Event("key", 0, ""));
      driver.pipeInputAt("events", 1, HOUR, new Event("key", 0, ""));
      assertOutput(driver, List.of("60:4"), List.of("0:LATE"));
    }
  }

  @Test
  void keepsTheTimestampsOfASourceWithoutEventTime() {
    Job job =
        (graph, _) ->
            TimeJobs.writeLines(
                "results",
                graph
                    .readFrom("events", TimeJobs.SOURCE)
                    .keyBy(String.class, Event::key)
                    .process(
                        "time",
                        String.class,
                        (_, context) -> context.emit("" + context.getTimestamp())));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeTimes(driver, "events", HOUR, HOUR, 5);
      assertThat(driver.readOutput("results", String.class))
          .containsExactly("" + HOUR, "" + HOUR, "5");
    }
  }

  @Test
  void advisesASinkForRejectsThatNothingConsumes() {
    Job job =
        (graph, _) ->
            graph
                .readFrom("events", TimeJobs.SOURCE, EventTime.ofLogTime())
                .map(String.class, Event::name)
                .writeTo("results", TimeJobs.SINK);
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.advanceLogTime("events", HOUR);
      pipeTimes(driver, "events", 5);
      assertThatThrownBy(() -> driver.readOutput("results", String.class))
          .hasMessageContaining("write the source's getRejects() to a sink");
    }
  }

  private static void waitUntilIdle(JobTestDriver driver) {
    for (int minute = 0; minute < 2; minute++) {
      driver.advanceClock(Duration.ofMinutes(1));
    }
    // Runs the job at the new time.
    driver.advanceClock(Duration.ZERO);
  }

  private static void pipeTimes(JobTestDriver driver, String sourceId, long... times) {
    for (long time : times) {
      driver.pipeInputAt(sourceId, 0, time, new Event("key", time, Long.toString(time)));
    }
  }

  private static void assertOutput(
      JobTestDriver driver, List<String> expectedResults, List<String> expectedRejects) {
    driver.finishInput();
    assertThat(driver.readOutput("rejects", String.class)).isEqualTo(expectedRejects);
    assertThat(driver.readOutput("results", String.class)).isEqualTo(expectedResults);
  }
}
