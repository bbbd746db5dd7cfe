package io.weir.operator;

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
import io.weir.api.state.ValueSpec;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The results of functions, timers and windows take the positions of a batch computation. */
final class DerivedVersionsTest {
  private static final EventTime<Event> EVENT_TIME =
      EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5))
          .withoutJumpConfirmation()
          .withVersionsAtLogTime();
  private static final ValueSpec<Long> FIRST_TIME = new ValueSpec<>("first-time", Long.class);

  /** Emits FAULT for each record, and CLEAR a minute after the first. */
  private static final class FaultTracker implements ProcessFunction<String, Event, Event> {
    @Override
    public void processRecord(Event event, ProcessContext<String, Event> context) {
      if (context.getState(FIRST_TIME).get() == null) {
        context.getState(FIRST_TIME).set(event.time());
        context.registerTimer(event.time() + 60_000);
      }
      context.emit(new Event(event.key(), event.time(), "FAULT"));
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, Event> context) {
      context.getState(FIRST_TIME).clear();
      context.emit(new Event(context.getKey(), timestamp, "CLEAR"));
    }
  }

  /** Emits "fired" from a timer that is {@code delayMillis} after each record. */
  private record DelayFunction(long delayMillis) implements ProcessFunction<String, Event, Event> {
    @Override
    public void processRecord(Event event, ProcessContext<String, Event> context) {
      context.registerTimer(event.time() + delayMillis);
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, Event> context) {
      context.emit(new Event(context.getKey(), timestamp, "fired"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "with a sink", "reduced"})
  void appliesATimersVersionAtItsTimestamp(String path) {
    Job job =
        createJoinJob(
            events -> {
              DataStream<Event> statuses =
                  keyEvents(events).process("status", Event.class, new FaultTracker(), FIRST_TIME);
              if (path.equals("with a sink")) {
                TimeJobs.writeLines("statuses", statuses.map(String.class, Event::name));
              }
              return path.equals("reduced")
                  ? keyEvents(statuses).reduce("last", (_, next) -> next)
                  : statuses;
            });
    try (var driver = new JobTestDriver(job, Map.of())) {
      // The last record is within the lateness of a timer, and so precedes it.
      pipeEvents(driver, "events", 0, 0, 70_000, 132_000);
      driver.updateJob(job, Map.of());
      pipeEvents(driver, "lookups", 0, 59_999, 60_000, 70_000, 131_000, 132_000, 1_000_000);
      assertThat(finishJob(driver))
          .containsExactly("FAULT", "CLEAR", "FAULT", "FAULT", "CLEAR", "CLEAR");
    }
  }

  @Test
  void appliesATimersVersionBeforeLaterRecordsWithoutResults() {
    var function =
        new ProcessFunction<String, Event, Event>() {
          @Override
          public void processRecord(Event event, ProcessContext<String, Event> context) {
            context.registerTimer(1000);
          }

          @Override
          public void handleTimer(long timestamp, ProcessContext<String, Event> context) {
            context.emit(new Event(context.getKey(), timestamp, "fired"));
          }
        };
    Job job = createJoinJob(events -> keyEvents(events).process("timer", Event.class, function));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeEvents(driver, "events", 0, 0, 3000);
      pipeEvents(driver, "lookups", 0, 999, 1000);
      assertThat(finishJob(driver)).containsExactly("none", "fired");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "restored", "reduced"})
  void insertsAFunctionWithTimersBeforeTheVersionsOfARunningJoin(String path) {
    Job extended =
        createJoinJob(
            events -> {
              DataStream<Event> delayed =
                  keyEvents(events).process("delay", Event.class, new DelayFunction(1000));
              return path.equals("reduced")
                  ? keyEvents(delayed).reduce("last", (_, next) -> next)
                  : delayed;
            });
    try (var driver = new JobTestDriver(createJoinJob(events -> events), Map.of())) {
      pipeEvents(driver, "events", 0, 0, 100_000);
      driver.updateJob(extended, Map.of());
      if (path.equals("restored")) {
        driver.updateJob(extended, Map.of());
      }
      pipeEvents(driver, "events", 0, 97_000, 200_000);
      pipeEvents(driver, "lookups", 0, 99_999, 100_001);
      assertThat(finishJob(driver)).containsExactly("0", "fired");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 50})
  void insertsAFunctionWithOverdueTimersBeforeARunningWindow(int latenessSeconds) {
    try (var driver = new JobTestDriver(createWindowJob(5, events -> events), Map.of())) {
      pipeEvents(driver, "events", 0, 70_000, 100_000);
      driver.updateJob(
          createWindowJob(
              latenessSeconds,
              events ->
                  keyEvents(events).process("delay", Event.class, new DelayFunction(-30_000))),
          Map.of());
      pipeEvents(driver, "events", 0, 100_000);
      assertThat(finishJob(driver)).containsExactly("70000 1", "95000 1", "100000 1");
    }
  }

  @Test
  void refusesAWindowBeforeTheVersionsOfARunningJoin() {
    try (var driver = new JobTestDriver(createJoinJob(events -> events), Map.of())) {
      pipeEvents(driver, "events", 0, 100_000);
      Job extended = createJoinJob(events -> countEvents("count", events));
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> driver.updateJob(extended, Map.of("weir.allow-partial-results", "count")))
          .withMessageContaining("versions from its new input count");
    }
  }

  @Test
  void replacesAWindowBeforeTheVersionsOfARunningJoin() {
    Job job = createJoinJob(events -> countEvents("count", events));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeEvents(driver, "events", 0, 100_000);
      driver.updateJob(
          createJoinJob(events -> countEvents("new-count", events)),
          Map.of("weir.allow-dropped-state", "count", "weir.allow-partial-results", "new-count"));
      pipeEvents(driver, "events", 0, 97_000);
      pipeEvents(driver, "lookups", 0, 99_000);
      assertThat(finishJob(driver)).containsExactly("97000 1");
    }
  }

  @Test
  void breaksTiesOfTheLogTimeByOffset() {
    Job job =
        createJoinJob(events -> keyEvents(splitEvents(events)).reduce("last", (_, next) -> next));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeEvents(driver, "events", 0, LongStream.range(0, 7).map(index -> 1000 - index).toArray());
      pipeEvents(driver, "lookups", 0, 2000);
      assertThat(finishJob(driver)).containsExactly("994");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11})
  void joinsTheLastOfTiedResultsBehindAUnion(int meterCount) {
    Job job =
        createJoinJob(
            events ->
                splitEvents(
                    events
                        .keyBy(Long.class, Event::time)
                        .window(Windows.tumbling(Duration.ofMinutes(1)))
                        .aggregate(Aggregation.count())
                        .<Long>process(
                            "meter", Long.class, (_, count, context) -> context.emit(count))
                        .keyBy(String.class, _ -> "key")
                        .aggregate(
                            "total",
                            Aggregation.count(),
                            Event.class,
                            (key, total) -> new Event(key, total, "" + total))));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeEvents(driver, "events", 0, LongStream.range(0, meterCount).toArray());
      pipeEvents(driver, "lookups", 0, 100_000);
      assertThat(finishJob(driver)).containsExactly("" + meterCount);
    }
  }

  @Test
  void keepsBothOrdersOfACountThatAlsoGoesToAKeyedSink() {
    Job job =
        createJoinJob(
            events -> {
              DataStream<Event> counts =
                  keyEvents(events)
                      .aggregate(
                          "count",
                          Aggregation.count(),
                          Event.class,
                          (key, count) -> new Event(key, count, "" + count));
              TimeJobs.writeLines("counts", splitEvents(counts).map(String.class, Event::name));
              return counts;
            });
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("events", 2))) {
      for (int partition = 1; partition >= 0; partition--) {
        pipeEvents(driver, "events", partition, LongStream.range(0, 100).toArray());
        driver.updateJob(job, Map.of());
      }
      pipeEvents(driver, "lookups", 0, 49);
      assertThat(finishJob(driver)).containsExactly("100");
      assertThat(driver.readOutput("counts", String.class))
          .isEqualTo(LongStream.rangeClosed(1, 200).mapToObj(Long::toString).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"temporal join", "tumbling", "sliding"})
  void passesOnTheResultsOfATimerAtTheEndOfTheInput(String consumer) {
    var function =
        new ProcessFunction<String, Event, Event>() {
          @Override
          public void processRecord(Event event, ProcessContext<String, Event> context) {
            context.registerTimer(Long.MAX_VALUE);
          }

          @Override
          public void handleTimer(long timestamp, ProcessContext<String, Event> context) {
            context.emit(new Event(context.getKey(), timestamp, "total"));
          }
        };
    Duration minute = Duration.ofMinutes(1);
    Job job =
        (graph, _) -> {
          KeyedStream<String, Event> totals =
              keyEvents(
                  keyEvents(readEvents(graph, "events")).process("total", Event.class, function));
          TimeJobs.writeLines(
              "results",
              consumer.equals("temporal join")
                  ? totals.<Event, String>joinTemporal(
                      "join",
                      keyEvents(readEvents(graph, "versions")),
                      String.class,
                      (total, _, output) -> output.emit(total.name()))
                  : totals
                      .window(
                          consumer.equals("tumbling")
                              ? Windows.tumbling(minute)
                              : Windows.sliding(minute.multipliedBy(2), minute))
                      .<String>process(
                          "list",
                          String.class,
                          (_, list, context) -> context.emit(list.getFirst().name())));
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeEvents(driver, "events", 0, 1);
      assertThat(finishJob(driver))
          .hasSize(consumer.equals("sliding") ? 2 : 1)
          .containsOnly("total");
    }
  }

  @Test
  void ordersTheInputOfAStatefulFunctionBeforeAWindow() {
    Job job =
        (graph, _) ->
            TimeJobs.writeLines(
                "results",
                keyEvents(splitEvents(readEvents(graph, "events")))
                    .<Long>process(
                        "difference",
                        Long.class,
                        (event, context) -> {
                          context.emit(
                              Math.abs(
                                  event.time() - context.getState(FIRST_TIME).getOrDefault(0L)));
                          context.getState(FIRST_TIME).set(event.time());
                        },
                        FIRST_TIME)
                    .windowAll(Windows.tumbling(Duration.ofMinutes(1)))
                    .aggregate(Aggregation.sum(difference -> difference))
                    .process("sum", String.class, (_, sum, context) -> context.emit("" + sum)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      pipeEvents(driver, "events", 0, LongStream.rangeClosed(0, 100).toArray());
      assertThat(finishJob(driver)).containsExactly("100");
    }
  }

  /** Writes the name of each lookup's version, which {@code path} derives from "events". */
  private static Job createJoinJob(UnaryOperator<DataStream<Event>> path) {
    return (graph, _) ->
        TimeJobs.writeLines(
            "results",
            keyEvents(readEvents(graph, "lookups"))
                .<Event, String>joinTemporal(
                    "join",
                    keyEvents(path.apply(readEvents(graph, "events"))),
                    String.class,
                    (_, version, output) ->
                        output.emit(version == null ? "none" : version.name())));
  }

  private static Job createWindowJob(int latenessSeconds, UnaryOperator<DataStream<Event>> path) {
    EventTime<Event> eventTime =
        EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(latenessSeconds))
            .withoutJumpConfirmation();
    return (graph, _) ->
        TimeJobs.writeLines(
            "results",
            countEvents("count", path.apply(graph.readFrom("events", TimeJobs.SOURCE, eventTime)))
                .map(String.class, Event::name));
  }

  /** Names each result by its window's start and its record count. */
  private static DataStream<Event> countEvents(String id, DataStream<Event> events) {
    return keyEvents(events)
        .window(Windows.tumbling(Duration.ofSeconds(1)))
        .aggregate(Aggregation.count())
        .process(
            id,
            Event.class,
            (window, count, context) ->
                context.emit(new Event("key", window.start(), window.start() + " " + count)));
  }

  private static DataStream<Event> splitEvents(DataStream<Event> events) {
    return events
        .filter(event -> event.time() % 2 == 0)
        .union(events.filter(event -> event.time() % 2 != 0));
  }

  private static DataStream<Event> readEvents(Graph graph, String id) {
    return graph.readFrom(id, TimeJobs.SOURCE, EVENT_TIME);
  }

  private static KeyedStream<String, Event> keyEvents(DataStream<Event> events) {
    return events.keyBy(String.class, Event::key);
  }

  private static void pipeEvents(
      JobTestDriver driver, String sourceId, int partition, long... times) {
    for (long time : times) {
      driver.pipeInputAt(sourceId, partition, time, new Event("key", time, Long.toString(time)));
    }
  }

  private static List<String> finishJob(JobTestDriver driver) {
    driver.finishInput();
    return driver.readOutput("results", String.class);
  }
}
