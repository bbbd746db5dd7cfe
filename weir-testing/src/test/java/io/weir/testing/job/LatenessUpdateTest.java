package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Updates that change the lateness of a source whose records are counted per second. */
final class LatenessUpdateTest {
  private static final TemporalJoinFunction<String, String, String> FORWARD =
      (value, _, output) -> output.emit(value);

  /** The operators between the source and the window. */
  enum Route {
    DIRECT,
    KEYED_JOIN,
    BROADCAST_JOIN,
    TWO_JOINS,
    TIMER
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "KEYED_JOIN", "BROADCAST_JOIN"})
  void firesEachWindowOnceWithAllAcceptedRecords(Route route) {
    var random = new Random(1);
    long latenessMillis = 2000;
    long logTime = 10_000;
    long watermark = 0;
    var expectedCounts = new TreeMap<Long, Integer>();
    var expectedRejects = new ArrayList<String>();
    try (var driver = new JobTestDriver(createJob(route, latenessMillis), Map.of())) {
      driver.advanceLogTime("input", logTime);
      for (int offset = 1; offset <= 300; offset++) {
        logTime += random.nextInt(400);
        watermark = Math.max(watermark, logTime - latenessMillis);
        long timestamp = logTime - random.nextInt(6000);
        driver.pipeInputAt("input", 0, logTime, timestamp);
        if (timestamp < watermark) {
          expectedRejects.add("LATE " + offset);
        } else {
          expectedCounts.merge(timestamp / 1000 * 1000, 1, Integer::sum);
        }
        if (route != Route.DIRECT && random.nextInt(4) == 0) {
          driver.advanceLogTime("versions", logTime - random.nextInt(1000));
        }
        if (random.nextInt(10) == 0) {
          latenessMillis = random.nextInt(6000);
          driver.updateJob(createJob(route, latenessMillis), Map.of());
          driver.updateJob(createJob(route, latenessMillis), Map.of());
        }
      }
      // The last lateness closes the windows, without an end of the input.
      long closingTime = expectedCounts.lastKey() + 1000 + latenessMillis;
      driver.advanceLogTime("input", closingTime);
      if (route != Route.DIRECT) {
        driver.advanceLogTime("versions", Math.max(closingTime, logTime + 1));
      }
      assertThat(driver.readOutput("rejects", String.class)).isEqualTo(expectedRejects);
      assertThat(driver.readOutput("counts", String.class))
          .isEqualTo(
              expectedCounts.entrySet().stream()
                  .map(count -> count.getKey() + " " + count.getValue())
                  .toList());
    }
  }

  @Test
  void emitsAnOverdueTimerAtTheWatermarkOfTheLowerLateness() {
    try (var driver = new JobTestDriver(createJob(Route.TIMER, 1000), Map.of())) {
      driver.advanceLogTime("input", 10_000);
      driver.updateJob(createJob(Route.TIMER, 8000), Map.of());
      driver.pipeInputAt("input", 0, 10_000, 10_000L);
      assertThat(driver.readOutput("counts", String.class)).isEmpty();
      driver.finishInput();
      assertThat(driver.readOutput("counts", String.class)).containsExactly("9000 1");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TWO_JOINS", "TIMER"})
  void refusesALowerLatenessThatCannotBeExact(Route route) {
    try (var driver = new JobTestDriver(createJob(route, 2000), Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createJob(route, 1000), Map.of()))
          .withMessageContainingAll(
              "from latenessMillis=2000 to latenessMillis=1000", "keep the lateness");
    }
  }

  private static Job createJob(Route route, long latenessMillis) {
    return (graph, _) -> {
      SourceStream<Long> input =
          graph.readFrom(
              "input",
              new InputLog(1).createSource(Long.class),
              EventTime.withinLogTime(
                  Long::longValue, Duration.ofMillis(latenessMillis), Duration.ZERO));
      input
          .getRejects()
          .map(String.class, reject -> reject.reason() + " " + reject.offset())
          .writeTo("rejects", new UnreachableSink());
      keyByValue(addRoute(graph, route, input.map(String.class, _ -> "key")))
          .window(Windows.tumbling(Duration.ofSeconds(1)))
          .aggregate(Aggregation.count())
          .<String>process(
              "count",
              String.class,
              (window, count, context) -> context.emit(window.start() + " " + count))
          .writeTo("counts", new UnreachableSink());
    };
  }

  private static DataStream<String> addRoute(Graph graph, Route route, DataStream<String> input) {
    return switch (route) {
      case DIRECT -> input;
      case KEYED_JOIN ->
          keyByValue(input)
              .joinTemporal(
                  "join", keyByValue(readSources(graph, "versions")), String.class, FORWARD);
      case BROADCAST_JOIN ->
          keyByValue(input)
              .joinBroadcast(
                  "join", keyByValue(readSources(graph, "versions")), String.class, FORWARD);
      case TWO_JOINS ->
          keyByValue(addRoute(graph, Route.KEYED_JOIN, input))
              .joinTemporal(
                  "second-join",
                  keyByValue(readSources(graph, "second-versions")),
                  String.class,
                  FORWARD);
      case TIMER -> keyByValue(input).process("timer", String.class, new OverdueTimerFunction());
    };
  }

  private static final class OverdueTimerFunction
      implements ProcessFunction<String, String, String> {
    @Override
    public void processRecord(String value, ProcessContext<String, String> context) {
      context.registerTimer(0);
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, String> context) {
      context.emit(context.getKey());
    }
  }
}
