package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unites the results of an interval join with those of a function that sends versions. */
final class SortedSinkTest {
  @SeededTest(seedCount = 6)
  void keepsTheEmissionOrderInASink(long seed, @TempDir Path directory) {
    checkEmissionOrder(seed, directory, Map.of());
  }

  @Test
  @ExpectedFailure("sorter-reorders-interval-join")
  void keepsTheEmissionOrderInAStatefulFunction(@TempDir Path directory) {
    checkEmissionOrder(1, directory, Map.of("function", "true"));
  }

  @SeededTest(seedCount = 6)
  void keepsTheOrderOfWindowsAfterAFunctionIsRemoved(long seed, @TempDir Path directory) {
    checkOrderAfterRemoval(seed, directory, "true");
  }

  @Test
  @ExpectedFailure("results-overtake-held-records")
  void keepsTheOrderOfPairsAfterAFunctionIsRemoved(@TempDir Path directory) {
    checkOrderAfterRemoval(1, directory, "false");
  }

  private static void checkOrderAfterRemoval(long seed, Path directory, String usesWindow) {
    var scenario = new UpdateScenario(seed, directory, SortedSinkTest::addOperators);
    scenario.submitJob(Map.of("window", usesWindow, "branch-function", "true"));
    for (int index = 0; index < 6; index++) {
      if (index == 3) {
        assertThat(
                scenario.updateJob(
                    Map.of("window", usesWindow, RuntimeParameters.ALLOW_DROPPED_STATE, "true")))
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

  private static void checkEmissionOrder(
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

    scenario.waitUntil(() -> scenario.readRows("audit").size() >= 4);
    assertThat(scenario.readColumn("audit", "id")).containsExactly(0, 1, 2, 3);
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
            EventTime.withBoundedDisorder(Item::timestamp, lateness).withoutJumpConfirmation());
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
    DataStream<Counted> counts =
        graph.countItems(graph.readLog("versions", scenario.versions), "count");
    DataStream<Counted> union = results.union(counts);
    graph.writeRows(
        graph.isEnabled("function")
            ? union.keyBy(Integer.class, _ -> 0).reduce("latest", (_, next) -> next)
            : union,
        "audit",
        Counted.class);
    graph.writeRows(
        first.<Counted, Item>joinTemporal(
            "join",
            counts.keyBy(Integer.class, _ -> 0),
            Item.class,
            (item, _, output) -> output.emit(item)),
        "joined",
        Item.class);
  }
}
