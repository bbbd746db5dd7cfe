package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * A leader gets SIGTERM or is replaced while a drain moves a job, as when Kubernetes replaces all
 * pods.
 */
@Tag("simulation")
final class LeaderStopTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 3)
  void finishesTheTransitionInProgress(long seed) {
    changeLeaderDuringMove(seed, true);
  }

  @SeededTest(seedCount = 5)
  void continuesTheTransitionOfAReplacedLeader(long seed) {
    changeLeaderDuringMove(seed, false);
  }

  private void changeLeaderDuringMove(long seed, boolean stopsInOrder) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster cluster = scenario.cluster;
    var _ = cluster.addWorker();
    scenario.advanceClock(2000);
    RegionRecord before = cluster.getLastRecord();
    String workerId = before.deployment().placement().workers().getFirst().id();
    scenario.callLeader(
        leader -> CompletableFuture.completedFuture(leader.setDrained(Set.of(workerId), true)));
    String leaderId = cluster.raft.getLeaderId();
    ReplicatedState state = cluster.coordinatorServices.get(leaderId).state();
    assertThat(
            scenario.queue.runUntil(20_000, () -> state.getRegion(before.getRegionId()).fenced()))
        .isTrue();

    if (stopsInOrder) {
      CompletableFuture<?> stopped = cluster.coordinators.get(leaderId).stopLeading();
      assertThat(scenario.queue.runUntil(2000, stopped::isDone)).isTrue();
      assertThat(state.getRegion(before.getRegionId()).fenced()).isFalse();
    }
    cluster.restartNode(leaderId, 1000);
    cluster.raft.electLeaderAmong(
        SimulatedCluster.COORDINATOR_IDS.stream().filter(id -> !id.equals(leaderId)).toList());

    scenario.finishJob();
    assertThat(cluster.getLastRecord().deployment().attempt())
        .isGreaterThan(before.deployment().attempt());
    assertThat(cluster.getLastRecord().errors()).isEmpty();
  }
}
