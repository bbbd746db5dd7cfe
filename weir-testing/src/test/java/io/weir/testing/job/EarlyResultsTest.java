package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.AggregatedStream;
import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.ListSpec;
import io.weir.api.state.MapSpec;
import io.weir.api.state.ValueSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows of 1 s with a lateness of 10 s, and early results after 100 ms, unless stated. */
final class EarlyResultsTest {
  private static final long LATENESS_MILLIS = 10_000;
  private static final Duration DELAY = Duration.ofMillis(100);
  private static final Windows SECONDS = Windows.tumbling(Duration.ofSeconds(1));
  private static final Job JOB = createJob(SECONDS, DELAY);
  private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Long.class);

  record Reading(int key, long time) {}

  @Test
  void emitsSoonAfterTheEndThenForEachChangeAndOnceAsFinal() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      driver.pipeInputAt("input", 0, 500, new Reading(1, 500));
      driver.pipeInputAt("input", 0, 600, new Reading(2, 600));
      assertThat(advanceTo(driver, 1099)).isEmpty();
      assertThat(advanceTo(driver, 1100)).containsExactlyInAnyOrder("1/0 early 1", "2/0 early 1");

      driver.pipeInputAt("input", 0, 5010, new Reading(1, 700));
      driver.pipeInputAt("input", 0, 5020, new Reading(1, 800));
      driver.pipeInputAt("input", 0, 5030, new Reading(3, 2500));
      assertThat(advanceTo(driver, 5200)).contains("1/0 early 3", "3/2000 early 1").hasSize(2);
      assertThat(advanceTo(driver, 10_999)).isEmpty();

      assertThat(advanceTo(driver, 11_000)).containsExactlyInAnyOrder("1/0 final 3", "2/0 final 1");
    }
  }

  /** With windows of 2 ms, a task has more open ones than namespaces, and packs the rest. */
  @ParameterizedTest
  @ValueSource(ints = {2, 70, 1000, 30_000})
  void keepsAnUpsertEqualToABatchComputation(int sizeMillis) {
    Job job = createJob(Windows.tumbling(Duration.ofMillis(sizeMillis)), DELAY);
    var random = new Random(sizeMillis);
    var counts = new HashMap<String, Long>();
    var rows = new HashMap<String, String>();
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("input", 2))) {
      long logTime = 0;
      for (int round = 0; round < 30; round++) {
        for (int index = random.nextInt(1500); index > 0; index--) {
          logTime += random.nextInt(4);
          long time = logTime - (random.nextBoolean() ? 0 : random.nextLong(LATENESS_MILLIS));
          var reading = new Reading(random.nextInt(20), time);
          driver.pipeInputAt("input", random.nextInt(2), logTime, reading);
          counts.merge(
              reading.key() + "/" + Math.floorDiv(time, sizeMillis) * sizeMillis, 1L, Long::sum);
        }
        driver.advanceLogTime("input", logTime);
        if (random.nextInt(3) == 0) {
          driver.updateJob(job, Map.of("parallelism", String.valueOf(1 + random.nextInt(3))));
        }
        applyUpserts(driver.readOutput("output", String.class), rows);
        logTime += DELAY.toMillis();
        applyUpserts(advanceTo(driver, logTime), rows);

        var expected = new HashMap<String, String>();
        for (Map.Entry<String, Long> entry : counts.entrySet()) {
          String group = entry.getKey();
          long end = Long.parseLong(group.substring(group.indexOf('/') + 1)) + sizeMillis;
          if (logTime >= end + DELAY.toMillis()) {
            String kind = logTime >= end + LATENESS_MILLIS ? "final " : "early ";
            expected.put(group, kind + entry.getValue());
          }
        }
        assertThat(rows.equals(expected)).as("rows of round=%d equal the batch's", round).isTrue();
      }
    }
  }

  @Test
  void addsAndRemovesEarlyResultsInUpdates() {
    Job finalOnly =
        (graph, _) ->
            writeLines(
                countReadings(graph, SECONDS)
                    .process("count", String.class, createFunction("final")));
    try (var driver = new JobTestDriver(finalOnly, Map.of())) {
      driver.pipeInputAt("input", 0, 500, new Reading(1, 500));
      assertThat(advanceTo(driver, 3000)).isEmpty();

      driver.updateJob(JOB, Map.of());
      assertThat(advanceTo(driver, 3001)).containsExactly("1/0 early 1");

      driver.pipeInputAt("input", 0, 3002, new Reading(1, 600));
      driver.updateJob(finalOnly, Map.of());
      assertThat(advanceTo(driver, 4000)).isEmpty();

      driver.updateJob(createJob(SECONDS, Duration.ofSeconds(2)), Map.of());
      assertThat(advanceTo(driver, 5000)).containsExactly("1/0 early 2");
      assertThat(advanceTo(driver, 11_000)).containsExactly("1/0 final 2");
    }
  }

  @Test
  void withholdsTheEarlyResultsOfAWindowThatBeganBeforeARewind() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      for (long time : List.of(200L, 700L, 1500L)) {
        driver.pipeInputAt("input", 0, time, new Reading(1, time));
      }
      assertThat(advanceTo(driver, 3000)).containsExactly("1/0 early 2", "1/1000 early 1");

      driver.rewindJob(
          StartPosition.atTime(Instant.ofEpochMilli(500)),
          Map.of("weir.allow-dropped-state", "count"));

      assertThat(advanceTo(driver, 3001)).containsExactly("1/1000 early 1");
    }
  }

  @Test
  void readsTheStateThatFinalResultsHaveWritten() {
    Job job =
        (graph, _) ->
            writeLines(
                countReadings(graph, SECONDS)
                    .<String>processWithEarlyResults(
                        "count",
                        String.class,
                        DELAY,
                        (_, _, context) -> context.emit("total " + context.getState(TOTAL).get()),
                        (_, count, context) -> context.getState(TOTAL).set(count),
                        TOTAL));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("input", 0, 500, new Reading(1, 500));
      assertThat(advanceTo(driver, 2000)).containsExactly("total null");
      driver.pipeInputAt("input", 0, 20_000, new Reading(1, 20_000));
      assertThat(advanceTo(driver, 22_000)).containsExactly("total 1");
    }
  }

  @Test
  void failsAnEarlyFunctionThatWritesState() {
    var list = new ListSpec<>("list", Long.class, 10);
    var map = new MapSpec<>("map", Long.class, Long.class);
    List<Consumer<KeyedContext<?, ?>>> writes =
        List.of(
            context -> context.getState(TOTAL).set(1L),
            context -> context.getState(TOTAL).clear(),
            context -> context.getState(list).add(1L),
            context -> context.getState(list).clear(),
            context -> context.getState(map).put(1L, 1L),
            context -> context.getState(map).remove(1L),
            context -> context.getState(map).clear());
    for (Consumer<KeyedContext<?, ?>> write : writes) {
      Job job =
          (graph, _) ->
              writeLines(
                  countReadings(graph, SECONDS)
                      .processWithEarlyResults(
                          "count",
                          String.class,
                          DELAY,
                          (_, _, context) -> write.accept(context),
                          createFunction("final"),
                          TOTAL,
                          list,
                          map));
      try (var driver = new JobTestDriver(job, Map.of())) {
        driver.pipeInputAt("input", 0, 500, new Reading(1, 500));
        assertThatThrownBy(() -> advanceTo(driver, 2000))
            .hasMessageContainingAll("earlyFunction cannot write state", "in finalFunction");
      }
    }
  }

  @Test
  void refusesAKeyedOperatorAndAcceptsTheAdvisedChange() {
    assertRefused(
        (graph, _) -> countLines(emitEarly(countReadings(graph, SECONDS), DELAY)),
        "operator lines would take each early result of operator count");

    Job advised =
        (graph, _) -> {
          AggregatedStream<Integer, Long> counts = countReadings(graph, SECONDS);
          writeLines(emitEarly(counts, DELAY));
          countLines(counts.process("final-count", String.class, createFunction("final")));
        };
    try (var driver = new JobTestDriver(advised, Map.of())) {
      driver.pipeInputAt("input", 0, 500, new Reading(1, 500));
      assertThat(advanceTo(driver, 2000)).containsExactly("1/0 early 1");
      assertThat(advanceTo(driver, 20_000)).containsExactly("1/0 final 1");
      assertThat(driver.readOutput("line-counts", String.class)).containsExactly("lines 1");
    }
  }

  @Test
  void refusesASinkWithoutKeyAndInvalidSettings() {
    var unkeyedSink =
        new JobTestDriverTest.UnreachableSink() {
          @Override
          public boolean isKeyed() {
            return false;
          }
        };
    assertRefused(
        (graph, _) ->
            emitEarly(countReadings(graph, SECONDS), DELAY)
                .filter(_ -> true)
                .writeTo("output", unkeyedSink),
        "sink output has no key");
    assertRefused(createJob(SECONDS, Duration.ZERO), "is below 1 ms");
    assertRefused(createJob(SECONDS, Duration.ofSeconds(10)), "is not below latenessMillis=10000");
    assertRefused(
        createJob(Windows.sliding(Duration.ofSeconds(2), Duration.ofSeconds(1)), DELAY),
        "need tumbling or calendar windows");
    assertRefused(createJob(Windows.session(DELAY), DELAY), "need tumbling or calendar windows");
    assertRefused(
        (graph, _) ->
            writeLines(
                emitEarly(countReadings(graph, SECONDS, Duration.ofHours(3).toMillis()), DELAY)),
        "keeps more than 10000 of its windows");
  }

  private static void assertRefused(Job job, String message) {
    assertThatThrownBy(() -> new JobTestDriver(job, Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  private static void applyUpserts(List<String> lines, Map<String, String> rows) {
    for (String line : lines) {
      String[] parts = line.split(" ", 2);
      String previous = rows.put(parts[0], parts[1]);
      assertThat(previous == null || previous.startsWith("early")).as(line).isTrue();
    }
  }

  private static List<String> advanceTo(JobTestDriver driver, long logTime) {
    driver.advanceLogTime("input", logTime);
    return driver.readOutput("output", String.class);
  }

  private static Job createJob(Windows windows, Duration delay) {
    return (graph, parameters) -> {
      writeLines(emitEarly(countReadings(graph, windows), delay));
      graph.setParallelism("count", Integer.parseInt(parameters.getString("parallelism", "1")));
    };
  }

  private static AggregatedStream<Integer, Long> countReadings(Graph graph, Windows windows) {
    return countReadings(graph, windows, LATENESS_MILLIS);
  }

  private static AggregatedStream<Integer, Long> countReadings(
      Graph graph, Windows windows, long latenessMillis) {
    return graph
        .readFrom(
            "input",
            new InputLog(1).createSource(Reading.class),
            EventTime.withinLogTime(Reading::time, Duration.ofMillis(latenessMillis), Duration.ZERO)
                .withoutJumpConfirmation())
        .keyBy(Integer.class, Reading::key)
        .window(windows)
        .aggregate(Aggregation.count());
  }

  private static DataStream<String> emitEarly(
      AggregatedStream<Integer, Long> counts, Duration delay) {
    return counts.processWithEarlyResults(
        "count", String.class, delay, createFunction("early"), createFunction("final"));
  }

  private static WindowFunction<Integer, Long, String> createFunction(String kind) {
    return (Window window, Long count, KeyedContext<Integer, String> context) ->
        context.emit(context.getKey() + "/" + window.start() + " " + kind + " " + count);
  }

  private static void countLines(DataStream<String> lines) {
    lines
        .windowAll(SECONDS)
        .aggregate(Aggregation.count())
        .<String>process(
            "lines", String.class, (_, count, context) -> context.emit("lines " + count))
        .writeTo("line-counts", new JobTestDriverTest.UnreachableSink());
  }

  private static void writeLines(DataStream<String> lines) {
    lines.writeTo("output", new JobTestDriverTest.UnreachableSink());
  }
}
