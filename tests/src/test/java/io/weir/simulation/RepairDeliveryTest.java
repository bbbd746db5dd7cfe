package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.RegionRecord.RepairEntry;
import io.weir.coordinator.state.RegionRecord.RepairState;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Repair;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Follows repairs from the request to the attempts that apply them. */
@Tag("simulation")
final class RepairDeliveryTest {
  private static final Repair ACCEPT_LOG =
      new Repair(0, Repair.Action.ACCEPT_LOG, "source0", null, null, null);

  @TempDir Path directory;

  @SeededTest(seedCount = 12)
  void deliversRepairToEveryAttemptWhoseBaseLacksIt(long seed) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster cluster = scenario.cluster;
    var _ = cluster.callLeader(leader -> leader.repairJob("job", ACCEPT_LOG));
    scenario.queue.runUntil(10_000, () -> !cluster.getLastRecord().repairs().isEmpty());
    Repair repair = cluster.getLastRecord().repairs().getFirst().repair();
    int firstAttempt = cluster.getLastRecord().deployment().attempt();
    for (int delayMillis : List.of(scenario.queue.random.nextInt(40), 12_000)) {
      scenario.queue.scheduleAfterMillis(
          delayMillis,
          () -> {
            cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));
            cluster.restartNode(cluster.raft.getLeaderId(), 100);
          });
    }

    scenario.queue.runUntil(
        22_000,
        () -> {
          Deployment deployment = cluster.getLastRecord().deployment();
          boolean contained =
              CheckpointIds.getAttempt(deployment.base().checkpointId()) >= firstAttempt;
          if (!deployment.repairs().equals(contained ? List.of() : List.of(repair))) {
            throw new AssertionError("wrong repairs in " + deployment);
          }
          return false;
        });

    assertThat(cluster.getLastRecord().repairs())
        .extracting(RepairEntry::state)
        .containsExactly(RepairState.APPLIED);
    scenario.finishJob();
  }

  @SeededTest(seedCount = 2)
  void withdrawsRepairThatATaskRefuses(long seed) {
    var scenario = new RescueScenario(seed, directory);
    var repair = new Repair(0, Repair.Action.SET_POSITION, "source0", 99, 0L, null);

    assertThatThrownBy(() -> repairJob(scenario, repair))
        .hasMessageContainingAll("refuses the repair", "99");

    assertThat(repairJob(scenario, ACCEPT_LOG).state()).isEqualTo(RepairState.APPLIED);
    scenario.finishJob();
    assertThat(scenario.cluster.getLastRecord().repairs())
        .extracting(RepairEntry::state)
        .containsExactly(RepairState.REFUSED, RepairState.APPLIED);
  }

  @SeededTest(seedCount = 2)
  void appliesRepairOfStoppedJobWhenItResumes(long seed) {
    var scenario = new RescueScenario(seed, directory);
    scenario.callLeader(leader -> leader.stopJob("job"));

    RepairEntry entry = repairJob(scenario, ACCEPT_LOG);

    assertThat(entry.state()).isEqualTo(RepairState.PENDING);
    assertThat(scenario.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.STOPPED);
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(2)));
    assertThat(scenario.cluster.getLastRecord().deployment().repairs())
        .containsExactly(entry.repair());
    scenario.waitUntil(
        () -> scenario.getView().record().repairs().getFirst().state() == RepairState.APPLIED);
  }

  private static RepairEntry repairJob(RescueScenario scenario, Repair repair) {
    return scenario.callLeader(leader -> leader.repairJob("job", repair));
  }
}
