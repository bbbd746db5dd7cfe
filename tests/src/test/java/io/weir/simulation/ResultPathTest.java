package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends several results of one record through shuffles to one key of a join's versions. */
final class ResultPathTest {
  private static final int RESULT_COUNT = 20;

  @SeededTest(seedCount = 8)
  void joinsTheLastResultOfAFlatMap(long seed, @TempDir Path directory) {
    checkLastResult(seed, directory, items -> shuffleResults(expandItems(items)));
  }

  @SeededTest(seedCount = 8)
  void reducesResultsInEmissionOrder(long seed, @TempDir Path directory) {
    checkLastResult(seed, directory, items -> keepLatest(shuffleResults(expandItems(items))));
  }

  @SeededTest(seedCount = 8)
  void keepsTheOrderThroughAStatefulFunction(long seed, @TempDir Path directory) {
    checkLastResult(seed, directory, items -> keepLatest(reduceByIndex(expandItems(items))));
  }

  @SeededTest(seedCount = 8)
  void joinsTheLastResultOfAFlatMapBehindAWindow(long seed, @TempDir Path directory) {
    checkLastResult(seed, directory, items -> shuffleResults(expandItems(closeWindows(items))));
  }

  @SeededTest(seedCount = 8)
  void joinsTheLastResultOfAKeyedFunction(long seed, @TempDir Path directory) {
    checkLastResult(
        seed,
        directory,
        items ->
            shuffleResults(
                items
                    .keyBy(Integer.class, Item::id)
                    .<Integer>process(
                        "expand",
                        Integer.class,
                        (_, context) -> IntStream.range(0, RESULT_COUNT).forEach(context::emit))));
  }

  @SeededTest(seedCount = 8)
  void joinsALastResultThatBypassesTheShuffle(long seed, @TempDir Path directory) {
    checkLastResult(
        seed,
        directory,
        items -> {
          DataStream<Integer> results = expandItems(items);
          return shuffleResults(results.filter(index -> index % 2 == 0))
              .union(results.filter(index -> index % 2 == 1));
        });
  }

  @SeededTest(seedCount = 8)
  void joinsTheLastBranchOfAUnion(long seed, @TempDir Path directory) {
    checkLastResult(
        seed,
        directory,
        items ->
            shuffleResults(
                IntStream.range(0, RESULT_COUNT)
                    .<DataStream<Integer>>mapToObj(index -> items.map(Integer.class, _ -> index))
                    .reduce((first, second) -> first.union(second))
                    .orElseThrow()));
  }

  @SeededTest(seedCount = 8)
  void joinsTheLastResultOfAStatefulFunctionWithAnotherKey(long seed, @TempDir Path directory) {
    checkLastResult(seed, directory, items -> reduceByIndex(expandItems(items)));
  }

  @SeededTest(seedCount = 8)
  void reducesTheResultsOfAFlatMapBehindAWindowInOrder(long seed, @TempDir Path directory) {
    checkLastResult(
        seed, directory, items -> keepLatest(shuffleResults(expandItems(closeWindows(items)))));
  }

  @SeededTest(seedCount = 8)
  void reducesTheResultsOfAFlatMapBehindAStatefulFunctionInOrder(
      long seed, @TempDir Path directory) {
    checkLastResult(
        seed,
        directory,
        items ->
            keepLatest(
                shuffleResults(expandItems(reduceByIndex(items.map(Integer.class, Item::id))))));
  }

  @SeededTest(seedCount = 8)
  void reducesTheResultsOfATimerInOrder(long seed, @TempDir Path directory) {
    checkLastResult(
        seed, directory, items -> keepLatest(shuffleResults(emitFromTimers(items, RESULT_COUNT))));
  }

  @Test
  @ExpectedFailure("flat-map-versions-stale")
  void reducesTheResultsOfAFlatMapBehindATimerInOrder(@TempDir Path directory) {
    for (int seed = 0; seed < 8; seed++) {
      checkLastResult(
          seed,
          directory.resolve("seed-" + seed),
          items -> keepLatest(shuffleResults(expandItems(emitFromTimers(items, 1)))));
    }
  }

  @SeededTest(seedCount = 8)
  void keepsTheEmissionOrderOfAFunctionBehindSeveralWindowTasks(
      long seed, @TempDir Path directory) {
    checkLastResult(
        seed,
        directory,
        items ->
            expandItems(items)
                .keyBy(Integer.class, index -> index)
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .<Integer>process("window", Integer.class, (_, _, context) -> context.emit(0))
                .keyBy(Integer.class, _ -> 0)
                .reduce("count", (previous, _) -> (previous + 1) % RESULT_COUNT)
                .keyBy(Integer.class, _ -> 0)
                // The first count out of sequence makes all later results -2.
                .reduce(
                    "check",
                    (previous, next) -> next == (previous + 1) % RESULT_COUNT ? next : -2));
  }

  @Test
  @ExpectedFailure("flat-map-versions-stale")
  void reducesTheResultsOfAFlatMapBehindAWindowAndAFunctionInOrder(@TempDir Path directory) {
    for (int seed = 0; seed < 8; seed++) {
      checkLastResult(
          seed,
          directory.resolve("seed-" + seed),
          items -> keepLatest(shuffleResults(expandItems(reduceByIndex(closeWindows(items))))));
    }
  }

  private static DataStream<Integer> emitFromTimers(DataStream<Item> items, int resultCount) {
    return items
        .keyBy(Integer.class, _ -> 0)
        .process(
            "timers",
            Integer.class,
            new ProcessFunction<Integer, Item, Integer>() {
              @Override
              public void processRecord(Item item, ProcessContext<Integer, Integer> context) {
                context.registerTimer(item.timestamp());
              }

              @Override
              public void handleTimer(long timestamp, ProcessContext<Integer, Integer> context) {
                IntStream.range(0, resultCount).forEach(context::emit);
              }
            });
  }

  private static void checkLastResult(
      long seed, Path directory, Function<DataStream<Item>, DataStream<Integer>> operators) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (logs, graph) ->
                joinResults(graph, operators.apply(graph.readLog("versions", logs.versions))));
    scenario.submitJob(Map.of());
    for (int round = 0; round < 8; round++) {
      scenario.appendVersion();
      if (round % 4 == 1) {
        assertThat(scenario.updateJob(Map.of("round", Integer.toString(round)))).isCompleted();
      }
      scenario.advanceClock(1000);
      scenario.appendReading(0);
    }
    scenario.releaseAllReadings();

    scenario.checkReadings("joined");
    assertThat(scenario.readColumn("joined", "count")).containsOnly(RESULT_COUNT - 1);
  }

  private static void joinResults(UpdateScenario.Builder graph, DataStream<Integer> results) {
    graph.writeRows(
        graph
            .getReadings()
            .keyBy(Integer.class, _ -> 0)
            .<Integer, Counted>joinTemporal(
                "join",
                results.keyBy(Integer.class, _ -> 0),
                Counted.class,
                (item, index, output) ->
                    output.emit(new Counted(item.id(), index == null ? -1 : index))),
        "joined",
        Counted.class);
  }

  private static <T> DataStream<Integer> expandItems(DataStream<T> items) {
    return items.<Integer>flatMap(
        Integer.class, (_, output) -> IntStream.range(0, RESULT_COUNT).forEach(output::emit));
  }

  private static DataStream<Integer> closeWindows(DataStream<Item> items) {
    return items
        .keyBy(Integer.class, _ -> 0)
        .window(Windows.tumbling(Duration.ofSeconds(1)))
        .<Integer>process("window", Integer.class, (_, _, context) -> context.emit(0));
  }

  private static DataStream<Integer> shuffleResults(DataStream<Integer> results) {
    return results
        .keyBy(Integer.class, index -> index)
        .<Integer>process("shuffle", Integer.class, (index, context) -> context.emit(index));
  }

  private static DataStream<Integer> reduceByIndex(DataStream<Integer> results) {
    return results.keyBy(Integer.class, index -> index).reduce("by-index", (_, next) -> next);
  }

  private static DataStream<Integer> keepLatest(DataStream<Integer> results) {
    return results.keyBy(Integer.class, _ -> 0).reduce("latest", (_, next) -> next);
  }
}
