package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that change the inputs, event-time settings, destinations or ids of operators. */
final class OperatorUpdateTest {

  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final TemporalJoinFunction<String, String, String> JOIN =
      (value, version, output) -> output.emit(value + " " + version);

  enum Consumer {
    TUMBLING,
    SLIDING,
    SESSION,
    TIMERS,
    WINDOW_BEHIND_PROCESS,
    WINDOW_JOIN,
    INTERVAL_JOIN,
    JOINED_RECORDS,
    VERSIONS,
    BROADCAST_VERSIONS
  }

  @ParameterizedTest
  @EnumSource(Consumer.class)
  void refusesANewSourceInAnUpdateAndFromASavepoint(Consumer consumer) throws IOException {
    Job extended = createJob(graph -> addConsumer(graph, consumer, readSources(graph, "a", "b")));
    var savepoint = new MemoryStore(() -> {});
    try (var driver = startJob(graph -> addConsumer(graph, consumer, readSources(graph, "a")))) {
      assertRefusal(driver, extended, "new input b");
      driver.stopWithSavepoint(savepoint);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(extended, Map.of(), Map.of(), savepoint))
        .withMessageContaining("new input b");
  }

  @ParameterizedTest
  @EnumSource(
      names = {"TUMBLING", "SESSION", "WINDOW_BEHIND_PROCESS", "WINDOW_JOIN", "INTERVAL_JOIN"})
  void addsAWindowOrJoinToARunningSourceOnlyWithPartialResults(Consumer consumer) {
    Job extended = createJob(graph -> addConsumer(graph, consumer, readSources(graph, "a")));
    try (var driver = startJob(graph -> readSources(graph, "a"))) {
      assertRefusal(driver, extended, "lack the records that source a has already read");
      driver.updateJob(extended, allowPartialResults("consumer"));
    }
  }

  @Test
  void addsACompleteWindowWithItsOwnSource() {
    try (var driver = startJob(graph -> readSources(graph, "a"))) {
      driver.advanceLogTime("a", 9000);
      driver.updateJob(
          createJob(
              graph ->
                  readSources(graph, "a")
                      .union(addConsumer(graph, Consumer.TUMBLING, readSources(graph, "b")))),
          Map.of());
      driver.pipeInputAt("b", 0, 1100, "key");
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).containsExactly("1000 1");
    }
  }

  @Test
  void refusesARunningSourceThatAWindowHasNotWaitedFor() {
    try (var driver =
        startJob(
            graph ->
                addConsumer(graph, Consumer.TUMBLING, readSources(graph, "a"))
                    .union(readSources(graph, "b")))) {
      assertRefusal(
          driver,
          createJob(graph -> addConsumer(graph, Consumer.TUMBLING, readSources(graph, "a", "b"))),
          "new input b");
    }
  }

  @Test
  void addsASourceWithOldRecordsToARunningAggregate() {
    try (var driver = startJob(graph -> countRecords("count", readSources(graph, "a")))) {
      driver.pipeInputAt("a", 0, 9000, "key");
      driver.updateJob(
          createJob(graph -> countRecords("count", readSources(graph, "a", "b"))), Map.of());
      driver.pipeInputAt("b", 0, 1000, "key");
      assertThat(driver.readOutput("output", String.class)).containsExactly("key 1", "key 2");
    }
  }

  @Test
  void insertsAJoinBeforeARunningWindow() {
    try (var driver =
        startJob(graph -> addConsumer(graph, Consumer.TUMBLING, readSources(graph, "a")))) {
      driver.pipeInputAt("a", 0, 1100, "key");
      driver.updateJob(
          createJob(
              graph ->
                  addConsumer(
                      graph,
                      Consumer.TUMBLING,
                      keyByValue(readSources(graph, "a"))
                          .joinTemporal(
                              "join",
                              keyByValue(readSources(graph, "versions")),
                              String.class,
                              (value, _, output) -> output.emit(value)))),
          Map.of());
      driver.pipeInputAt("a", 0, 1200, "key");
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).containsExactly("1000 2");
    }
  }

  @Test
  void refusesANewTemporalJoinOnVersionsThatWereAlreadyRead() {
    try (var driver = startJob(graph -> readSources(graph, "a"))) {
      assertRefusal(
          driver,
          createJob(graph -> addConsumer(graph, Consumer.VERSIONS, readSources(graph, "a"))),
          "versions that source a has already read");
    }
  }

  @Test
  void refusesToReplaceTheStateOfABroadcastJoin() {
    try (var driver =
        startJob(
            graph -> addConsumer(graph, Consumer.BROADCAST_VERSIONS, readSources(graph, "a")))) {

      assertRefusal(
          driver,
          createJob(
              graph ->
                  keyByValue(readSources(graph, "other"))
                      .joinBroadcast(
                          "renamed", keyByValue(readSources(graph, "b")), String.class, JOIN)),
          "state of broadcast join consumer");
    }
  }

  @Test
  void refusesReusedIds() {
    try (var driver = startJob(graph -> readSources(graph, "a", "b"))) {
      assertRefusal(
          driver,
          createJob(graph -> countRecords("b", readSources(graph, "a"))),
          "another kind of operator");
      Job reduced = createJob(graph -> readSources(graph, "a"));
      driver.updateJob(reduced, allowDroppedState("b"));
      driver.updateJob(reduced, Map.of());
      assertRefusal(
          driver,
          createJob(graph -> readSources(graph, "a", "b")),
          "an earlier update removed the source");
    }
  }

  @Test
  void refusesAnotherOriginOfTheLogTime() {
    try (var driver = startJob(graph -> readSources(graph, "a"))) {
      assertRefusal(
          driver,
          createJob(
              graph ->
                  graph.readFrom(
                      "a",
                      new InputLog(1).createSource(String.class),
                      EventTime.withBoundedDisorder(String::length, Duration.ZERO))),
          "logTimeFromValues=true");
    }
  }

  @Test
  void boundsASourceAndRefusesTheReverse() {
    try (var driver = startJob(graph -> readSources(graph, "a"))) {
      driver.updateJob(
          createJob(
              graph ->
                  graph.readFrom(
                      "a",
                      new InputLog(1).createSource(String.class, null, true),
                      EventTime.ofLogTime())),
          Map.of());
      assertRefusal(driver, createJob(graph -> readSources(graph, "a")), "it was bounded");
    }
  }

  @Test
  void changesADestinationOnlyThroughASavepoint() throws IOException {
    Job job =
        (graph, parameters) ->
            readSources(graph, "a")
                .writeTo(
                    "output",
                    new JobTestDriverTest.UnreachableSink() {
                      @Override
                      public String getDestination() {
                        return "topic=" + parameters.getString("topic");
                      }
                    });
    var savepoint = new MemoryStore(() -> {});
    try (var driver = new JobTestDriver(job, Map.of("topic", "old"))) {
      driver.pipeInput("a", "record 1");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(job, Map.of("topic", "new")))
          .withMessageContainingAll("from topic=old to topic=new", "savepoint");
      driver.stopWithSavepoint(savepoint);
    }
    try (var driver = new JobTestDriver(job, Map.of("topic", "new"), Map.of(), savepoint)) {
      driver.pipeInput("a", "record 1", "record 2");
      assertThat(driver.readOutput("output", String.class)).containsExactly("record 2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "b", "a:unknown", "a:code", "a,b"})
  void refusesAnOverrideThatNamesNoCheckOfAnOperator(String overrides) {
    Job job = createJob(graph -> readSources(graph, "a"));
    try (var driver = new JobTestDriver(job, Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(job, allowDroppedState(overrides)))
          .withMessageContainingAll("--allow-dropped-state=", "operator ids [a, output]");
    }
  }

  static Map<String, String> allowDroppedState(String overrides) {
    return Map.of("weir.allow-dropped-state", overrides);
  }

  static Map<String, String> allowPartialResults(String overrides) {
    return Map.of("weir.allow-partial-results", overrides);
  }

  private static void assertRefusal(JobTestDriver driver, Job job, String expectedCause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> driver.updateJob(job, Map.of()))
        .withMessageContaining(expectedCause);
  }

  private static JobTestDriver startJob(Function<Graph, DataStream<String>> declareResults) {
    return new JobTestDriver(createJob(declareResults), Map.of());
  }

  static Job createJob(Function<Graph, DataStream<String>> declareResults) {
    return (graph, _) ->
        declareResults.apply(graph).writeTo("output", new JobTestDriverTest.UnreachableSink());
  }

  static DataStream<String> readSources(Graph graph, String... ids) {
    return Arrays.stream(ids)
        .<DataStream<String>>map(
            id ->
                graph.readFrom(
                    id, new InputLog(1).createSource(String.class), EventTime.ofLogTime()))
        .reduce(DataStream::union)
        .orElseThrow();
  }

  static KeyedStream<String, String> keyByValue(DataStream<String> stream) {
    return stream.keyBy(String.class, value -> value);
  }

  private static DataStream<String> countRecords(String id, DataStream<String> input) {
    return keyByValue(input)
        .aggregate(id, Aggregation.count(), String.class, (key, count) -> key + " " + count);
  }

  private static DataStream<String> countWindows(
      KeyedStream<String, String> input, Windows windows) {
    return input
        .window(windows)
        .aggregate(Aggregation.count())
        .process(
            "consumer",
            String.class,
            (window, count, context) -> context.emit(window.start() + " " + count));
  }

  private static DataStream<String> addConsumer(
      Graph graph, Consumer consumer, DataStream<String> stream) {
    KeyedStream<String, String> input = keyByValue(stream);
    KeyedStream<String, String> other = keyByValue(readSources(graph, "other"));
    return switch (consumer) {
      case TUMBLING -> countWindows(input, Windows.tumbling(SECOND));
      case SLIDING -> countWindows(input, Windows.sliding(SECOND, SECOND.dividedBy(2)));
      case SESSION -> countWindows(input, Windows.session(SECOND));
      case TIMERS -> input.process("consumer", String.class, new TimerFunction());
      case WINDOW_BEHIND_PROCESS ->
          countWindows(keyByValue(countRecords("count", stream)), Windows.tumbling(SECOND));
      case WINDOW_JOIN ->
          other
              .window(Windows.tumbling(SECOND))
              .join("consumer", input, String.class, JOIN::joinRecord);
      case INTERVAL_JOIN ->
          other.joinInterval(
              "consumer", input, Duration.ZERO, SECOND, String.class, JOIN::joinRecord);
      case JOINED_RECORDS -> input.joinTemporal("consumer", other, String.class, JOIN);
      case VERSIONS -> other.joinTemporal("consumer", input, String.class, JOIN);
      case BROADCAST_VERSIONS -> other.joinBroadcast("consumer", input, String.class, JOIN);
    };
  }

  private static final class TimerFunction implements ProcessFunction<String, String, String> {
    @Override
    public void processRecord(String value, ProcessContext<String, String> context) {
      context.registerTimer(context.getTimestamp());
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, String> context) {
      context.emit("timer " + timestamp);
    }
  }
}
