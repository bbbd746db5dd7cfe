package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that starts inside its log publishes only results that a run over the whole log has. */
final class IncompleteWindowsTest {
  private static final long LATENESS_MILLIS = 150;
  private static final long START_MILLIS = 10_050;
  private static final StartPosition START =
      StartPosition.atTime(Instant.ofEpochMilli(START_MILLIS));

  /** The operators behind the source. */
  enum Shape {
    TUMBLING,
    SLIDING,
    SESSION,
    LIST,
    WINDOW_JOIN,
    TWO_WINDOWS,
    INTERVAL_JOIN,
    TWO_WITH_SESSION
  }

  record Result(long start, long value) {}

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TWO_WITH_SESSION")
  void publishesTheWholeResultsAfterARewind(Shape shape) {
    for (int seed = 0; seed < 6; seed++) {
      Map<String, String> parameters =
          seed == 0
              ? Map.of("weir.max-skew-ms", "input:70")
              : Map.of("time", seed % 2 == 0 ? "values" : "log");
      List<Result> complete;
      try (var driver = new JobTestDriver(createJob(shape), parameters, Map.of("input", 2))) {
        pipeRecords(driver, seed);
        driver.finishInput();
        complete = readResults(driver);
      }
      try (var driver = new JobTestDriver(createJob(shape), parameters, Map.of("input", 2))) {
        pipeRecords(driver, seed);
        var _ = readResults(driver);
        assertThatThrownBy(() -> driver.rewindJob(START, parameters))
            .hasMessageContaining("--allow-dropped-state=");

        driver.rewindJob(START, addDroppedState(shape, parameters));
        driver.updateJob(createJob(shape), parameters);
        driver.finishInput();

        List<Result> repeated = readResults(driver);
        assertThat(repeated)
            .isSubsetOf(complete)
            .allMatch(result -> result.start() >= START_MILLIS - LATENESS_MILLIS)
            .containsAll(complete.stream().filter(result -> result.start() > 12_000).toList())
            .isNotEmpty();
      }
    }
  }

  /** The last seeds have more distinct misdated times than a plan has ranges. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TWO_WITH_SESSION")
  void withholdsOnlyTheWindowsOfSkippedRecordsThatExceedTheDeclaredSkew(Shape shape) {
    Map<String, String> parameters = Map.of("weir.max-skew-ms", "input:70");
    for (int seed = 0; seed < 4; seed++) {
      var random = new Random(seed);
      long misdatedTime = random.nextLong(19_000, 20_000);
      var misdatedTimes = new ArrayList<>(List.of(misdatedTime, 43_200_000L, Long.MAX_VALUE / 8));
      IntStream.range(0, seed / 3 * 600).forEach(index -> misdatedTimes.add(50_000L + index));
      try (var driver = new JobTestDriver(createJob(shape), parameters, Map.of("input", 2))) {
        misdatedTimes.stream().sorted().forEach(time -> driver.pipeInputAt("input", 1, 9000, time));
        for (long time = 7000; time < 28_000; time += random.nextInt(200)) {
          driver.pipeInputAt("input", 0, time, time);
        }
        driver.pipeInputAt("input", 0, 40_000, 40_000L);
        List<Result> complete = readResults(driver);

        driver.rewindJob(START, addDroppedState(shape, parameters));
        driver.updateJob(createJob(shape), parameters);
        driver.finishInput();

        List<Result> distant =
            complete.stream()
                .filter(result -> result.start() > 12_000 && result.start() < 25_000)
                .filter(result -> Math.abs(result.start() - misdatedTime) > 2_500)
                .toList();
        assertThat(distant).isNotEmpty();
        assertThat(readResults(driver))
            .filteredOn(result -> result.start() < 30_000)
            .isSubsetOf(complete)
            .containsAll(distant);
      }
    }
  }

  @Test
  void refusesAStartBeforeAWindowOfSessionsWithoutTheOption() {
    Shape shape = Shape.TWO_WITH_SESSION;
    try (var driver = new JobTestDriver(createJob(shape), Map.of(), Map.of("input", 2))) {
      pipeRecords(driver, 1);
      var _ = readResults(driver);
      Map<String, String> parameters = addDroppedState(shape, Map.of());
      assertThatThrownBy(() -> driver.rewindJob(START, parameters))
          .hasMessageContaining("--allow-partial-results=input:start");

      parameters.put("weir.allow-partial-results", "input:start");
      driver.rewindJob(START, parameters);
      assertThat(readResults(driver)).anyMatch(result -> result.start() <= 11_000);
    }
  }

  @Test
  void publishesTheWindowsBehindSessionsThatAnUpdateInsertsAfterARewind() {
    Job job =
        (graph, parameters) -> {
          DataStream<Long> input =
              graph.readFrom(
                  "input",
                  new InputLog(1).createSource(Long.class),
                  EventTime.<Long>ofLogTime().withoutJumpConfirmation());
          if (parameters.getString("sessions", "false").equals("true")) {
            Windows sessions = Windows.session(Duration.ofMillis(150));
            input =
                countRecords("first", input.keyBy(Long.class, _ -> 0L), sessions)
                    .map(Long.class, Result::start);
          }
          countRecords(
                  "window",
                  input.keyBy(Long.class, _ -> 0L),
                  Windows.tumbling(Duration.ofSeconds(1)))
              .map(String.class, result -> result.start() + " " + result.value())
              .writeTo("output", new JobTestDriverTest.UnreachableSink());
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("input", 0, 10_000, 10_000L);
      driver.pipeInputAt("input", 0, 10_500, 10_500L);
      driver.rewindJob(START, Map.of("weir.allow-dropped-state", "window"));

      driver.updateJob(job, Map.of("sessions", "true", "weir.allow-partial-results", "first"));
      driver.pipeInputAt("input", 0, 12_500, 12_500L);
      driver.finishInput();

      assertThat(readResults(driver)).containsExactly(new Result(12_000, 1));
    }
  }

  /** The even number waits in the sink for the odd one before it, which waits in the join. */
  @Test
  void dropsTheRecordsThatWaitForTheirOrderAtARewind() {
    Job job =
        (graph, _) -> {
          EventTime<Long> time = EventTime.<Long>ofLogTime().withoutJumpConfirmation();
          var input = graph.readFrom("input", new InputLog(1).createSource(Long.class), time);
          var versions = graph.readFrom("versions", new InputLog(1).createSource(Long.class), time);
          input
              .filter(number -> number % 2 == 1)
              .keyBy(Long.class, number -> number)
              .<Long, Long>joinTemporal(
                  "join",
                  versions.keyBy(Long.class, number -> number),
                  Long.class,
                  (number, _, output) -> output.emit(number))
              .union(input.filter(number -> number % 2 == 0))
              .map(String.class, number -> number + " 0")
              .writeTo("output", new JobTestDriverTest.UnreachableSink());
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("input", 0, START_MILLIS, 1L);
      driver.pipeInputAt("input", 0, START_MILLIS, 2L);
      assertThat(readResults(driver)).isEmpty();

      driver.rewindJob(START, Map.of("weir.allow-dropped-state", "join"));
      driver.finishInput();

      assertThat(readResults(driver)).extracting(Result::start).containsExactly(1L, 2L);
    }
  }

  /** The first record's value is in the window from 11,000, and 1,600 ahead of the log's time. */
  @ParameterizedTest
  @ValueSource(strings = {"", "input:1600", "input:10"})
  void withholdsTheWindowOfASkippedValueThatIsAheadOfTheLog(String maxSkew) {
    Map<String, String> parameters = Map.of("weir.max-skew-ms", maxSkew);
    try (var driver = new JobTestDriver(createJob(Shape.TUMBLING), parameters)) {
      driver.pipeInputAt("input", 0, 9500, 11_100L);
      driver.pipeInputAt("input", 0, 11_500, 11_500L);
      driver.pipeInputAt("input", 0, 12_500, 12_500L);
      assertThat(readResults(driver)).containsExactly(new Result(11_000, 2));

      driver.rewindJob(START, addDroppedState(Shape.TUMBLING, parameters));
      driver.finishInput();

      assertThat(readResults(driver)).containsExactly(new Result(12_000, 1));
    }
  }

  @Test
  void refusesARewindPastUnreadRecords() {
    try (var driver = new JobTestDriver(createJob(Shape.TUMBLING), Map.of())) {
      driver.pipeInputAt("input", 0, 10_500, 10_500L);
      var position = StartPosition.atOffsets(Map.of(0, 2L));

      assertThatThrownBy(
              () -> driver.rewindJob(position, addDroppedState(Shape.TUMBLING, Map.of())))
          .hasMessageContaining("--allow-partial-results=input:forward");

      driver.pipeInputAt("input", 0, 10_600, 10_600L);
      driver.finishInput();
      assertThat(readResults(driver)).containsExactly(new Result(10_000, 2));
    }
  }

  @Test
  void appliesADeclaredStartOnlyOnce() {
    Map<String, String> parameters = Map.of("start", START.formatText(), "time", "log");
    try (var driver = new JobTestDriver(createJob(Shape.TUMBLING), parameters)) {
      driver.pipeInputAt("input", 0, 10_500, 10_500L);
      driver.pipeInputAt("input", 0, 11_500, 11_500L);
      driver.updateJob(createJob(Shape.TUMBLING), Map.of("start", "earliest", "time", "log"));
      driver.finishInput();

      assertThat(readResults(driver)).containsExactly(new Result(11_000, 1));
    }
  }

  private static Map<String, String> addDroppedState(Shape shape, Map<String, String> parameters) {
    var result = new HashMap<>(parameters);
    result.put(
        "weir.allow-dropped-state",
        shape.compareTo(Shape.TWO_WINDOWS) >= 0 ? "first,window" : "window");
    return result;
  }

  /** Each value is a timestamp, within half of the lateness of its log time. */
  private static void pipeRecords(JobTestDriver driver, int seed) {
    var random = new Random(seed);
    for (long logTime = 7000; logTime < 16_000; logTime += random.nextInt(90)) {
      driver.pipeInputAt("input", random.nextInt(2), logTime, logTime - 70 + random.nextInt(140));
    }
  }

  private static Job createJob(Shape shape) {
    return (graph, parameters) -> {
      Duration lateness = Duration.ofMillis(LATENESS_MILLIS);
      EventTime<Long> eventTime =
          parameters.getString("time", "values").equals("values")
              ? EventTime.withBoundedDisorder(Long::longValue, lateness)
              : EventTime.withinLogTime(Long::longValue, lateness, lateness);
      StartPosition start = StartPosition.parseText(parameters.getString("start", "earliest"));
      KeyedStream<Long, Long> input =
          graph
              .readFrom(
                  "input",
                  new InputLog(1).createSource(Long.class, null, false, false, true, start),
                  eventTime.withoutJumpConfirmation())
              .keyBy(Long.class, time -> time % 2);
      buildOperators(shape, input)
          .map(String.class, result -> result.start() + " " + result.value())
          .writeTo("output", new JobTestDriverTest.UnreachableSink());
    };
  }

  private static DataStream<Result> buildOperators(Shape shape, KeyedStream<Long, Long> input) {
    Windows tumbling = Windows.tumbling(Duration.ofSeconds(1));
    Windows sliding = Windows.sliding(Duration.ofMillis(900), Duration.ofMillis(200));
    Windows session = Windows.session(Duration.ofMillis(150));
    return switch (shape) {
      case TUMBLING -> countRecords("window", input, tumbling);
      case SLIDING -> countRecords("window", input, sliding);
      case SESSION -> countRecords("window", input, session);
      case LIST ->
          input
              .window(sliding)
              .<Result>process(
                  "window",
                  Result.class,
                  (window, times, context) ->
                      context.emit(new Result(window.start(), times.size())));
      case WINDOW_JOIN ->
          input
              .window(tumbling)
              .<Long, Result>join(
                  "window",
                  input,
                  Result.class,
                  (left, right, output) ->
                      output.emit(new Result(left / 1000 * 1000, left * 100_000 + right)));
      case TWO_WINDOWS, TWO_WITH_SESSION ->
          countRecords(
              "window",
              countRecords("first", input, shape == Shape.TWO_WINDOWS ? sliding : session)
                  .keyBy(Long.class, _ -> 0L),
              Windows.tumbling(Duration.ofMillis(300)));
      case INTERVAL_JOIN ->
          countRecords(
              "window",
              input
                  .<Long, Long>joinInterval(
                      "first",
                      input,
                      Duration.ofMillis(-700),
                      Duration.ofMillis(100),
                      Long.class,
                      (left, _, output) -> output.emit(left))
                  .keyBy(Long.class, _ -> 0L),
              Windows.tumbling(Duration.ofMillis(300)));
    };
  }

  private static <T> DataStream<Result> countRecords(
      String id, KeyedStream<Long, T> input, Windows windows) {
    return input
        .window(windows)
        .aggregate(Aggregation.count())
        .process(
            id,
            Result.class,
            (window, count, context) -> context.emit(new Result(window.start(), count)));
  }

  private static List<Result> readResults(JobTestDriver driver) {
    return driver.readOutput("output", String.class).stream()
        .map(text -> text.split(" ", -1))
        .map(fields -> new Result(Long.parseLong(fields[0]), Long.parseLong(fields[1])))
        .toList();
  }
}
