package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One copy of an added partition is at its end offset and at its start time, as release 0.2.0 can
 * store it. Here, {@code skip-record} in one region produces that position.
 */
@Tag("simulation")
final class AddedPartitionCutTest {
  private static final int ADDED_PARTITION = 2;

  /** Keeps the task of {@link #ADDED_PARTITION} at the start time in both regions. */
  private static final int EMPTY_PARTITION = 4;

  private static final Map<String, String> UPDATED_PARAMETERS = Map.of(REGION_PARAMETER, "copy");

  @TempDir private Path directory;
  private boolean confirmsJumps;

  @SeededTest(seedCount = 4)
  void reachesACutIfTheTaskTimesAreEqual(long seed) {
    UpdateScenario scenario = createUnequalLogTimes(seed);

    assertThat(scenario.updateJob(UPDATED_PARAMETERS)).isCompleted();

    for (int partition = 0; partition <= EMPTY_PARTITION; partition++) {
      scenario.appendReading(partition);
    }
    scenario.releaseAllReadings();
    List.of("main", "copy", "moved").forEach(scenario::checkReadings);
  }

  @SeededTest(seedCount = 2)
  void refusesAnUpdateIfOneTaskHasUnequalTimes(long seed) {
    UpdateScenario scenario = createUnequalLogTimes(seed);
    // Partition 1 belongs to the other task, and keeps the source's minimum time equal.
    scenario.appendReading(EMPTY_PARTITION);
    scenario.appendReading(0);

    assertThatThrownBy(scenario.updateJob(UPDATED_PARAMETERS)::join)
        .hasMessageContaining("unequal log times");
  }

  @Test
  @ExpectedFailure(
      value = "upgrade-unequal-log-times-block-cut",
      message = "have unequal log times in a partition")
  void reachesACutIfTheCopyLimitsItsTaskTime() {
    UpdateScenario scenario = createUnequalLogTimes(0);
    scenario.appendReading(EMPTY_PARTITION);
    scenario.appendReading(0);

    assertThat(scenario.updateJob(UPDATED_PARAMETERS)).isCompleted();
  }

  @Test
  @ExpectedFailure(
      value = "upgrade-unequal-log-times-block-cut",
      message = "have unequal log times in a partition")
  void reachesACutIfTheCopyHoldsARecord() {
    confirmsJumps = true;
    UpdateScenario scenario = createUnequalLogTimes(0);
    scenario.readings.clockOffsetMillis = Duration.ofDays(1).toMillis();
    // They confirm the time of the skipped record in the copy that has read it.
    for (int index = 0; index < 3; index++) {
      scenario.appendReading(ADDED_PARTITION);
    }

    assertThat(scenario.updateJob(UPDATED_PARAMETERS)).isCompleted();
  }

  private UpdateScenario createUnequalLogTimes(long seed) {
    int roundCount = confirmsJumps ? 6 : 1;
    int skippedId = 2 * roundCount + 1;
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, builder) -> {
              DataStream<Item> readings =
                  confirmsJumps
                      ? builder.readLog(
                          "readings",
                          self.readings,
                          EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO))
                      : builder.getReadings();
              DataStream<Item> joined =
                  builder.joinItems(readings.filter(item -> item.id() != skippedId), seed % 2 == 0);
              for (String sinkId : List.of("main", "copy", "moved")) {
                builder.writeRows(joined, sinkId, Item.class);
              }
            });
    var spec = new JobSpec("", 0, "job", "", Map.of(REGION_PARAMETER, "copy,moved"), List.of(), 2);
    assertThat(scenario.callLeader(leader -> leader.submitJob(spec))).isCompleted();
    // Enough records to confirm the first time of both partitions.
    for (int round = 0; round < roundCount; round++) {
      scenario.appendReading(1);
      scenario.appendReading(0);
      scenario.advanceClock(5_000);
    }
    for (int partition = ADDED_PARTITION; partition <= EMPTY_PARTITION; partition++) {
      scenario.readings.addPartition();
    }
    // A task discovers partitions when its time advances.
    scenario.appendReading(0);
    scenario.advanceClock(5_000);
    scenario.pausedRegionName = "main";
    assertThat(scenario.readings.appendItem(ADDED_PARTITION).id()).isEqualTo(skippedId);
    scenario.advanceClock(5_000);
    var repair = new Repair(0, Repair.Action.SKIP_RECORD, "readings", ADDED_PARTITION, 0L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    scenario.pausedRegionName = "";
    scenario.advanceClock(5_000);
    return scenario;
  }
}
