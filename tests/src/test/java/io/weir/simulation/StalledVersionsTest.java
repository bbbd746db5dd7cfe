package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.SourceStream;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Writes readings while the versions of their broadcast join stall. */
@Tag("simulation")
final class StalledVersionsTest {
  private static final int ITEM_COUNT = 20_000;

  @TempDir Path directory;
  private UpdateScenario scenario;

  @SeededTest(seedCount = 3)
  void leavesReadingsUnreadThatOnlyTheJoinTakes(long seed) {
    runUntilStalled(seed, Map.of());
    assertThat(scenario.acknowledgedOffset).isBetween(1L, ITEM_COUNT * 3L / 4);

    assertThat(
            scenario.callLeader(leader -> leader.createSavepoint("job", new MemoryStore(() -> {}))))
        .isCompleted();
    requireAllJoinedItems();
  }

  @SeededTest(seedCount = 3)
  void delaysNoBranchAroundTheJoin(long seed) {
    runUntilStalled(seed, Map.of("branch", "true"));

    assertThat(scenario.readRows("plain").size()).isEqualTo(ITEM_COUNT);
    requireAllJoinedItems();
  }

  private void runUntilStalled(long seed, Map<String, String> parameters) {
    scenario = new UpdateScenario(seed, directory, (_, graph) -> declareOperators(graph));
    scenario.readings.hasTimestamps = true;
    scenario.readings.defersItems = true;
    scenario.submitJob(parameters);
    scenario.advanceClock(2000);
    scenario.appendVersion();
    for (int count = 0; count < ITEM_COUNT; count += 400) {
      IntStream.range(0, 400).forEach(_ -> scenario.readings.appendItem(0));
      scenario.advanceClock(100);
    }
    scenario.advanceClock(2000);
  }

  private void requireAllJoinedItems() {
    scenario.appendVersion();
    scenario.advanceClock(3000);
    assertThat(scenario.readColumn("joined", "id"))
        .isEqualTo(IntStream.range(0, ITEM_COUNT).boxed().toList());
  }

  private void declareOperators(UpdateScenario.Builder graph) {
    SourceStream<Item> readings =
        graph.readLog(
            "readings", scenario.readings, EventTime.<Item>ofLogTime().withoutJumpConfirmation());
    graph.writeRows(graph.joinItems(readings, true), "joined", Item.class);
    graph.writeRows(
        readings.getRejects().map(Item.class, _ -> new Item(0, 0, 0)), "rejects", Item.class);
    if (graph.isEnabled("branch")) {
      graph.writeRows(readings.filter(_ -> true), "plain", Item.class);
    }
  }
}
