package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Inputs whose times equal those of a real pause or silence. */
final class AmbiguousTimeTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final EventTime<Long> TIME =
      EventTime.withBoundedDisorder(Long::longValue, Duration.ZERO);

  @Test
  @ExpectedFailure(value = "misdated-run-confirms-jump", message = "the rejects")
  void rejectsNoCorrectRecordAfterARunOfMisdatedOnes() {
    try (var driver = new JobTestDriver(createJob(TIME), Map.of())) {
      for (long time = 0; time < 60_000; time += 2000) {
        boolean isMisdated = time >= 30_000 && time < 40_000;
        driver.pipeInput("input", isMisdated ? time + YEAR_MILLIS : time);
      }
      driver.finishInput();

      assertThat(driver.readOutput("rejects", String.class))
          .as("the rejects")
          .doesNotContain("LATE");
    }
  }

  @Test
  @ExpectedFailure(value = "idle-timeout-decides-lateness", message = "the rejects")
  void rejectsTheSameRecordsOfOneLogAtAnyTiming() {
    assertThat(readRejects(Duration.ofMinutes(1)))
        .as("the rejects after a delay")
        .isEqualTo(readRejects(Duration.ZERO));
  }

  private static List<String> readRejects(Duration delay) {
    EventTime<Long> time =
        EventTime.withinLogTime(Long::longValue, Duration.ZERO, Duration.ZERO)
            .withIdleTimeout(Duration.ofSeconds(10))
            .withoutJumpConfirmation();
    try (var driver = new JobTestDriver(createJob(time), Map.of())) {
      driver.pipeInputAt("input", 0, 0, 0L);
      driver.advanceClock(delay);
      driver.pipeInputAt("input", 0, 1000, 1000L);
      driver.finishInput();
      return driver.readOutput("rejects", String.class);
    }
  }

  private static Job createJob(EventTime<Long> time) {
    return (graph, _) -> {
      var input = graph.readFrom("input", new InputLog(1).createSource(Long.class), time);
      input.map(String.class, Object::toString).writeTo("output", new UnreachableSink());
      input
          .getRejects()
          .map(String.class, reject -> reject.reason().name())
          .writeTo("rejects", new UnreachableSink());
    };
  }
}
