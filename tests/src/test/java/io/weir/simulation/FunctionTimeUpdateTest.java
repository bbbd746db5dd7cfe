package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.connector.Sink;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.testing.job.JobTestDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Updates the inputs or the lateness of a stateful function, which has stored its time. */
@Tag("simulation")
final class FunctionTimeUpdateTest {
  private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Long.class);

  record Event(long time, long timerTime) {}

  record Count(long count) {}

  /** Emits the count of its calls. */
  private static class CountingFunction implements ProcessFunction<Integer, Event, Count> {
    @Override
    public void processRecord(Event event, ProcessContext<Integer, Count> context) {
      emitCount(context);
    }
  }

  private static final class TimerFunction extends CountingFunction {
    @Override
    public void processRecord(Event event, ProcessContext<Integer, Count> context) {
      super.processRecord(event, context);
      context.registerTimer(event.timerTime());
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<Integer, Count> context) {
      emitCount(context);
    }
  }

  @ParameterizedTest
  @CsvSource({"south, 1", "lateness, 99000"})
  void forgetsTheTimeOfAFunctionThatHasNotUsedIt(String name, String value) {
    Job job = FunctionTimeUpdateTest::buildGraph;
    var parameters = new HashMap<String, String>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("north", new Event(100_000, 0));
      assertThat(driver.readOutput("counts", Count.class)).hasSize(1);
      parameters.put(name, value);
      driver.updateJob(job, Map.copyOf(parameters));
      parameters.put("usage", "timers");
      driver.updateJob(job, Map.copyOf(parameters));

      driver.pipeInput(
          name.equals("south") ? "south" : "north",
          new Event(5_100, 5_999),
          new Event(5_200, 5_999));
      assertThat(driver.readOutput("counts", Count.class)).hasSize(2);
      driver.finishInput();

      assertThat(driver.readOutput("counts", Count.class)).containsExactly(new Count(4));
    }
  }

  @SeededTest(seedCount = 20)
  void keepsTheOrderOfTimerResultsAfterTheLatenessRises(long seed) {
    var random = new Random(seed);
    Job job = FunctionTimeUpdateTest::buildGraph;
    try (var driver = new JobTestDriver(job, Map.of("usage", "versions"))) {
      long time = 100_000;
      driver.pipeInput("north", new Event(time - 1_000, time), new Event(time, time));
      assertThat(driver.readOutput("counts", Count.class)).hasSize(1);
      driver.updateJob(job, Map.of("usage", "versions", "lateness", "10000"));
      for (int index = 0; index < 30; index++) {
        time += 1 + random.nextInt(1_000);
        driver.pipeInput("north", new Event(time, time - random.nextInt(20_000)));
      }
      driver.finishInput();

      var counts = driver.readOutput("counts", Count.class);
      assertThat(counts)
          .hasSizeGreaterThan(55)
          .isEqualTo(LongStream.range(2, counts.size() + 2L).mapToObj(Count::new).toList());
    }
  }

  private static void buildGraph(Graph graph, Parameters parameters) {
    String usage = parameters.getString("usage", "none");
    DataStream<Event> events = readEvents(graph, parameters, "north");
    if (!parameters.getString("south", "").isEmpty()) {
      events = events.union(readEvents(graph, parameters, "south"));
    }
    DataStream<Count> counts =
        events
            .keyBy(Integer.class, _ -> 0)
            .process(
                "function",
                Count.class,
                usage.matches("timers|versions") ? new TimerFunction() : new CountingFunction(),
                COUNT);
    counts.writeTo("counts", createSink());
    if (usage.equals("versions")) {
      readEvents(graph, parameters, "probes")
          .keyBy(Integer.class, _ -> 0)
          .<Count, Count>joinTemporal(
              "join", counts.keyBy(Integer.class, _ -> 0), Count.class, (_, _, _) -> {})
          .writeTo("joined", createSink());
    }
  }

  private static void emitCount(ProcessContext<Integer, Count> context) {
    long count = context.getState(COUNT).getOrDefault(0L) + 1;
    context.getState(COUNT).set(count);
    context.emit(new Count(count));
  }

  private static DataStream<Event> readEvents(Graph graph, Parameters parameters, String id) {
    return graph.readFrom(
        id,
        FileSource.followFiles(Path.of("/unused", id), FileFormat.ofCsv(Event.class)),
        EventTime.withBoundedDisorder(
                Event::time, Duration.ofMillis(parameters.getLong("lateness", 0, 0)))
            .withoutJumpConfirmation());
  }

  private static Sink<Count> createSink() {
    return FileSink.of(Path.of("/unused/output"), FileFormat.ofCsv(Count.class))
        .withShards(1, _ -> "key");
  }
}
