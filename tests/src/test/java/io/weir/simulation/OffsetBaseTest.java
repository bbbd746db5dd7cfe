package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.connector.OffsetRange;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Continues a job after a {@code set-position} that only one copy of its source has applied. */
@Tag("simulation")
final class OffsetBaseTest {
  private static final Map<String, String> PARAMETERS = Map.of(REGION_PARAMETER, "second");

  @TempDir Path directory;
  private UpdateScenario scenario;

  @SeededTest(seedCount = 3)
  void ordersMovedRecordsAfterOneCopyHasRefusedARepair(long seed) {
    startJobWithJoin(seed);
    requestRefusedRepair();

    checkMoveOfJoin();
  }

  @SeededTest(seedCount = 3)
  void ordersMovedRecordsAfterASavepointThatLacksTheRepairOfOneCopy(long seed) {
    startJobWithJoin(seed);
    restoreWithPartialRepair(0);

    checkMoveOfJoin();
  }

  @SeededTest(seedCount = 3)
  void acceptsTheSameRecordsInBothCopiesAfterOneHasRefusedARepair(long seed) {
    startJobWithRejects(seed);
    requestRefusedRepair();

    checkJumpInBothCopies();
  }

  @Test
  void acceptsTheSameRecordsAfterASavepointThatLacksTheRepairOfOneCopy() {
    startJobWithRejects(0);
    restoreWithPartialRepair(1);

    checkJumpInBothCopies();
  }

  @Test
  void acceptsTheSameRecordsAfterASavepointThatLacksTwoRepairs() {
    startJobWithRejects(0);
    scenario.failingRegionName = "side";
    assertThat(setPosition("readings", 1)).isCompleted();
    restoreWithPartialRepair(1);
    assertThat(setPosition("side/readings", 1)).isCompleted();

    checkJumpInBothCopies();
  }

  @Test
  void acceptsTheSameRecordsAfterOneCopyHasRefusedARepairOfAllCopies() {
    startJobWithRejects(0);
    scenario.cluster.expectedErrors.add("RepairException");
    scenario.offsetRangeByRegion = Map.of("side", new OffsetRange(0, 0));
    assertThat(setPosition("readings", 1)).isCompleted();
    scenario.advanceClock(5000);

    checkJumpInBothCopies();
  }

  @Test
  void acceptsTheSameRecordsOfAPartitionThatIsAddedWhileARepairIsPending() {
    startJobWithRejects(0);
    var range = new OffsetRange(0, 0);
    scenario.offsetRangeByRegion = Map.of("main", range, "side", range);
    scenario.failingRegionName = "side";
    var repair =
        new Repair(0, Repair.Action.SET_POSITION, "readings", null, Repair.LATEST_OFFSET, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    scenario.advanceClock(5000);
    scenario.readings.addPartition();
    scenario.failingRegionName = "";
    scenario.waitUntil(() -> scenario.readRows("second").size() == 2);
    scenario.appendReading(2);
    scenario.waitUntil(() -> countRows() == 6);

    appendJumpAndEarlierReading(2);

    scenario.waitUntil(() -> countRows() == 10);
    assertThat(scenario.readColumn("second", "id"))
        .containsExactlyInAnyOrderElementsOf(scenario.readColumn("first", "id"));
  }

  @SeededTest(seedCount = 3)
  void acceptsTheSameRecordsAfterAllCopiesHaveRefusedARepair(long seed) {
    checkRepairAfterJump(seed, "readings", Repair.LATEST_OFFSET);
  }

  @Test
  void acceptsTheSameRecordsAfterARepairOfAnotherCopy() {
    checkRepairAfterJump(0, "main/readings", 3);
  }

  private void checkRepairAfterJump(long seed, String operatorId, long offset) {
    startJobWithRejects(seed);
    scenario.cluster.expectedErrors.add("RepairException");
    appendJumpAndEarlierReading(0);
    scenario.pausedRegionName = "side";
    scenario.waitUntil(() -> scenario.readRows("first").size() == 3);
    var _ = setPosition(operatorId, offset);
    scenario.advanceClock(5000);
    scenario.pausedRegionName = "";

    checkAcceptedRecords();
  }

  private void restoreWithPartialRepair(long offset) {
    scenario.failingRegionName = "side";
    assertThat(setPosition("main/readings", offset)).isCompleted();
    scenario.advanceClock(5000);
    var savepoint = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    scenario.callLeader(leader -> leader.createSavepoint("job", savepoint)).join();
    scenario.callLeader(leader -> leader.cancelJob("job", false)).join();
    scenario.advanceClock(10_000);
    scenario.failingRegionName = "";
    var spec = new JobSpec("", 0, "job", "", PARAMETERS, List.of(), 0);
    scenario.callLeader(leader -> leader.restoreJob(spec, savepoint, null)).join();
    scenario.advanceClock(5000);
  }

  private void startJobWithRejects(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              var items =
                  graph.readLog(
                      "readings",
                      self.readings,
                      EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO));
              var rows = items.union(items.getRejects().map(Item.class, _ -> new Item(-1, 0, 0)));
              graph.writeRows(rows, "first", Item.class);
              graph.writeRows(rows, "second", Item.class);
            });
    scenario.submitJob(PARAMETERS);
    scenario.appendReading(0);
  }

  private int countRows() {
    return scenario.readRows("first").size() + scenario.readRows("second").size();
  }

  private void appendJumpAndEarlierReading(int partition) {
    // Only one copy sees a silence after this jump, which the next reading refutes.
    scenario.pausedRegionName = "side";
    scenario.advanceClock(20_000);
    scenario.appendReading(partition);
    scenario.advanceClock(3000);
    scenario.readings.clockOffsetMillis = -20_000;
    scenario.appendReading(partition);
    scenario.pausedRegionName = "";
  }

  private void checkJumpInBothCopies() {
    appendJumpAndEarlierReading(0);
    checkAcceptedRecords();
  }

  private void checkAcceptedRecords() {
    scenario.waitUntil(() -> countRows() == 6);
    assertThat(scenario.readColumn("first", "id")).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(scenario.readColumn("second", "id")).containsExactlyInAnyOrder(0, 1, 2);
  }

  private void startJobWithJoin(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              graph.writeRows(graph.getReadings(), "first", Item.class);
              graph.writeRows(graph.getReadings(), "second", Item.class);
              graph.writeRows(graph.joinReadings(false), "joined", Item.class);
            });
    scenario.submitJob(PARAMETERS);
    scenario.appendReading(1);
    scenario.checkReadings("second");
  }

  /** Only the selected copy resolves the offset, and {@link ControlledSource} reports none. */
  private void requestRefusedRepair() {
    scenario.cluster.expectedErrors.add("RepairException");
    assertThat(setPosition("side/readings", Repair.LATEST_OFFSET).exceptionNow())
        .hasMessageContaining("does not report its offsets");
    scenario.advanceClock(5000);
  }

  private CompletableFuture<?> setPosition(String operatorId, long offset) {
    var repair = new Repair(0, Repair.Action.SET_POSITION, operatorId, 0, offset, null);
    return scenario.callLeader(leader -> leader.repairJob("job", repair));
  }

  private void checkMoveOfJoin() {
    scenario.appendReading(0);
    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "second,joined"))).isCompleted();
    scenario.appendReading(0);
    scenario.releaseAllReadings();
    scenario.checkReadings("joined");
  }
}
