package io.weir.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.EventTime;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A version takes effect at another time than its own only if its source declares that. */
final class VersionTimeTest {
  private static final Duration LATENESS = Duration.ofSeconds(5);
  private static final String FAILURE = "takes effect at logTime=4000 and not at its timestamp=";

  static final List<EventTime<Event>> DISORDERED_TIMES =
      List.of(
          EventTime.withBoundedDisorder(Event::time, LATENESS),
          EventTime.ofRecordTimestamp(LATENESS),
          EventTime.withinLogTime(Event::time, LATENESS, LATENESS));

  @ParameterizedTest
  @FieldSource("DISORDERED_TIMES")
  void failsAtAVersionBehindItsLogTime(EventTime<Event> eventTime) {
    try (var driver = createDriver(eventTime)) {
      assertThatThrownBy(() -> joinAfterDisorderedVersion(driver))
          .hasStackTraceContaining(FAILURE + 2000)
          .hasStackTraceContaining("withVersionsAtLogTime()");
    }
  }

  @Test
  void failsAtAVersionAheadOfItsLogTime() {
    try (var driver = createDriver(DISORDERED_TIMES.getLast())) {
      driver.pipeInputAt("versions", 0, 4000, new Event("key", 6000, ""));
      assertThatThrownBy(() -> driver.readOutput("results", String.class))
          .hasStackTraceContaining(FAILURE + 6000);
    }
  }

  @Test
  void failsAtATombstoneBehindItsLogTime() {
    try (var driver = createDriver(EventTime.ofRecordTimestamp(LATENESS))) {
      driver.pipeTombstone("versions", 0, 2000, "key".getBytes(UTF_8));
      assertThatThrownBy(() -> driver.readOutput("results", String.class))
          .hasStackTraceContaining(FAILURE + 2000);
    }
  }

  @ParameterizedTest
  @FieldSource("DISORDERED_TIMES")
  void appliesAVersionAtItsLogTimeAfterAnUpdateDeclaresIt(EventTime<Event> eventTime) {
    try (var driver = createDriver(eventTime)) {
      driver.updateJob(
          TimeJobs.createJoinJob(
              false, TimeJobs.SOURCE_WITH_KEYS, eventTime.withVersionsAtLogTime()),
          Map.of());
      assertThat(joinAfterDisorderedVersion(driver)).containsExactly("=old", "=new");
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
    }
  }

  @Test
  void rejectsTheVersionWithoutALateness() {
    try (var driver = createDriver(EventTime.withBoundedDisorder(Event::time, Duration.ZERO))) {
      assertThat(joinAfterDisorderedVersion(driver)).containsExactly("=old", "=old");
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("2:LATE");
    }
  }

  /** Returns a driver whose versions have the log time 4000. */
  private static JobTestDriver createDriver(EventTime<Event> eventTime) {
    var driver =
        new JobTestDriver(
            TimeJobs.createJoinJob(
                false, TimeJobs.SOURCE_WITH_KEYS, eventTime.withoutJumpConfirmation()),
            Map.of());
    driver.pipeInputAt("versions", 0, 1000, new Event("key", 1000, "old"));
    driver.pipeInputAt("versions", 0, 4000, new Event("other", 4000, ""));
    return driver;
  }

  private static List<String> joinAfterDisorderedVersion(JobTestDriver driver) {
    driver.pipeInputAt("versions", 0, 2000, new Event("key", 2000, "new"));
    driver.pipeInputAt("events", 0, 3000, new Event("key", 3000, ""));
    driver.pipeInputAt("events", 0, 4000, new Event("key", 4000, ""));
    driver.finishInput();
    return driver.readOutput("results", String.class);
  }
}
