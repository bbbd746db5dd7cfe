package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans and repairs jobs while workers, sinks, leaders or other commands interfere. */
@Tag("simulation")
final class UpdatePlanningTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 2)
  void updatesWithoutAnAnswerOfAnUnchangedSink(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.hashConsistent = false;
    scenario.submitJob(Map.of("limit", "1"));
    scenario.appendReading(0);
    scenario.sinksAnswerPlanning = false;

    assertThat(scenario.updateJob(Map.of("limit", "2"))).isCompleted();
    assertThat(
            scenario.callLeader(leader -> leader.updateJob("job", UpdatePlanningTest::replaceJar)))
        .isCompleted();
    assertThat(
            scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(5))))
        .isCompleted();

    assertThat(scenario.cluster.getLastRecord().deployment().plan().edges())
        .allMatch(edge -> edge.routing() == JobPlan.Routing.FIRST_SHARD);
    scenario.checkReadings("first");
  }

  /** An empty {@code change} adds a field instead of a parameter. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "bootstrap-servers=other:9092",
        "output-brokers=a:1,b:2",
        "kafka.bootstrap.servers=other",
        "url=jdbc:a://b",
        "password=other",
        ""
      })
  void needsTheAnswerOfAChangedSink(String change) {
    UpdateScenario scenario = createScenario(1);
    scenario.submitJob(Map.of());
    scenario.sinksAnswerPlanning = false;
    scenario.sinkFields = change.isEmpty() ? List.of("added") : List.of();
    Map<String, String> parameters =
        change.isEmpty() ? Map.of() : Map.of(change.split("=", -1)[0], change.split("=", -1)[1]);

    assertThat(scenario.updateJob(parameters).exceptionNow())
        .hasMessageContaining("injected outage");
  }

  @Test
  void needsTheAnswerOfASinkWithAnotherConstraint() {
    UpdateScenario scenario = createScenario(1);
    scenario.submitJob(Map.of());
    scenario.sinksAnswerPlanning = false;
    scenario.sinkConstraints = List.of("unique [meter]");

    assertThat(scenario.updateJob(Map.of()).exceptionNow()).hasMessageContaining("injected outage");
  }

  private static JobSpec replaceJar(JobSpec spec) {
    return new JobSpec(
        spec.id(),
        spec.sequence(),
        spec.name(),
        "corrected.jar",
        spec.parameters(),
        spec.transportOverrides(),
        spec.parallelism());
  }

  @SeededTest(seedCount = 2)
  void leavesAJobStoppedWhileItsRoutingIsUpgraded(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.cluster.planning.omitsDescriptions = true;
    scenario.submitJob(Map.of());
    scenario.cluster.planning.omitsDescriptions = false;
    scenario.cluster.planning.delayMillis = 4000;
    scenario.hashConsistent = false;
    scenario.appendReading(0);

    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    scenario.advanceClock(30_000);

    assertThat(scenario.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.STOPPED);
  }

  @SeededTest(seedCount = 2)
  void keepsAnAlignedBaseAlignedAcrossAnElection(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.failingRegionName = "main";
    assertThat(scenario.updateJob(Map.of("defect", "1"))).isCompleted();
    scenario.cluster.raft.loseMajority();
    scenario.advanceClock(1000);
    scenario.cluster.raft.electLeader();
    scenario.advanceClock(5000);

    assertThat(scenario.cluster.getLastRecord().deployment().base().unaligned()).isFalse();
  }

  @SeededTest(seedCount = 2)
  void keepsASkippedRecordSkippedWhenItsLogIsAccepted(long seed) {
    UpdateScenario scenario = startStoppedJob(seed);
    scenario.appendReading(0);
    scenario.appendReading(0);
    repairSource(scenario, Repair.Action.SKIP_RECORD, 0, 1L);
    repairSource(scenario, Repair.Action.ACCEPT_LOG, null, null);
    assertThat(scenario.updateJob(Map.of())).isCompleted();

    scenario.waitUntil(() -> scenario.readColumn("first", "id").contains(2));
    assertThat(scenario.readColumn("first", "id")).containsExactly(0, 2);
  }

  @SeededTest(seedCount = 2)
  void acknowledgesARepairedPositionOnlyAfterItsCommit(long seed) {
    UpdateScenario scenario = startStoppedJob(seed);
    scenario.appendReading(0);
    repairSource(scenario, Repair.Action.SET_POSITION, 0, 2L);
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    scenario.cluster.raft.loseMajority();
    scenario.advanceClock(2000);
    assertThat(scenario.acknowledgedOffset).isEqualTo(1);

    scenario.cluster.raft.electLeader();
    scenario.waitUntil(() -> scenario.acknowledgedOffset == 2);
  }

  @SeededTest(seedCount = 2)
  void reportsTheRefusalOfOneCopy(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of(REGION_PARAMETER, "second"));
    scenario.appendReading(0);
    scenario.pausedRegionName = "main";
    scenario.appendReading(0);
    scenario.checkReadings("second");

    Object result = repairSource(scenario, Repair.Action.SKIP_RECORD, 0, 1L).join();

    var entry = (RegionRecord.RepairEntry) ((Optional<?>) result).orElseThrow();
    assertThat(entry.state()).isEqualTo(RegionRecord.RepairState.APPLIED);
    assertThat(entry.reason()).contains("except in one region", "already contains the record");
  }

  private static CompletableFuture<?> repairSource(
      UpdateScenario scenario, Repair.Action action, Integer partition, Long offset) {
    var repair = new Repair(0, action, "readings", partition, offset, null);
    CompletableFuture<?> result = scenario.callLeader(leader -> leader.repairJob("job", repair));
    assertThat(result).isCompleted();
    return result;
  }

  private UpdateScenario startStoppedJob(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.checkReadings("first");
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    return scenario;
  }

  private UpdateScenario createScenario(long seed) {
    return new UpdateScenario(
        seed,
        directory,
        (_, graph) -> {
          graph.writeRows(graph.getReadings(), "first", Item.class);
          graph.writeRows(graph.getReadings(), "second", Item.class);
        });
  }
}
