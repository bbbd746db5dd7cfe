package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_UNEQUAL_OFFSETS;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Updates a job after a change of its sources that only one of its two regions has committed. */
@Tag("simulation")
final class PartialUpgradeTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void startsANewSharedSourceEmptyInTheCorrectedRegion(long seed) {
    String sourceIds = seed % 2 == 0 ? "versions" : "readings,versions";
    UpdateScenario scenario = startPartialUpgrade(seed, sourceIds, true);
    scenario.waitUntil(() -> scenario.readRows("copied").size() >= 2);

    assertThat(scenario.updateJob(createParameters(sourceIds, 3))).isCompleted();
    scenario.failingRegionName = "";

    scenario.appendVersion();
    scenario.waitUntil(() -> scenario.readRows("counted").size() >= 3);
    scenario.waitUntil(() -> scenario.readRows("copied").size() >= 3);
    assertThat(scenario.readColumn("counted", "id")).containsExactly(0, 0, 1);
    assertThat(scenario.readColumn("counted", "count")).containsExactly(1, 2, 3);
    assertThat(scenario.readColumn("copied", "id")).containsExactly(0, 0, 1);
  }

  @SeededTest(seedCount = 3)
  void rollsBackASourceThatOnlyTheFailingRegionReads(long seed) {
    UpdateScenario scenario = startPartialUpgrade(seed, "versions", false);
    scenario.appendReading(0);

    assertThat(scenario.updateJob(createParameters("readings", 1))).isCompleted();
    scenario.failingRegionName = "";

    scenario.appendReading(0);
    scenario.checkReadings("counted");
    assertThat(scenario.readColumn("counted", "count")).containsExactly(1, 2, 3);
  }

  @SeededTest(seedCount = 3)
  void refusesToRollBackASharedSourceWhosePositionsARegionHasDropped(long seed) {
    UpdateScenario scenario = startPartialUpgrade(seed, "readings", true);
    // Only the running region reads it, so the failing region's positions would repeat it.
    scenario.appendReading(0);
    scenario.checkReadings("copied");
    assertThat(scenario.updateJob(createParameters("versions", 3))).isCompleted();
    scenario.advanceClock(10_000);

    assertThat(scenario.updateJob(createParameters("readings", 1)).exceptionNow())
        .hasMessageContaining("an earlier update removed");
  }

  @SeededTest(seedCount = 4)
  void rollsBackASharedSourceWhoseRemovalARegionHasCommitted(long seed) {
    assertRollback(startPartialUpgrade(seed, "versions", true));
  }

  @Test
  @ExpectedFailure(
      value = "partial-upgrade-locks-region",
      message = "an earlier update removed source readings and its positions")
  void rollsBackASharedSourceAfterARestartOfTheRegionThatHasCommitted() {
    UpdateScenario scenario = startPartialUpgrade(0, "versions", true);
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.advanceClock(10_000);

    assertRollback(scenario);
  }

  private static void assertRollback(UpdateScenario scenario) {
    assertThat(scenario.updateJob(createParameters("readings", 1))).isCompleted();
    scenario.failingRegionName = "";

    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.waitUntil(() -> scenario.readRows("copied").size() >= 3);
    assertThat(scenario.readColumn("copied", "id")).containsExactly(0, 0, 1);
  }

  @SeededTest(seedCount = 4)
  void restoresASavepointWithANewSharedSourceThatOneRegionHasCommitted(long seed) {
    assertRestoreOfPartialUpgrade(seed, 2);
  }

  @Test
  @ExpectedFailure(
      value = "partial-upgrade-savepoint-refused",
      message = "operators can move between regions only at equal offsets")
  void restoresTheSavepointOfAPartialUpgradeWithCorrectedParameters() {
    assertRestoreOfPartialUpgrade(0, 3);
  }

  @Test
  @ExpectedFailure(
      value = "partial-upgrade-savepoint-refused",
      message = "operators can move between regions only at equal offsets")
  void restoresTheSavepointOfAPartialUpgradeThatHasAlsoMovedASink() {
    UpdateScenario scenario = createScenario(0, true);
    scenario.submitJob(Map.of("sources", "readings"));
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    replaceJob(scenario, createParameters("readings,versions", 2), "main").join();
    scenario.appendVersion();
    scenario.advanceClock(10_000);

    assertThat(replaceJob(scenario, createParameters("readings,versions", 3), "")).isCompleted();
  }

  @Test
  void refusesToMoveASourceInTheSavepointOfAPartialUpgrade() {
    UpdateScenario scenario = startPartialUpgrade(0, "readings,versions", true);
    var parameters = new HashMap<>(createParameters("readings,versions", 3));
    parameters.remove(REGION_PARAMETER);

    assertThat(replaceJob(scenario, parameters, "").exceptionNow())
        .hasMessageContaining("only at equal offsets");
  }

  @Test
  void refusesToStartAnEmptyCopyOfAnOperatorWhoseRegionHasRestarted() {
    var failing = new AtomicBoolean();
    var scenario =
        new UpdateScenario(
            0,
            directory,
            (self, graph) -> {
              DataStream<Item> versions = graph.readLog("versions", self.versions);
              DataStream<Item> joined =
                  graph
                      .getReadings()
                      .keyBy(Integer.class, Item::id)
                      .<Item, Item>joinTemporal(
                          "join",
                          versions.keyBy(Integer.class, Item::id),
                          Item.class,
                          (item, _, output) -> output.emit(item));
              graph.writeRows(
                  joined.filter(
                      _ -> {
                        if (failing.get()) {
                          throw new IllegalStateException("injected failure");
                        }
                        return true;
                      }),
                  "joined",
                  Item.class);
              graph.writeRows(graph.getReadings().union(versions), "copied", Item.class);
              if (graph.parameters.getString(REGION_PARAMETER).contains("joined-again")) {
                graph.writeRows(joined, "joined-again", Item.class);
              }
            });
    scenario.submitJob(createParameters("readings", 1));
    for (boolean fails : List.of(true, false, true)) {
      failing.set(fails);
      scenario.appendReading(0);
      scenario.releaseAllReadings();
      scenario.advanceClock(60_000);
    }
    var parameters = new HashMap<>(createParameters("readings", 2));
    parameters.put(REGION_PARAMETER, "copied,joined-again");
    parameters.remove(ALLOW_DROPPED_STATE);
    parameters.put(RuntimeParameters.ALLOW_UNEQUAL_OFFSETS, "true");

    assertThat(replaceJob(scenario, parameters, "").exceptionNow())
        .hasMessageContaining("only at equal offsets");
  }

  /** Cancels the job, and returns the request that restores its savepoint. */
  private static CompletableFuture<?> replaceJob(
      UpdateScenario scenario, Map<String, String> parameters, String failingRegionName) {
    var savepoint = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    scenario.callLeader(leader -> leader.createSavepoint("job", savepoint)).join();
    scenario.callLeader(leader -> leader.cancelJob("job", false)).join();
    scenario.advanceClock(10_000);
    scenario.failingRegionName = failingRegionName;
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 0);
    return scenario.callLeader(leader -> leader.restoreJob(spec, savepoint, null));
  }

  private void assertRestoreOfPartialUpgrade(long seed, int revision) {
    String sourceIds = seed % 2 == 0 ? "versions" : "readings,versions";
    UpdateScenario scenario = startPartialUpgrade(seed, sourceIds, true);
    scenario.waitUntil(() -> scenario.readRows("copied").size() >= 2);

    assertThat(replaceJob(scenario, createParameters(sourceIds, revision), "")).isCompleted();

    scenario.appendVersion();
    scenario.waitUntil(() -> scenario.readRows("counted").size() >= 3);
    scenario.waitUntil(() -> scenario.readRows("copied").size() >= 3);
    assertThat(scenario.readRows("counted"))
        .map(row -> row.get("id") + ":" + row.get("count"))
        .containsExactlyInAnyOrder("0:1", "0:2", "1:3");
    assertThat(scenario.readColumn("copied", "id")).containsExactlyInAnyOrder(0, 0, 1);
  }

  private UpdateScenario createScenario(long seed, boolean shared) {
    return new UpdateScenario(
        seed,
        directory,
        (self, graph) -> {
          DataStream<Item> items =
              switch (graph.parameters.getString("sources")) {
                case "readings" -> graph.getReadings();
                case "versions" -> graph.readLog("versions", self.versions);
                default -> graph.getReadings().union(graph.readLog("versions", self.versions));
              };
          graph.writeRows(graph.countItems(items, "count"), "counted", Counted.class);
          graph.writeRows(
              shared ? items : graph.readLog("others", self.versions), "copied", Item.class);
        });
  }

  private UpdateScenario startPartialUpgrade(long seed, String sourceIds, boolean shared) {
    UpdateScenario scenario = createScenario(seed, shared);
    scenario.submitJob(createParameters("readings", 1));
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.failingRegionName = "main";
    assertThat(scenario.updateJob(createParameters(sourceIds, 2))).isCompleted();
    scenario.appendVersion();
    scenario.advanceClock(10_000);
    return scenario;
  }

  private static Map<String, String> createParameters(String sourceIds, int revision) {
    return Map.of(
        "sources",
        sourceIds,
        "revision",
        Integer.toString(revision),
        REGION_PARAMETER,
        "copied",
        ALLOW_DROPPED_STATE,
        "readings,versions,count,counted,copied",
        ALLOW_UNEQUAL_OFFSETS,
        "true");
  }
}
