package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Sends results of two operators, with one log time and no input position, to one function. */
@Tag("simulation")
final class TiedResultsTest {
  private static final int LATENESS_MILLIS = 100;

  @SeededTest(seedCount = 4)
  void sortsTheResultsOfTwoIntervalJoinsInOneOrder(long seed, @TempDir Path directory) {
    List<Integer> versions =
        listJoinedVersions(
            seed, directory, items -> joinItems(items, 1).union(joinItems(items, 2)));

    assertThat(versions).containsOnly(versions.getFirst()).isSubsetOf(1, 2);
  }

  @SeededTest(seedCount = 4)
  void sortsTheResultsOfTwoWindowsInOneOrder(long seed, @TempDir Path directory) {
    List<Integer> versions =
        listJoinedVersions(
            seed, directory, items -> closeWindows(items, 1).union(closeWindows(items, 2)));

    assertThat(versions).containsOnly(versions.getFirst()).isSubsetOf(1, 2);
  }

  private static DataStream<Integer> joinItems(KeyedStream<Integer, Item> items, int result) {
    return items.<Item, Integer>joinInterval(
        "pairs-" + result,
        items,
        Duration.ZERO,
        Duration.ZERO,
        Integer.class,
        (_, _, output) -> output.emit(result));
  }

  private static DataStream<Integer> closeWindows(KeyedStream<Integer, Item> items, int result) {
    return items
        .window(Windows.tumbling(Duration.ofMillis(500)))
        .<Integer>process(
            "window-" + result, Integer.class, (_, _, context) -> context.emit(result));
  }

  /** Returns, for each reading, the last of the tied results before it. */
  private static List<Integer> listJoinedVersions(
      long seed,
      Path directory,
      Function<KeyedStream<Integer, Item>, DataStream<Integer>> operators) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (logs, graph) -> {
              EventTime<Item> eventTime =
                  EventTime.withBoundedDisorder(Item::timestamp, Duration.ofMillis(LATENESS_MILLIS))
                      .withoutJumpConfirmation();
              KeyedStream<Integer, Item> items =
                  graph.readLog("versions", logs.versions, eventTime).keyBy(Integer.class, _ -> 0);
              KeyedStream<Integer, Integer> latest =
                  operators
                      .apply(items)
                      .keyBy(Integer.class, _ -> 0)
                      .reduce("latest", (_, next) -> next)
                      .keyBy(Integer.class, _ -> 0);
              graph.writeRows(
                  graph
                      .getReadings()
                      .keyBy(Integer.class, _ -> 0)
                      .<Integer, Counted>joinTemporal(
                          "join",
                          latest,
                          Counted.class,
                          (item, version, output) ->
                              output.emit(new Counted(item.id(), version == null ? -1 : version))),
                  "joined",
                  Counted.class);
            });
    scenario.submitJob(Map.of());
    for (int round = 0; round < 8; round++) {
      scenario.appendVersion();
      scenario.advanceClock(1000);
      scenario.appendReading(0);
    }
    scenario.advanceClock(1000);
    scenario.releaseAllReadings();
    scenario.checkReadings("joined");
    return scenario.readColumn("joined", "count");
  }
}
