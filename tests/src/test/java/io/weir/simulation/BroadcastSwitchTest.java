package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.protocol.job.JobSpec;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Switches to a broadcast join while a record waits in the join that a later one has passed. */
@Tag("simulation")
final class BroadcastSwitchTest {
  private static final Map<String, String> BROADCAST = Map.of("broadcast", "true");
  private static final String REFUSAL = "operator rows holds records that follow one in join join";

  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void refusesTheSwitchUntilThatRecordHasLeft(long seed) {
    UpdateScenario scenario = startJob(seed, false);

    assertThat(scenario.updateJob(BROADCAST).exceptionNow()).hasMessageContaining(REFUSAL);
    checkRelease(scenario);

    scenario.appendReading(0);
    assertThat(scenario.updateJob(BROADCAST)).isCompleted();
    checkRelease(scenario);
  }

  @SeededTest(seedCount = 2)
  void refusesTheSwitchInARestore(long seed) {
    UpdateScenario scenario = startJob(seed, false);
    var store = new MemoryStore(() -> {});
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.createSavepoint("job", store))).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.cancelJob("job", false))).isCompleted();
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 2);

    JobSpec switched = spec.withParameters(BROADCAST);
    assertThat(
            scenario.callLeader(leader -> leader.restoreJob(switched, store, null)).exceptionNow())
        .hasMessageContaining(REFUSAL);
    assertThat(scenario.callLeader(leader -> leader.restoreJob(spec, store, null))).isCompleted();
    releaseReadings(scenario);
    scenario.waitUntil(() -> scenario.readRows("rows").size() >= 31);
    // The restored job writes files of its own.
    assertThat(scenario.readColumn("rows", "id")).filteredOn(id -> id >= 15).hasSize(16).isSorted();
  }

  @SeededTest(seedCount = 4)
  void acceptsTheSwitchIfStampsKeepTheOrder(long seed) {
    UpdateScenario scenario = startJob(seed, true);

    assertThat(scenario.updateJob(BROADCAST)).isCompleted();
    checkRelease(scenario);
  }

  private static void checkRelease(UpdateScenario scenario) {
    releaseReadings(scenario);
    scenario.checkReadings("rows");
  }

  private static void releaseReadings(UpdateScenario scenario) {
    scenario.appendReading(0);
    scenario.versions.clockOffsetMillis = 60_000;
    scenario.releaseAllReadings();
  }

  private UpdateScenario startJob(long seed, boolean counts) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              var time = EventTime.withBoundedDisorder(Item::timestamp, Duration.ofSeconds(1));
              DataStream<Item> joined =
                  graph.joinItems(
                      graph.readLog("readings", self.readings, time), graph.isEnabled("broadcast"));
              if (counts) {
                graph.writeRows(graph.countItems(joined, "count"), "rows", Counted.class);
              } else {
                graph.writeRows(joined, "rows", Item.class);
              }
            });
    scenario.submitJob(Map.of());
    for (int index = 0; index < 30; index++) {
      // The readings after number 15 refute its time.
      scenario.readings.clockOffsetMillis = index == 15 ? 60_000 : 0;
      scenario.appendReading(0);
    }
    scenario.appendVersion();
    scenario.waitUntil(() -> scenario.readRows("rows").size() >= 15);
    return scenario;
  }
}
