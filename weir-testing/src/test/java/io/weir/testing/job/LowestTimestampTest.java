package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows keep the results of timers near {@code Long.MIN_VALUE}. */
final class LowestTimestampTest {
  private record WatermarkTimerFunction(long delayMillis)
      implements ProcessFunction<String, String, String> {
    @Override
    public void processRecord(String value, ProcessContext<String, String> context) {
      context.registerTimer(context.getWatermark() + delayMillis);
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, String> context) {
      context.emit(context.getKey());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 3", "1500, 3"})
  void countsATimerAtTheFirstWatermarkInEachOfItsWindows(long delayMillis, int windowSeconds) {
    List<String> counts =
        countRecords(
            windowSeconds,
            input ->
                keyByValue(input)
                    .process("timer", String.class, new WatermarkTimerFunction(delayMillis)));

    assertThat(counts).hasSize(windowSeconds).containsOnly("1");
  }

  /** Returns the record count of each window after one record; windows slide by one second. */
  private static List<String> countRecords(
      int windowSeconds, UnaryOperator<DataStream<String>> operators) {
    Job job =
        (graph, _) -> {
          DataStream<String> input =
              graph
                  .readFrom(
                      "input",
                      new InputLog(1).createSource(Long.class),
                      EventTime.withBoundedDisorder(Long::longValue, Duration.ZERO))
                  .map(String.class, _ -> "key");
          keyByValue(operators.apply(input))
              .window(Windows.sliding(Duration.ofSeconds(windowSeconds), Duration.ofSeconds(1)))
              .<String>process(
                  "count",
                  String.class,
                  (_, records, context) -> context.emit(String.valueOf(records.size())))
              .writeTo("counts", new UnreachableSink());
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("input", 0, 10_000, 10_000L);
      driver.finishInput();
      return driver.readOutput("counts", String.class);
    }
  }
}
