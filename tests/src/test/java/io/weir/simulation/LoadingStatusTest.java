package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.coordinator.job.JobView;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A task that loads its state emits nothing, although the job's checkpoints commit. */
@Tag("simulation")
final class LoadingStatusTest {
  @SeededTest(seedCount = 3)
  void reportsAStallDuringALongLoad(long seed, @TempDir Path directory) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) ->
                graph.writeRows(
                    graph.countItems(graph.getReadings(), "count"), "counts", Counted.class));
    stopJobAndDelayLoads(scenario);

    assertThat(scenario.updateJob(Map.of())).isCompleted();
    scenario.advanceClock(5_000);
    assertThat(getView(scenario).stallCause()).isNull();
    scenario.advanceClock(7_000);
    assertThat(getView(scenario).stallCause()).contains("load their state");
    scenario.waitUntil(() -> getView(scenario).running());
    assertThat(getView(scenario).stallCause()).isNull();
  }

  /** A snapshot during a background load would keep the time that such an update discards. */
  @SeededTest(seedCount = 2)
  void loadsAChangedFunctionBeforeItsFirstCheckpoint(long seed, @TempDir Path directory) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              var lateness = Duration.ofSeconds(graph.isEnabled("punctual") ? 0 : 1);
              var time = EventTime.withBoundedDisorder(ScriptedLog.Item::timestamp, lateness);
              graph.writeRows(
                  graph.countItems(graph.readLog("readings", self.readings, time), "count"),
                  "counts",
                  Counted.class);
            });
    stopJobAndDelayLoads(scenario);

    assertThat(scenario.updateJob(Map.of("punctual", "true"))).isCompleted();
    scenario.advanceClock(5_000);

    assertThat(getView(scenario).running()).isTrue();
  }

  private static void stopJobAndDelayLoads(UpdateScenario scenario) {
    SimulatedCluster cluster = scenario.cluster;
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 10));
    scenario.advanceClock(2_000);
    cluster.workerIds.forEach(id -> cluster.nodes.get(id).loadDelayMillis = 20_000);
    scenario.appendReadingsContinuously(500);
  }

  private static JobView getView(UpdateScenario scenario) {
    var result =
        scenario.callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")));
    return (JobView) ((Optional<?>) result.join()).orElseThrow();
  }
}
