package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** The records of a jump that exceed the heap limit survive failures, and keep their order. */
@Tag("simulation")
final class SpilledJumpTest {
  @TempDir private Path directory;

  @SeededTest(seedCount = 12)
  void joinsEachRecordOnceWhileWorkersRestart(long seed) {
    assertJoinsEachRecordOnce(seed, 8_000);
  }

  @SeededTest(seedCount = 8)
  void joinsEachSmallRecordOnceWhileWorkersRestart(long seed) {
    assertJoinsEachRecordOnce(seed, 500);
  }

  @SeededTest(seedCount = 4)
  void keepsTheRecordsThatABroadcastJoinTakesDuringTheirRelease(long seed) {
    int recordCount = 15_000;
    var failingIds = new HashSet<>(List.of(3_300, 6_600, 9_900, 13_200));
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, builder) ->
                builder.writeRows(
                    builder.joinItems(
                        builder
                            .readLog(
                                "items",
                                self.readings,
                                EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO))
                            .map(
                                Item.class,
                                item -> {
                                  // Lets checkpoints commit between the slices of the release.
                                  self.cluster.workerIds.forEach(
                                      id ->
                                          self.cluster.nodes.get(id).pausedUntilNanos =
                                              self.queue.getNanos() + 50_000_000);
                                  if (failingIds.remove(item.id())) {
                                    throw new IllegalStateException("injected failure");
                                  }
                                  return item;
                                }),
                        true),
                    "sink",
                    Item.class));
    ScriptedLog log = scenario.readings;
    scenario.versions.clockOffsetMillis = 7_200_000;
    scenario.versions.appendItem(0);
    scenario.submitJob(Map.of());
    log.appendItem(0);
    scenario.advanceClock(3_000);
    log.valueBytes = 1_100;
    for (int id = 1; id < recordCount; id++) {
      log.clockOffsetMillis = 600_000L * (1 + id / 1_000);
      log.appendItem(0);
    }
    scenario.advanceClock(1_000);
    scenario.inputEnded = true;

    scenario.waitUntil(() -> scenario.readColumn("sink", "id").contains(recordCount - 1));
    assertThat(failingIds).isEmpty();
    assertThat(scenario.readColumn("sink", "id"))
        .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
  }

  private void assertJoinsEachRecordOnce(long seed, int valueBytes) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, builder) ->
                builder.writeRows(
                    builder.joinItems(
                        builder.readLog(
                            "items",
                            self.readings,
                            EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO)),
                        seed % 2 == 0),
                    "sink",
                    Item.class));
    ScriptedLog log = scenario.readings;
    scenario.submitJob(Map.of());
    log.appendItem(0);
    scenario.advanceClock(3_000);
    log.valueBytes = valueBytes;
    log.clockOffsetMillis = 3_600_000;
    IntStream.range(0, 900).forEach(_ -> log.appendItem(0));
    scenario.advanceClock(1_000);
    scenario.cluster.restartNode(scenario.cluster.workerIds.getLast(), 100);
    scenario.advanceClock(5_000);
    // The last record confirms the jump, or refutes it.
    log.clockOffsetMillis = seed / 2 % 2 == 0 ? log.clockOffsetMillis : 0;
    log.appendItem(0);
    scenario.advanceClock(scenario.queue.random.nextInt(300));
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.inputEnded = true;
    scenario.waitUntil(() -> scenario.readRows("sink").size() >= 902);
    assertThat(scenario.readColumn("sink", "id"))
        .isEqualTo(IntStream.range(0, 902).boxed().toList());
  }
}
