package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sessions keep the results of timers near {@code Long.MAX_VALUE}. */
final class HighestTimestampTest {
  private static final int KEY_COUNT = 20_000;

  private record FinalTimerFunction(long leadMillis)
      implements ProcessFunction<String, String, String> {
    @Override
    public void processRecord(String value, ProcessContext<String, String> context) {
      context.registerTimer(Long.MAX_VALUE - leadMillis);
      context.registerTimer(Long.MAX_VALUE);
      context.emit("all");
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, String> context) {
      context.emit("all");
    }
  }

  /** The gaps 1 and 7 divide {@code Long.MAX_VALUE}. */
  @ParameterizedTest
  @CsvSource({"1, 0, 1", "7, 0, 1", "7, 3, 2", "1000, 0, 1", "1000, 1, 2", "1000, 999, 2"})
  void countsFinalTimersInOneSession(long gapMillis, long leadMillis, int timerCount) {
    Job job =
        (graph, _) ->
            keyByValue(
                    keyByValue(
                            graph.readFrom(
                                "input",
                                new InputLog(1).createSource(String.class),
                                EventTime.ofLogTime()))
                        .process("timer", String.class, new FinalTimerFunction(leadMillis)))
                .window(Windows.session(Duration.ofMillis(gapMillis)))
                .aggregate(Aggregation.count())
                .<String>process(
                    "count", String.class, (_, count, context) -> context.emit("count " + count))
                .writeTo("counts", new UnreachableSink());
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int index = 0; index < KEY_COUNT; index++) {
        driver.pipeInput("input", "key" + index);
      }
      driver.finishInput();

      assertThat(driver.readOutput("counts", String.class))
          .containsExactly("count " + KEY_COUNT, "count " + timerCount * KEY_COUNT);
    }
  }
}
