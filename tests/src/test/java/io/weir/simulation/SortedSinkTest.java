package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unites the results of an interval join with those of a function that sends versions. */
@Tag("simulation")
final class SortedSinkTest {
  @ParameterizedTest
  @CsvSource({
    "shared-sink, operator audit would reorder the results of interval join pair, a sink and functions of their own",
    "shared-function, operator latest would reorder the results of interval join pair, a sink and functions of their own",
    "versions-and-sink, operator count would reorder the results of interval join pair, Windows.tumbling"
  })
  void refusesToSortPairs(String shape, String cause, String change, @TempDir Path directory) {
    var scenario = new UpdateScenario(1, directory, SortedSinkTest::addOperators);
    JobSpec spec = RescueScenario.createSpec(2).withParameters(Map.of("shape", shape));

    assertThatThrownBy(scenario.callLeader(leader -> leader.submitJob(spec))::join)
        .hasMessageContainingAll(cause, change);
  }

  @SeededTest(seedCount = 6)
  void keepsTheEmissionOrderOfPairsWithTheirOwnSink(long seed, @TempDir Path directory) {
    UpdateScenario scenario =
        joinDisorderedReadings(
            seed,
            directory,
            Map.of("shape", "own-sink", "branch-function", Boolean.toString(seed % 2 == 0)));

    assertThat(readPairIds(scenario)).containsExactly(0, 1, 2, 3);
  }

  @SeededTest(seedCount = 6)
  void acceptsPairsThatAWindowHasPutInTimestampOrder(long seed, @TempDir Path directory) {
    String shape =
        List.of("shared-sink", "shared-function", "versions-and-sink").get((int) seed % 3);
    UpdateScenario scenario =
        joinDisorderedReadings(seed, directory, Map.of("shape", shape, "sort-pairs", "true"));

    assertThat(readPairIds(scenario)).containsExactly(0, 3, 2, 1);
  }

  @SeededTest(seedCount = 3)
  void takesPairsInLogTimeOrderIfTheyBecomeOnlyVersions(long seed, @TempDir Path directory) {
    UpdateScenario scenario =
        joinDisorderedReadings(seed, directory, Map.of("shape", "only-versions"));

    scenario.waitUntil(() -> scenario.readRows("joined").size() >= 4);
    assertThat(scenario.readColumn("joined", "count")).containsExactly(1, 4, 3, 2);
  }

  @SeededTest(seedCount = 6)
  void keepsTheOrderOfWindowsAfterAFunctionIsRemoved(long seed, @TempDir Path directory) {
    var scenario = new UpdateScenario(seed, directory, SortedSinkTest::addOperators);
    scenario.submitJob(Map.of("window", "true", "branch-function", "true"));
    for (int index = 0; index < 6; index++) {
      if (index == 3) {
        assertThat(
                scenario.updateJob(
                    Map.of("window", "true", RuntimeParameters.ALLOW_DROPPED_STATE, "branch")))
            .isCompleted();
      }
      scenario.appendReading(0);
      scenario.appendReading(1);
      scenario.advanceClock(1000);
    }
    scenario.releaseAllReadings();

    scenario.waitUntil(() -> scenario.readRows("audit").size() >= 10);
    assertThat(scenario.readColumn("audit", "id")).startsWith(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  /** The pairs 0 to 3 are emitted in that order, and have the timestamp order 0, 3, 2, 1. */
  private static UpdateScenario joinDisorderedReadings(
      long seed, Path directory, Map<String, String> parameters) {
    var scenario = new UpdateScenario(seed, directory, SortedSinkTest::addOperators);
    scenario.submitJob(parameters);
    for (int offsetMillis : List.of(0, 30_000, 20_000, 10_000)) {
      scenario.readings.clockOffsetMillis = offsetMillis;
      scenario.appendReading(0);
    }
    scenario.advanceClock(100_000);
    scenario.appendReading(0);
    scenario.appendReading(1);
    scenario.appendVersion();
    return scenario;
  }

  private static List<Integer> readPairIds(UpdateScenario scenario) {
    scenario.waitUntil(() -> scenario.readRows("audit").size() >= 4);
    return scenario.readColumn("audit", "id");
  }

  private static DataStream<Counted> closeWindows(DataStream<Item> items) {
    return items
        .keyBy(Integer.class, _ -> 0)
        .window(Windows.tumbling(Duration.ofMillis(100)))
        .<Counted>process(
            "window",
            Counted.class,
            (_, list, context) -> context.emit(new Counted(list.getFirst().id(), 0)));
  }

  private static void addOperators(UpdateScenario scenario, UpdateScenario.Builder graph) {
    Duration minute = Duration.ofMinutes(1);
    Duration lateness = graph.parameters.getString("window", "").isEmpty() ? minute : Duration.ZERO;
    DataStream<Item> readings =
        graph.readLog(
            "readings",
            scenario.readings,
            EventTime.withBoundedDisorder(Item::timestamp, lateness)
                .withoutJumpConfirmation()
                .withVersionsAtLogTime());
    var first = readings.filter(item -> item.id() == 0).keyBy(Integer.class, _ -> 0);
    DataStream<Counted> results =
        graph.isEnabled("window")
            ? closeWindows(readings)
            : first.<Item, Counted>joinInterval(
                "pair",
                readings.keyBy(Integer.class, _ -> 0),
                Duration.ZERO,
                minute,
                Counted.class,
                (_, item, output) -> output.emit(new Counted(item.id(), 0)));
    if (graph.isEnabled("branch-function")) {
      results = results.keyBy(Integer.class, _ -> 0).reduce("branch", (_, next) -> next);
    }
    if (graph.isEnabled("sort-pairs")) {
      results =
          results
              .keyBy(Integer.class, _ -> 0)
              .window(Windows.tumbling(Duration.ofMillis(1)))
              .<Counted>process(
                  "sort", Counted.class, (_, pairs, context) -> pairs.forEach(context::emit));
    }
    String shape = graph.parameters.getString("shape", "shared-sink");
    DataStream<Counted> counts =
        graph.countItems(
            shape.contains("versions")
                ? results.map(Item.class, pair -> new Item(pair.id(), 0, 0))
                : graph.readLog("versions", scenario.versions),
            "count");
    switch (shape) {
      case "shared-sink" -> graph.writeRows(results.union(counts), "audit", Counted.class);
      case "shared-function" ->
          graph.writeRows(
              results
                  .union(counts)
                  .keyBy(Integer.class, _ -> 0)
                  .reduce("latest", (_, next) -> next),
              "audit",
              Counted.class);
      case "own-sink" -> {
        graph.writeRows(results, "audit", Counted.class);
        graph.writeRows(counts, "counts", Counted.class);
      }
      case "versions-and-sink" -> graph.writeRows(counts, "audit", Counted.class);
      default -> {}
    }
    graph.writeRows(
        readings
            .keyBy(Integer.class, _ -> 0)
            .<Counted, Counted>joinTemporal(
                "join",
                counts.keyBy(Integer.class, _ -> 0),
                Counted.class,
                (item, count, output) ->
                    output.emit(new Counted(item.id(), count == null ? 0 : count.count()))),
        "joined",
        Counted.class);
  }
}
