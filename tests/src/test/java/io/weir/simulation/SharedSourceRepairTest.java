package io.weir.simulation;

import static io.weir.protocol.job.Repair.Action.SET_POSITION;
import static io.weir.protocol.job.Repair.Action.SKIP_RECORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord.RepairState;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobStatus;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repairs a source whose copies in two regions have different positions. */
@Tag("simulation")
final class SharedSourceRepairTest {
  private static final Map<String, String> PARAMETERS =
      Map.of(UpdateScenario.REGION_PARAMETER, "second");
  private static final Pattern ADVICE =
      Pattern.compile("set-position job --operator (\\S+) --partition 0 --offset ([0-9]+)");

  @TempDir Path directory;
  private UpdateScenario scenario;

  @SeededTest(seedCount = 3)
  void advisesARepairThatSkipsNothingInALaggingRegion(long seed) {
    startJobWithLaggingRegion(seed);
    scenario.readings.truncatePartition(0, 3);

    applyAdvisedRepair();
    scenario.pausedRegionName = "";
    scenario.appendReading(0);

    waitForIds("first", 0, 1, 2, 6);
    waitForIds("second", 0, 1, 2, 3, 4, 5, 6);
  }

  @SeededTest(seedCount = 3)
  void advisesARepairThatRepeatsNothingInARegionThatHasReadTheNewRecords(long seed) {
    startJobWithLaggingRegion(seed);
    scenario.readings.truncatePartition(0, 3);
    scenario.pausedRegionName = "";
    scenario.appendReading(0);
    waitForIds("first", 0, 1, 2, 6);

    applyAdvisedRepair();
    scenario.appendReading(0);

    waitForIds("first", 0, 1, 2, 6, 7);
    waitForIds("second", 0, 1, 2, 3, 4, 5, 6, 7);
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    scenario.appendReading(0);
    waitForIds("second", 0, 1, 2, 3, 4, 5, 6, 7, 8);
  }

  @SeededTest(seedCount = 2)
  void keepsOnlyTheSkippedOffsetsBelowTheRepairOfAnotherCopy(long seed) {
    startJobWithLaggingRegion(seed);
    assertThat(repairSource(SKIP_RECORD, "readings", 0, 2)).isCompleted();
    assertThat(repairSource(SKIP_RECORD, "readings", 0, 3)).isCompleted();
    scenario.readings.truncatePartition(0, 3);

    assertThat(repairSource(SET_POSITION, "side/readings", 0, 3)).isCompleted();
    scenario.pausedRegionName = "";
    scenario.appendReading(0);
    scenario.appendReading(0);

    waitForIds("first", 0, 1, 6, 7);
  }

  @SeededTest(seedCount = 2)
  void showsTheRefusalOfOneCopyAfterAResumption(long seed) {
    startJobWithLaggingRegion(seed);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(repairSource(SKIP_RECORD, "readings", 0, 1)).isCompleted();
    scenario.pausedRegionName = "";

    assertThat(scenario.updateJob(PARAMETERS)).isCompleted();
    waitForIds("first", 0, 2, 3, 4, 5);
    scenario.waitUntil(() -> fetchStatus().repairs().getFirst().state() == RepairState.APPLIED);

    assertThat(fetchStatus().repairs()).hasSize(1);
    assertThat(fetchStatus().repairs().getFirst().reason())
        .contains("except in one region", "already contains the record");
  }

  @Test
  void refusesAnInvalidRepairOfOneCopy() {
    startJobWithLaggingRegion(1);

    assertThat(repairSource(SET_POSITION, "other/readings", 0, 1).exceptionNow())
        .hasMessageContaining("regions [main, side]");
    assertThat(repairSource(SKIP_RECORD, "side/readings", 0, 9).exceptionNow())
        .hasMessageContaining("none of the job's sources");
    assertThat(repairSource(SET_POSITION, "side/readings", 2, 0).exceptionNow())
        .hasMessageContaining("no partition=2");
  }

  /** The region {@code main} is at offset 1, and the other one at offset 6. */
  private void startJobWithLaggingRegion(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              graph.writeRows(graph.getReadings(), "first", Item.class);
              graph.writeRows(graph.getReadings(), "second", Item.class);
            });
    scenario.cluster.expectedErrors.add("RepairException");
    scenario.submitJob(PARAMETERS);
    scenario.appendReading(0);
    waitForIds("first", 0);
    scenario.pausedRegionName = "main";
    IntStream.range(0, 5).forEach(_ -> scenario.appendReading(0));
    waitForIds("second", 0, 1, 2, 3, 4, 5);
  }

  private void applyAdvisedRepair() {
    scenario.waitUntil(() -> !fetchStatus().errors().isEmpty());
    Matcher advice = ADVICE.matcher(fetchStatus().errors().getFirst().message());
    assertThat(advice.find()).isTrue();
    assertThat(repairSource(SET_POSITION, advice.group(1), 0, Long.parseLong(advice.group(2))))
        .isCompleted();
  }

  private CompletableFuture<?> repairSource(
      Repair.Action action, String operatorId, int partition, long offset) {
    var repair = new Repair(0, action, operatorId, partition, offset, null);
    return scenario.callLeader(leader -> leader.repairJob("job", repair));
  }

  private void waitForIds(String sinkId, Integer... expected) {
    scenario.waitUntil(
        () -> scenario.readColumn(sinkId, "id").contains(expected[expected.length - 1]));
    assertThat(scenario.readColumn(sinkId, "id")).containsExactly(expected);
  }

  private JobStatus fetchStatus() {
    Object result =
        scenario
            .callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")))
            .join();
    var view = (JobView) ((Optional<?>) result).orElseThrow();
    return new ClusterMonitor(scenario.queue::getMillis).createSnapshot(view).status();
  }
}
