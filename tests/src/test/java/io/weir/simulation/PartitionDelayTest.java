package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.Windows;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partition's records wait neither for a majority nor for another partition's versions. */
@Tag("simulation")
final class PartitionDelayTest {
  @TempDir private Path directory;

  @Test
  void readsAnAddedPartitionWithoutAMajority() {
    assertReadsAddedPartition(Map.of());
  }

  @Test
  @ExpectedFailure(
      value = "added-shared-partition-awaits-majority",
      message = "[records of the added partition]")
  void readsAnAddedPartitionOfASharedSourceWithoutAMajority() {
    assertReadsAddedPartition(Map.of(REGION_PARAMETER, "second"));
  }

  @Test
  void publishesJoinedRecordsWhileAnotherPartitionWaits() {
    assertPublishesOtherPartition(false);
  }

  @Test
  @ExpectedFailure(
      value = "waiting-join-record-delays-other-partitions",
      message = "[output of the other partition]")
  void countsJoinedRecordsWhileAnotherPartitionWaits() {
    assertPublishesOtherPartition(true);
  }

  @Test
  void publishesWindowsWhileAnotherBranchOfAUnionWaits() {
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (_, builder) -> {
              DataStream<Item> readings = builder.getReadings();
              DataStream<Item> windows =
                  readings
                      .windowAll(Windows.tumbling(Duration.ofMillis(100)))
                      .aggregate(Aggregation.max(Item::id))
                      .<Item>process(
                          "windows",
                          Item.class,
                          (window, id, context) ->
                              context.emit(new Item(id.intValue(), -1, window.start())));
              builder.writeRows(
                  readings.union(builder.joinReadings(false)).union(windows), "sink", Item.class);
            });
    scenario.submitJob(Map.of());
    scenario.appendVersion();
    for (int index = 0; index < 6; index++) {
      scenario.appendReading(index % 2);
    }
    scenario.advanceClock(30_000);
    assertThat(scenario.readColumn("sink", "id")).containsExactly(0, 1, 2, 3);
    assertThat(scenario.readColumn("sink", "partition")).containsOnly(-1);

    scenario.releaseAllReadings();
    scenario.advanceClock(30_000);
    assertThat(scenario.readRows("sink")).hasSize(4 + 2 * 6);
  }

  private void assertReadsAddedPartition(Map<String, String> parameters) {
    var readItems = new HashSet<Item>();
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (_, builder) -> {
              DataStream<Item> items =
                  builder
                      .getReadings()
                      .map(
                          Item.class,
                          item -> {
                            readItems.add(item);
                            return item;
                          });
              builder.writeRows(items, "first", Item.class);
              builder.writeRows(items, "second", Item.class);
            });
    scenario.submitJob(parameters);
    scenario.appendReadingsContinuously(100);
    scenario.advanceClock(2000);
    scenario.cluster.raft.loseMajority();
    scenario.readings.addPartition();
    Item item = scenario.appendReading(2);
    scenario.advanceClock(30_000);
    assertThat(readItems)
        .filteredOn(each -> each.partition() == 2)
        .as("records of the added partition")
        .containsExactly(item);
  }

  private void assertPublishesOtherPartition(boolean counted) {
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (_, builder) -> {
              DataStream<Item> joined = builder.joinReadings(false);
              if (counted) {
                builder.writeRows(builder.countItems(joined, "count"), "sink", Counted.class);
              } else {
                builder.writeRows(joined, "sink", Item.class);
              }
            });
    scenario.submitJob(Map.of());
    scenario.readings.clockOffsetMillis = 60_000;
    scenario.appendReading(0);
    scenario.readings.clockOffsetMillis = 0;
    Item item = scenario.appendReading(1);
    scenario.appendVersion();
    scenario.advanceClock(30_000);
    assertThat(scenario.readColumn("sink", "id"))
        .as("output of the other partition")
        .containsExactly(item.id());
  }
}
