package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class WallClockTimerTest {
  private static final KafkaSettings KAFKA =
      KafkaSettings.fromParameters(Map.of("bootstrap-servers", "localhost:1"));

  private static final Job JOB = createJob((_, commands) -> addTimers(commands));

  /** Registers or deletes a timer. A fired timer is emitted as its registration. */
  record Command(String key, long epochMillis, boolean deletes) {}

  private static final class Timers implements ProcessFunction<String, Command, Command> {
    @Override
    public void processRecord(Command command, ProcessContext<String, Command> context) {
      if (command.deletes()) {
        context.deleteWallClockTimer(command.epochMillis());
      } else {
        context.registerWallClockTimer(command.epochMillis());
      }
    }

    @Override
    public void handleWallClockTimer(long epochMillis, ProcessContext<String, Command> context) {
      assertThat(context.getWallClockTime()).isGreaterThanOrEqualTo(epochMillis);
      context.emit(new Command(context.getKey(), epochMillis, false));
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 12);
  }

  /** Partition 1 is silent from the start, so there is no watermark. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void firesTheTimersOfASetModelThroughRescalings(long seed) {
    var random = new Random(seed);
    var pending =
        new TreeSet<>(Comparator.comparingLong(Command::epochMillis).thenComparing(Command::key));
    long nowMillis = 0;
    try (var driver = new JobTestDriver(JOB, Map.of(), Map.of("commands", 2))) {
      for (int round = 0; round < 25; round++) {
        for (int count = random.nextInt(60); count > 0; count--) {
          var command =
              new Command(
                  "k" + random.nextInt(20),
                  nowMillis + 1 + random.nextInt(1 << random.nextInt(26)),
                  false);
          if (random.nextInt(3) == 0 && pending.ceiling(command) instanceof Command existing) {
            pending.remove(existing);
            driver.pipeInput("commands", new Command(existing.key(), existing.epochMillis(), true));
          } else {
            pending.add(command);
            driver.pipeInput("commands", command);
          }
        }
        if (random.nextInt(4) == 0) {
          driver.updateJob(JOB, Map.of("tasks", Integer.toString(1 + random.nextInt(4))));
        }
        int stepMillis = random.nextInt(1 << random.nextInt(26));
        driver.advanceClock(Duration.ofMillis(stepMillis));
        nowMillis += stepMillis;
        var expected = new ArrayList<Command>();
        while (!pending.isEmpty() && pending.first().epochMillis() <= nowMillis) {
          expected.add(pending.removeFirst());
        }
        assertThat(sortByKey(driver.readOutput("output", Command.class)))
            .isEqualTo(sortByKey(expected));
      }
    }
  }

  @Test
  void waitsForARecordInATemporalJoin() {
    Job job =
        createJob(
            (graph, commands) ->
                addTimers(
                    partitionByKey(commands)
                        .joinTemporal(
                            "join",
                            partitionByKey(readCommands(graph, "versions")),
                            Command.class,
                            (command, _, output) -> output.emit(command))));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.advanceLogTime("versions", 5);
      driver.pipeInputAt("commands", 0, 1, new Command("a", 1000, false));
      driver.pipeInputAt("commands", 0, 1, new Command("b", 1000, false));
      driver.pipeInputAt("commands", 0, 9, new Command("a", 1000, true));
      driver.advanceClock(Duration.ofHours(1));
      assertThat(driver.readOutput("output", Command.class)).isEmpty();

      driver.advanceLogTime("versions", 10);
      assertThat(driver.readOutput("output", Command.class))
          .containsExactly(new Command("b", 1000, false));
    }
  }

  @Test
  void givesAResultTheWatermarkAsItsTimestamp() {
    Job job =
        createJob(
            (_, commands) ->
                partitionByKey(addTimers(commands))
                    .window(Windows.tumbling(Duration.ofMillis(100)))
                    .reduce((first, _) -> first)
                    .process(
                        "window",
                        Command.class,
                        (window, _, context) ->
                            context.emit(new Command(context.getKey(), window.start(), false))));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("commands", 0, 1, new Command("a", 60_000, false));
      driver.advanceLogTime("commands", 750);
      driver.advanceClock(Duration.ofMinutes(1));
      driver.finishInput();

      assertThat(driver.readOutput("output", Command.class))
          .containsExactly(new Command("a", 700, false));
    }
  }

  /** Partition 1 is silent, and up to 3 of the last records are dated a century ahead. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesAResultBeforeTheFirstWatermarkTheTimeOfRecentRecords(long seed) {
    Job job =
        createJob(
            (_, commands) ->
                partitionByKey(addTimers(commands))
                    .process(
                        "time",
                        Command.class,
                        (_, context) ->
                            context.emit(new Command("a", context.getTimestamp(), false))));
    var random = new Random(seed);
    int recordCount = 1 + random.nextInt(12);
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("commands", 2))) {
      for (int hour = 1; hour <= recordCount + seed % 4; hour++) {
        long time = hour <= recordCount ? hour * TimeJobs.HOUR : TimeJobs.CENTURY;
        driver.pipeInputAt("commands", 0, time, new Command("a", 60_000, false));
        if (random.nextInt(3) == 0) {
          driver.updateJob(job, Map.of("tasks", Integer.toString(1 + random.nextInt(3))));
        }
      }
      driver.advanceClock(Duration.ofMinutes(1));

      assertThat(driver.readOutput("output", Command.class))
          .singleElement()
          .extracting(Command::epochMillis, InstanceOfAssertFactories.LONG)
          .isBetween(Math.max(1, recordCount - 3) * TimeJobs.HOUR, recordCount * TimeJobs.HOUR);
    }
  }

  @Test
  void dropsThePendingTimersAtTheEndOfTheInput() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      driver.pipeInput("commands", new Command("a", 1000, false), new Command("b", 1001, false));
      driver.advanceClock(Duration.ofSeconds(1));
      driver.finishInput();
      driver.advanceClock(Duration.ofHours(1));

      assertThat(driver.readOutput("output", Command.class))
          .containsExactly(new Command("a", 1000, false));
    }
  }

  @Test
  void treatsTheTimersAsStateInAnUpdateAndARewind() {
    Job withoutTimers =
        createJob(
            (_, commands) ->
                partitionByKey(commands).process("timers", Command.class, (_, _) -> {}));
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      driver.pipeInput(
          "commands", new Command("near", 10, false), new Command("far", 100_000, false));
      assertThatThrownBy(() -> driver.rewindJob(StartPosition.earliest(), Map.of()))
          .hasMessageContaining("--allow-dropped-state=timers");
      assertThatThrownBy(() -> driver.updateJob(withoutTimers, Map.of()))
          .hasMessageContaining("the job would lose wall-clock-timers of operator timers");

      driver.updateJob(withoutTimers, Map.of("weir.allow-dropped-state", "timers"));
      driver.updateJob(JOB, Map.of());
      driver.pipeInput("commands", new Command("new", 20, false));
      driver.advanceClock(Duration.ofHours(1));

      assertThat(driver.readOutput("output", Command.class))
          .containsExactly(new Command("new", 20, false));
    }
  }

  @Test
  void failsAFunctionWithoutAHandler() {
    Job job =
        createJob(
            (_, commands) ->
                partitionByKey(commands)
                    .process(
                        "timers",
                        Command.class,
                        (_, context) -> context.registerWallClockTimer(1)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("commands", new Command("a", 1, false));
      assertThatThrownBy(() -> driver.readOutput("output", Command.class))
          .hasMessageContaining("does not override handleWallClockTimer");
    }
  }

  @Test
  void refusesTimersBehindAWindow() {
    assertRefusal(
        (_, commands) ->
            addTimers(
                partitionByKey(commands)
                    .window(Windows.tumbling(Duration.ofSeconds(1)))
                    .reduce((first, _) -> first)
                    .process("window", Command.class, (_, first, context) -> context.emit(first))),
        "let timers take the input of window");
  }

  @Test
  void refusesTimersWhoseResultsBecomeVersions() {
    assertRefusal(
        (graph, commands) ->
            partitionByKey(readCommands(graph, "records"))
                .joinTemporal(
                    "join",
                    partitionByKey(addTimers(commands)),
                    Command.class,
                    (command, _, output) -> output.emit(command)),
        "move them to a function with a sink of its own");
  }

  @Test
  void refusesRegionsThatShareTheTimers() {
    Job job =
        createJob(
            (graph, commands) -> {
              DataStream<Command> fired = addTimers(commands);
              writeCommands(fired, "copy");
              graph.addRegion("fast", "copy");
              return fired;
            });
    assertThatThrownBy(() -> new PhysicalGraph(job, Map.of()))
        .hasMessageContaining("cannot copy operator timers into the regions [main, fast]");
  }

  @Test
  void leavesTheEdgesOfOtherOperatorsWithoutMarks() {
    var graph =
        new PhysicalGraph(
            createJob(
                (builder, commands) -> {
                  writeCommands(readCommands(builder, "other"), "copy");
                  return addTimers(commands);
                }),
            Map.of());

    assertThat(
            graph.getLogicalGraph().nodes().stream()
                .filter(graph::needsClockMarks)
                .map(node -> node.name()))
        .containsExactly("commands", "timers");
  }

  private static void assertRefusal(
      BiFunction<Graph, DataStream<Command>, DataStream<Command>> operators, String message) {
    assertThatThrownBy(() -> new JobTestDriver(createJob(operators), Map.of()).close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  /** Keeps the order of each key's timers. */
  private static List<Command> sortByKey(List<Command> commands) {
    return commands.stream().sorted(Comparator.comparing(Command::key)).toList();
  }

  private static Job createJob(
      BiFunction<Graph, DataStream<Command>, DataStream<Command>> operators) {
    return (graph, parameters) -> {
      writeCommands(operators.apply(graph, readCommands(graph, "commands")), "output");
      graph.setParallelism("timers", parameters.getInt("tasks", 1, 1));
    };
  }

  private static DataStream<Command> addTimers(DataStream<Command> commands) {
    return partitionByKey(commands).process("timers", Command.class, new Timers());
  }

  private static KeyedStream<String, Command> partitionByKey(DataStream<Command> commands) {
    return commands.keyBy(String.class, Command::key);
  }

  private static DataStream<Command> readCommands(Graph graph, String id) {
    return graph.readFrom(
        id,
        new KafkaSource<>(
            KAFKA, id, Command.class, Json.createDecoder(Command.class, JsonNaming.SNAKE_CASE)),
        EventTime.<Command>ofLogTime().withoutJumpConfirmation());
  }

  private static void writeCommands(DataStream<Command> commands, String id) {
    commands.writeTo(
        id,
        KafkaSink.ofStringKey(
            KAFKA, id, Command::key, Json.createEncoder(Command.class, JsonNaming.SNAKE_CASE)));
  }
}
