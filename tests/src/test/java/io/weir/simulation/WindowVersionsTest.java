package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.Windows;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Sends the results of one call of a window function through a shuffle to a join's versions. */
@Tag("simulation")
final class WindowVersionsTest {
  private static final int RESULT_COUNT = 20;

  @SeededTest(seedCount = 12)
  void joinsTheLastResultOfTheWindow(long seed, @TempDir Path directory) {
    var scenario = new UpdateScenario(seed, directory, WindowVersionsTest::addOperators);
    scenario.submitJob(Map.of());
    for (int round = 0; round < 8; round++) {
      scenario.appendVersion();
      scenario.advanceClock(1000);
      scenario.appendReading(0);
    }
    scenario.releaseAllReadings();

    scenario.checkReadings("joined");
    assertThat(scenario.readColumn("joined", "count")).containsOnly(RESULT_COUNT - 1);
    assertThat(scenario.readColumn("offsets", "count")).containsOnly(-1);
  }

  private static void addOperators(UpdateScenario scenario, UpdateScenario.Builder graph) {
    DataStream<Counted> results =
        graph
            .readLog("versions", scenario.versions)
            .keyBy(Integer.class, _ -> 0)
            .window(Windows.tumbling(Duration.ofSeconds(1)))
            .<Integer>process(
                "window",
                Integer.class,
                (_, _, context) -> IntStream.range(0, RESULT_COUNT).forEach(context::emit))
            .keyBy(Integer.class, index -> index)
            .process(
                "shuffle",
                Counted.class,
                (index, context) -> context.emit(new Counted(index, context.getOffset())));
    graph.writeRows(results, "offsets", Counted.class);
    graph.writeRows(
        graph
            .getReadings()
            .keyBy(Integer.class, _ -> 0)
            .<Counted, Counted>joinTemporal(
                "join",
                results.keyBy(Integer.class, _ -> 0),
                Counted.class,
                (item, result, output) ->
                    output.emit(new Counted(item.id(), result == null ? -1 : result.id()))),
        "joined",
        Counted.class);
  }
}
