package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_UNEQUAL_OFFSETS;
import static io.weir.simulation.UpdateScenario.REGION_NAME;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.Windows;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Updates jobs whose regions have no checkpoint, a pending repair or unequal offsets. */
@Tag("simulation")
final class RegionUpdateTest {
  private static final Map<String, String> CORRECTION =
      Map.of(REGION_PARAMETER, "counted,windows", "fix", "1", ALLOW_UNEQUAL_OFFSETS, "true");

  @TempDir Path directory;

  @SeededTest(seedCount = 3)
  void startsARegionWithoutACheckpointAtTheStartOfItsSource(long seed) {
    UpdateScenario scenario = startWithFailingRegion(seed, "counted,windows");

    assertThat(scenario.updateJob(CORRECTION)).isCompleted();
    scenario.failingRegionName = "";

    scenario.appendReading(0);
    scenario.checkReadings("plain");
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 3)
  void refusesToMoveTheSinksOfARegionWithoutACheckpoint(long seed) {
    UpdateScenario scenario = startWithFailingRegion(seed, "counted,windows");

    assertThat(
            scenario
                .updateJob(Map.of(ALLOW_UNEQUAL_OFFSETS, "true", REGION_PARAMETER, "windows"))
                .exceptionNow())
        .hasMessageContaining("region side has committed no checkpoint");
  }

  @SeededTest(seedCount = 3)
  void keepsTheStateThatARegionGainsWhileAnUpdateIsPlanned(long seed) {
    checkStateGainedWhilePlanning(seed, Map.of(REGION_PARAMETER, "counted", "fix", "1"));
  }

  @SeededTest(seedCount = 3)
  void keepsTheWindowsThatARegionGainsWhileAnUpdateWithoutACutIsPlanned(long seed) {
    UpdateScenario scenario = checkStateGainedWhilePlanning(seed, CORRECTION);
    scenario.advanceClock(2000);
    scenario.appendReading(0);
    scenario.appendReading(1);
    scenario.waitUntil(() -> scenario.readRows("windows").size() >= 3);
    assertThat(scenario.readColumn("windows", "id")).containsExactlyInAnyOrder(0, 1, 2);
  }

  @SeededTest(seedCount = 4)
  void keepsTheOutputOfASinkThatMovesDuringItsOutage(long seed) {
    UpdateScenario scenario = createScenario(seed);
    Map<String, String> declared = Map.of(REGION_PARAMETER, "counted");
    scenario.submitJob(seed % 2 == 0 ? declared : Map.of());
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.sinksAcceptClaims = false;
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.advanceClock(4000);
    scenario.appendReading(0);

    var parameters = new HashMap<String, String>(seed % 2 == 0 ? Map.of() : declared);
    assertThat(scenario.updateJob(parameters).exceptionNow()).hasMessageContaining("not published");
    parameters.put(RuntimeParameters.ALLOW_DROPPED_OUTPUT, "true");
    assertThat(scenario.updateJob(parameters)).isCompleted();
    scenario.appendReading(0);
    scenario.sinksAcceptClaims = true;
    scenario.checkReadings("counted");
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.appendReading(0);

    scenario.checkReadings("plain");
    scenario.checkReadings("counted");
  }

  private UpdateScenario checkStateGainedWhilePlanning(long seed, Map<String, String> parameters) {
    UpdateScenario scenario = startWithFailingRegion(seed, parameters.get(REGION_PARAMETER));
    scenario.cluster.planning.delayMillis = 15_000;
    CompletableFuture<?> update =
        scenario.cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
    scenario.advanceClock(100);
    scenario.failingRegionName = "";
    scenario.checkReadings("counted");
    assertThat(update).isNotDone();
    scenario.waitUntil(update::isDone);
    assertThat(update).isCompleted();

    scenario.appendReading(0);
    scenario.checkReadings("counted");
    assertThat(scenario.readColumn("counted", "count")).containsExactly(1, 2, 3);
    return scenario;
  }

  @SeededTest(seedCount = 3)
  void refusesToMoveASourceWithAPendingRepair(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              graph.writeRows(graph.getReadings(), "plain", Item.class);
              graph.writeRows(graph.readLog("versions", self.versions), "copied", Item.class);
            });
    scenario.submitJob(Map.of(REGION_PARAMETER, "copied"));
    scenario.appendVersion();
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    scenario.appendVersion();
    var repair = new Repair(0, Repair.Action.SET_POSITION, "versions", 0, 2L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    scenario.appendVersion();

    assertThat(scenario.updateJob(Map.of()).exceptionNow()).hasMessageContaining("pending repair");
    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "copied"))).isCompleted();
    scenario.waitUntil(() -> scenario.readRows("copied").size() > 1);
    assertThat(scenario.updateJob(Map.of())).isCompleted();

    assertThat(scenario.readColumn("copied", "id")).containsExactly(0, 2);
  }

  @SeededTest(seedCount = 3)
  void needsACutForAParameterWithTheNameOfASecret(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of(REGION_PARAMETER, "counted", "max-tokens", "1"));
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.failingRegionName = REGION_NAME;
    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "counted", "max-tokens", "1")))
        .isCompleted();
    scenario.appendReading(0);

    assertThat(
            scenario
                .updateJob(Map.of(REGION_PARAMETER, "counted", "max-tokens", "2"))
                .exceptionNow())
        .hasMessageContaining("--allow-unequal-offsets");
  }

  @SeededTest(seedCount = 8)
  void rollsBackAnUpgradeWhoseNewRegionFailsBeforeItsFirstCheckpoint(long seed) {
    checkRollback(seed, 0);
  }

  @SeededTest(seedCount = 16)
  void rollsBackAnUpgradeWithAFailingRegionAfterElections(long seed) {
    checkRollback(seed, 2);
  }

  /** A region without a checkpoint has bound no log, so the leader need not read one. */
  @SeededTest(seedCount = 4)
  void rollsBackAnUpgradeAfterElectionsWithoutTheCheckpointLog(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.failingRegionName = REGION_NAME;
    var parameters =
        Map.of(
            REGION_PARAMETER,
            "counted",
            RuntimeParameters.CHECKPOINT_LOG,
            SimulatedLogTransport.NAME);
    assertThat(scenario.updateJob(parameters)).isCompleted();
    scenario.advanceClock(5000);
    scenario.cluster.checkpointLogs.startErrors(600_000, 1);
    scenario.cluster.raft.electLeader();
    scenario.advanceClock(3000);

    assertThat(scenario.updateJob(Map.of())).isCompleted();

    scenario.appendReading(1);
    scenario.checkReadings("counted");
  }

  private void checkRollback(long seed, int electionCount) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.failingRegionName = REGION_NAME;
    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "counted"))).isCompleted();
    scenario.appendReading(0);
    if (seed % 2 == 0) {
      scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    }
    scenario.advanceClock(scenario.queue.random.nextInt(5000, 40_000));
    for (int index = 0; index < electionCount; index++) {
      scenario.cluster.raft.electLeader();
      scenario.advanceClock(3000);
    }

    assertThat(scenario.updateJob(Map.of())).isCompleted();

    scenario.appendReading(1);
    scenario.checkReadings("plain");
    scenario.checkReadings("counted");
    assertThat(scenario.readColumn("counted", "count")).containsExactly(1, 2, 3);
  }

  @SeededTest(seedCount = 3)
  void savesARegionThatAnUpdateRemovesDuringTheSavepoint(long seed) throws IOException {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of(REGION_PARAMETER, "counted"));
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    ObjectStore location =
        SavepointSafetyTest.createSlowLocation(
            () -> assertThat(scenario.updateJob(Map.of())).isCompleted());

    assertThat(scenario.callLeader(leader -> leader.createSavepoint("job", location)))
        .isCompleted();
    assertThat(Savepoint.readRegions(location)).containsKey(REGION_NAME);
  }

  @SeededTest(seedCount = 2)
  void revivesNoRegionThatARestoredBackupLacks(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.advanceClock(2000);
    Runnable restoreBackup = scenario.cluster.store.createBackup();
    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "counted"))).isCompleted();

    restoreStore(scenario, restoreBackup);

    assertThat(scenario.cluster.listRecords()).hasSize(1);
  }

  @SeededTest(seedCount = 2)
  void revivesNoRegionWithANewerRecordThanThoseOfARestoredBackup(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.advanceClock(2000);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    Runnable restoreBackup = scenario.cluster.store.createBackup();
    assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "counted"))).isCompleted();
    scenario.failingRegionName = REGION_NAME;
    scenario.advanceClock(3000);
    long laterVersion = RegionRecord.findMaxVersion(scenario.cluster.listRecords());

    restoreStore(scenario, restoreBackup);

    // Each election writes the next version, until the store has that of the later region.
    for (int electionCount = 0; electionCount < laterVersion; electionCount++) {
      assertThat(scenario.cluster.listRecords())
          .extracting(RegionRecord::state)
          .containsExactly(RegionRecord.State.STOPPED);
      scenario.cluster.raft.electLeader();
      scenario.advanceClock(3000);
    }
  }

  @SeededTest(seedCount = 2)
  void revivesNoRegionThatARestoredLaterStoreHasRemoved(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of(REGION_PARAMETER, "counted"));
    scenario.advanceClock(2000);
    Runnable restoreBackup = scenario.cluster.store.createBackup();
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    Runnable restoreLaterStore = scenario.cluster.store.createBackup();

    restoreStore(scenario, restoreBackup);
    restoreStore(scenario, restoreLaterStore);

    assertThat(scenario.cluster.listRecords())
        .filteredOn(record -> !record.isRemovedRegion())
        .hasSize(1);
  }

  /** Restarts all nodes on the restored store, and then elects another leader. */
  private static void restoreStore(UpdateScenario scenario, Runnable restoreBackup) {
    scenario.cluster.acceptsLostCommits = true;
    scenario.cluster.nodes.keySet().forEach(id -> scenario.cluster.restartNode(id, 100));
    restoreBackup.run();
    scenario.advanceClock(5000);
    scenario.cluster.raft.electLeader();
    scenario.advanceClock(3000);
  }

  private UpdateScenario startWithFailingRegion(long seed, String sinkIds) {
    UpdateScenario scenario = createScenario(seed);
    scenario.failingRegionName = REGION_NAME;
    scenario.submitJob(Map.of(REGION_PARAMETER, sinkIds));
    scenario.appendReading(0);
    scenario.appendReading(1);
    scenario.checkReadings("plain");
    return scenario;
  }

  private UpdateScenario createScenario(long seed) {
    return new UpdateScenario(
        seed,
        directory,
        (_, graph) -> {
          graph.writeRows(graph.getReadings(), "plain", Item.class);
          graph.writeRows(graph.countItems(graph.getReadings(), "count"), "counted", Counted.class);
          graph.writeRows(
              graph
                  .getReadings()
                  .keyBy(Integer.class, Item::id)
                  .window(Windows.tumbling(Duration.ofSeconds(1)))
                  .aggregate(Aggregation.count())
                  .process(
                      "window",
                      Counted.class,
                      (_, count, context) -> context.emit(new Counted(context.getKey(), count))),
              "windows",
              Counted.class);
        });
  }
}
