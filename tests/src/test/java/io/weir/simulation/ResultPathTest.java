package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.OutputTag;
import io.weir.api.Windows;
import io.weir.api.function.Collector;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Sends several results of one record through shuffles to one key of a join's versions. */
@Tag("simulation")
final class ResultPathTest {
  private static final int RESULT_COUNT = 20;
  private static final OutputTag<Integer> ODD_INDEXES = new OutputTag<>("odd", Integer.class);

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

  @SeededTest(seedCount = 8)
  void refusesAShuffledFlatMapBehindATimerUntilItIsReduced(long seed, @TempDir Path directory) {
    checkReduceAfter(seed, directory, "flat-map", items -> expandItems(emitFromTimers(items, 1)));
  }

  @SeededTest(seedCount = 8)
  void refusesAShuffledFlatMapBehindAWindowAndAFunctionUntilItIsReduced(
      long seed, @TempDir Path directory) {
    checkReduceAfter(
        seed, directory, "flat-map", items -> expandItems(reduceByIndex(closeWindows(items))));
  }

  @SeededTest(seedCount = 4)
  void refusesAShuffledKeyedFunctionBehindATimerUntilItIsReduced(
      long seed, @TempDir Path directory) {
    checkReduceAfter(seed, directory, "expand", items -> expandByKey(emitFromTimers(items, 1)));
  }

  @SeededTest(seedCount = 4)
  void refusesAShuffledTemporalJoinBehindATimerUntilItIsReduced(
      long seed, @TempDir Path directory) {
    checkReduceAfter(
        seed,
        directory,
        "expand",
        items ->
            emitFromTimers(items, 1)
                .keyBy(Integer.class, _ -> 0)
                .<Item, Integer>joinTemporal(
                    "expand",
                    items.keyBy(Integer.class, _ -> 0),
                    Integer.class,
                    (_, _, output) -> IntStream.range(0, RESULT_COUNT).forEach(output::emit)));
  }

  @SeededTest(seedCount = 4)
  void refusesUnitedBranchesOfAWindowUntilTheyAreOneFlatMap(long seed, @TempDir Path directory) {
    checkRefusal(
        directory,
        items -> {
          DataStream<Integer> results = closeWindows(items);
          return keepLatest(results.union(results.map(Integer.class, _ -> RESULT_COUNT - 1)));
        },
        "function latest .* branch at operator window .* one flatMap.*");

    checkLastResult(seed, directory, items -> keepLatest(expandItems(closeWindows(items))));
  }

  @SeededTest(seedCount = 4)
  void refusesUnitedSideOutputsOfAFlatMapUntilAStatefulFunctionEmitsThem(
      long seed, @TempDir Path directory) {
    Function<DataStream<Integer>, DataStream<Integer>> uniteBranches =
        results -> keepLatest(shuffleResults(results).union(results.getSideOutput(ODD_INDEXES)));
    checkRefusal(
        directory,
        items ->
            uniteBranches.apply(
                emitFromTimers(items, 1)
                    .<Integer>flatMap(Integer.class, (_, output) -> splitIndexes(output))),
        "function latest .* branch at operator .*flat-map.* its own side output");

    checkLastResult(
        seed,
        directory,
        items ->
            uniteBranches.apply(
                emitFromTimers(items, 1)
                    .keyBy(Integer.class, _ -> 0)
                    .<Integer>process(
                        "split",
                        Integer.class,
                        (_, context) -> splitIndexes(context),
                        new ValueSpec<>("unused", Long.class))));
  }

  @SeededTest(seedCount = 2)
  void refusesAStatelessSortedFunctionUntilItNeedsNoOrder(long seed, @TempDir Path directory) {
    checkRefusal(
        directory,
        items ->
            keepLatest(
                reduceByIndex(expandItems(items))
                    .keyBy(Integer.class, index -> index)
                    .inSourceOrder()
                    .<Integer>process(
                        "shuffle", Integer.class, (index, context) -> context.emit(index))),
        "function shuffle .* remove its inSourceOrder.*");

    checkLastResult(
        seed, directory, items -> keepLatest(shuffleResults(reduceByIndex(expandItems(items)))));
  }

  @SeededTest(seedCount = 4)
  void keepsTheOrderOfATimerThroughAReduceWithAnotherKey(long seed, @TempDir Path directory) {
    checkLastResult(
        seed,
        directory,
        items -> checkSequence(reduceByIndex(expandItems(emitFromTimers(items, 1)))));
  }

  @SeededTest(seedCount = 4)
  void keepsTheOrderOfAWindowThroughAReduceWithAnotherKey(long seed, @TempDir Path directory) {
    checkLastResult(
        seed, directory, items -> checkSequence(reduceByIndex(expandItems(closeWindows(items)))));
  }

  @SeededTest(seedCount = 4)
  void listsTheShuffledResultsOfARecordInOrder(long seed, @TempDir Path directory) {
    checkLastResult(seed, directory, items -> checkLists(shuffleResults(expandItems(items))));
  }

  @SeededTest(seedCount = 4)
  void listsTheShuffledResultsOfAWindowInOrder(long seed, @TempDir Path directory) {
    checkLastResult(
        seed, directory, items -> checkLists(shuffleResults(expandItems(closeWindows(items)))));
  }

  @SeededTest(seedCount = 4)
  void listsTheShuffledResultsOfATimerInOrder(long seed, @TempDir Path directory) {
    checkLastResult(
        seed, directory, items -> checkLists(shuffleResults(emitFromTimers(items, RESULT_COUNT))));
  }

  /** The first index out of sequence makes all later results -2. */
  private static DataStream<Integer> checkSequence(DataStream<Integer> results) {
    return results.keyBy(Integer.class, _ -> 0).reduce("check", ResultPathTest::continueSequence);
  }

  /** Emits the last index of each window, or -2 if its list is out of sequence. */
  private static DataStream<Integer> checkLists(DataStream<Integer> results) {
    return results
        // The bytes of these strings have another order than the indexes.
        .map(String.class, index -> Integer.toString(RESULT_COUNT - index))
        .keyBy(Integer.class, _ -> 0)
        .window(Windows.tumbling(Duration.ofSeconds(1)))
        .<Integer>process(
            "list",
            Integer.class,
            (_, texts, context) ->
                context.emit(
                    texts.stream()
                        .map(text -> RESULT_COUNT - Integer.parseInt(text))
                        .reduce(RESULT_COUNT - 1, ResultPathTest::continueSequence)));
  }

  private static int continueSequence(int previous, int next) {
    return next == (previous + 1) % RESULT_COUNT ? next : -2;
  }

  /** Shuffles {@code results} before a version function, without and with the named change. */
  private static void checkReduceAfter(
      long seed,
      Path directory,
      String operatorName,
      Function<DataStream<Item>, DataStream<Integer>> results) {
    checkRefusal(
        directory,
        items -> keepLatest(shuffleResults(results.apply(items))),
        "function latest .* directly behind [^ ]*" + operatorName + "[^ ]*, key .* reduce.*");

    checkLastResult(
        seed,
        directory,
        items ->
            keepLatest(
                shuffleResults(
                    results
                        .apply(items)
                        .keyBy(Integer.class, _ -> 0)
                        .reduce("added", (_, next) -> next))));
  }

  private static void checkRefusal(
      Path directory,
      Function<DataStream<Item>, DataStream<Integer>> operators,
      String messagePattern) {
    UpdateScenario scenario = createScenario(0, directory.resolve("refused"), operators);
    var spec = RescueScenario.createSpec(2);

    assertThatThrownBy(scenario.callLeader(leader -> leader.submitJob(spec))::join)
        .hasMessageMatching(".*" + messagePattern);
  }

  private static void splitIndexes(Collector<Integer> output) {
    for (int index = 0; index < RESULT_COUNT; index += 2) {
      output.emit(index);
      output.emit(ODD_INDEXES, index + 1);
    }
  }

  private static <T> DataStream<Integer> expandByKey(DataStream<T> items) {
    return items
        .keyBy(Integer.class, _ -> 0)
        .<Integer>process(
            "expand",
            Integer.class,
            (_, context) -> IntStream.range(0, RESULT_COUNT).forEach(context::emit));
  }

  private static UpdateScenario createScenario(
      long seed, Path directory, Function<DataStream<Item>, DataStream<Integer>> operators) {
    return new UpdateScenario(
        seed,
        directory,
        (logs, graph) ->
            joinResults(graph, operators.apply(graph.readLog("versions", logs.versions))));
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
    UpdateScenario scenario = createScenario(seed, directory, operators);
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
