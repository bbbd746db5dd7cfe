package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the real coordinators against workers that lack processors, or fetch too slowly. */
@Tag("simulation")
final class OverloadSimulationTest {
  @SeededTest(seedCount = 10)
  void settlesUnderAConstantDisturbance(long seed) {
    LoadScenario.checkSettling(seed);
  }

  @Test
  void reportsTheMissingCoresOfAShortageEverywhere() {
    var scenario = new LoadScenario(9, 24, 1);
    assertThat(scenario.getMainRegion().missingCores()).isZero();

    // The 24 tasks need 13.2 cores, and their workers have 8.
    scenario.updateLoads(load -> load.nanosPerRecord = 5500);
    scenario.cluster.advanceClock(60_000);
    assertThat(scenario.getMainRegion().missingCores()).isEqualTo(6);
    assertThat(scenario.getSmallRegion().missingCores()).isZero();

    scenario.updateLoads(load -> load.nanosPerRecord = 1000);
    scenario.cluster.advanceClock(15_000);
    assertThat(scenario.getMainRegion().missingCores()).isZero();
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void movesNothingForALagThatWillBeGoneSooner() {
    var scenario = new LoadScenario(9, 24, 4);
    scenario.updateLoads(load -> load.inputFactors = _ -> 8);
    scenario.cluster.advanceClock(2000);
    scenario.updateLoads(load -> load.inputFactors = _ -> 1);
    scenario.cluster.advanceClock(60_000);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void addsNoWorkerToABusyRegionThatKeepsUp() {
    var scenario = new LoadScenario(9, 24, 4);
    scenario.listWorkers(scenario.getSmallRegion()).getFirst().load.cpuShare = 0.42;
    scenario.cluster.advanceClock(60_000);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void addsNoWorkerForOneHotPartition() {
    var scenario = new LoadScenario(9, 24, 4);
    scenario.listWorkers(scenario.getSmallRegion()).getFirst().load.inputFactors =
        task -> task == 0 ? 100 : 0.1;
    scenario.cluster.advanceClock(60_000);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    // The regions share the processors.
    "2, 0.15, Infinity, true",
    // They share the brokers.
    "5, 1, 100000, true",
    // The declared region is alone on its machine.
    "3, 0.15, Infinity, false",
    // It waits for processors, and keeps up.
    "2, 0.5, Infinity, false"
  })
  void throttlesMainWhileADeclaredRegionLagsForWhatTheyShare(
      int workerCount, double cpuShare, double maxReadRate, boolean expectsThrottle) {
    var scenario = new LoadScenario(workerCount, 2 * workerCount, 2);
    List<ScriptedWorker> mainWorkers = scenario.listWorkers(scenario.getMainRegion());
    ScriptedLoad small = scenario.listWorkers(scenario.getSmallRegion()).getFirst().load;
    small.cpuShare = cpuShare;
    small.maxReadRate = maxReadRate;
    scenario.cluster.advanceClock(2000);
    assertThat(mainWorkers)
        .allMatch(
            worker ->
                expectsThrottle && (cpuShare == 1 || worker.load.equals(small))
                    ? worker.load.throttleShare < 0.05
                    : worker.load.throttleShare == 1);
    assertThat(mainWorkers).allMatch(worker -> worker.load.throttleShare > 0.005);

    small.cpuShare = 1;
    small.maxReadRate = Double.POSITIVE_INFINITY;
    scenario.cluster.advanceClock(15_000);
    assertThat(mainWorkers).allMatch(worker -> worker.load.throttleShare == 1);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1500, 1500", "12000, 10000"})
  void releasesMainInAsMuchTimeAsTheLagHasLasted(int lagMillis, int expectedMillis) {
    // A region of one task cannot grow.
    var scenario = new LoadScenario(2, 4, 1);
    ScriptedLoad shared = scenario.listWorkers(scenario.getSmallRegion()).getFirst().load;
    shared.cpuShare = 0.06;
    scenario.cluster.advanceClock(lagMillis);
    assertThat(shared.throttleShare).isLessThan(0.2);

    shared.cpuShare = 1;
    shared.nanosPerRecord = 1;
    long startMillis = scenario.cluster.queue.getMillis();
    scenario.cluster.queue.runUntil(60_000, () -> shared.throttleShare == 1);
    assertThat(scenario.cluster.queue.getMillis() - startMillis)
        .isBetween(expectedMillis / 3L, expectedMillis * 3L / 2);
  }

  @Test
  void addsTheSmallRegionsWorkerToMainOnlyOnceThatHelps() {
    var scenario = new LoadScenario(4, 6, 1);
    ScriptedWorker reserved = scenario.listWorkers(scenario.getSmallRegion()).getFirst();
    scenario.updateLoads(load -> load.nanosPerRecord = 500);
    scenario.getMainRegion().record().deployment().placement().workers().stream()
        .skip(1)
        .forEach(lost -> scenario.cluster.nodes.get(lost.id()).killNode());
    scenario.cluster.advanceClock(60_000);
    assertThat(scenario.listWorkers(scenario.getMainRegion())).hasSize(1).doesNotContain(reserved);

    scenario.listWorkers(scenario.getMainRegion()).getFirst().load.nanosPerRecord = 2000;
    scenario.cluster.advanceClock(90_000);
    assertThat(scenario.listWorkers(scenario.getMainRegion())).contains(reserved);
  }

  @Test
  void throttlesNoFetchesForARegionThatIsCatchingUp() {
    var scenario = new LoadScenario(5, 10, 2);
    ScriptedLoad main = scenario.listWorkers(scenario.getMainRegion()).getFirst().load;
    ScriptedLoad small = scenario.listWorkers(scenario.getSmallRegion()).getFirst().load;
    small.maxReadRate = 300_000;
    small.inputFactors = _ -> 10;
    scenario.cluster.advanceClock(250);
    small.inputFactors = _ -> 1;
    for (int count = 0; count < 100; count++) {
      scenario.cluster.advanceClock(100);
      assertThat(main.throttleShare).isEqualTo(1);
    }
  }

  @Test
  void keepsAThrottleThatFreesFetches() {
    var scenario = new LoadScenario(5, 10, 2);
    ScriptedLoad main = scenario.listWorkers(scenario.getMainRegion()).getFirst().load;
    ScriptedLoad small = scenario.listWorkers(scenario.getSmallRegion()).getFirst().load;
    for (int count = 0; count < 80; count++) {
      small.maxReadRate = main.throttleShare < 1 ? 205_000 : 50_000;
      scenario.cluster.advanceClock(100);
    }
    assertThat(main.throttleShare).isLessThan(0.05);
  }

  @Test
  void endsAThrottleUnderWhichTheFetchesStillFallBehind() {
    var scenario = new LoadScenario(5, 10, 2);
    ScriptedLoad main = scenario.listWorkers(scenario.getMainRegion()).getFirst().load;
    // The declared region has a quota of its own, however many workers it gets.
    scenario.updateLoads(load -> load.maxReadRate = 50_000);
    int throttledSeconds = 0;
    for (int second = 0; second < 300; second++) {
      scenario.cluster.advanceClock(1000);
      throttledSeconds += main.throttleShare < 0.1 ? 1 : 0;
    }
    assertThat(throttledSeconds).isBetween(5, 20);
  }

  @Test
  void keepsALeaderOnceTheLeadershipHasStarvedEachReplica() {
    var scenario = new LoadScenario(5, 12, 2);
    SimulatedRaft raft = scenario.cluster.raft;
    int handoverCount = 0;
    for (int count = 0; count < 300; count++) {
      String leaderId = raft.getLeaderId();
      scenario.cluster.starveNode(leaderId, 200);
      handoverCount += raft.getLeaderId().equals(leaderId) ? 0 : 1;
    }
    assertThat(handoverCount).isEqualTo(2);
  }

  @Test
  void leavesAStarvedWorkerOfAWideRegionOnlyIfThatLasts() {
    var scenario = new LoadScenario(5, 12, 2);
    scenario.cluster.starveNode("worker-1", 10_000);
    scenario.cluster.advanceClock(5000);
    assertThat(scenario.getAttempt()).isEqualTo(1);

    scenario.cluster.starveNode("worker-1", 30_000);
    assertThat(scenario.cluster.workers.get(1).getTaskCount()).isZero();
  }

  @Test
  void withdrawsAMoveWhoseBottleneckEndsDuringItsPreparation() throws IOException {
    var scenario = new LoadScenario(5, 12, 2);
    Deployment main = scenario.getMainRegion().record().deployment();
    scenario.cluster.commitCheckpoint(main.job().id(), CheckpointIds.getFirstId(main.attempt()));
    scenario.cluster.workers.forEach(worker -> worker.warmUpMillis = 25_000);
    ScriptedWorker slow = scenario.listWorkers(scenario.getMainRegion()).getFirst();
    slow.load.cpuShare = 0.2;
    scenario.cluster.advanceClock(40_000);
    assertThat(scenario.getAttempt()).isEqualTo(1);

    slow.load.cpuShare = 1;
    slow.load.nanosPerRecord = 1;
    scenario.cluster.advanceClock(60_000);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void keepsAWideRegionOnAWorkerThatAnotherJobHasLeftAsStarved() {
    var scenario = new LoadScenario(9, 24, 2);
    ScriptedCluster cluster = scenario.cluster;
    // The other job's small region then avoids this worker.
    scenario.listWorkers(scenario.getSmallRegion()).getFirst().load.cpuShare = 0.5;
    cluster.advanceClock(4000);
    cluster.callLeader(
        leader ->
            leader.submitJob(
                ScriptedCluster.createSpec("other", Map.of(ScriptedWorker.REGION_PARAMETER, "2"))));
    cluster.advanceClock(15_000);
    ScriptedWorker starved =
        scenario.listWorkers(cluster.getJob("other").listRegions().getLast()).getFirst();
    assertThat(scenario.listWorkers(scenario.getMainRegion())).contains(starved);

    cluster.starveNode("worker-" + cluster.workers.indexOf(starved), 4000);
    cluster.advanceClock(90_000);
    assertThat(scenario.listWorkers(cluster.getJob("other").listRegions().getLast()))
        .doesNotContain(starved);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void passesTheLeadershipFromAStarvedReplicaEachTimeItIsElected() {
    var scenario = new LoadScenario(5, 12, 2);
    SimulatedRaft raft = scenario.cluster.raft;
    String starvedId = raft.getLeaderId();
    for (int count = 0; count < 3; count++) {
      while (!raft.getLeaderId().equals(starvedId)) {
        raft.electLeader();
      }
      scenario.cluster.starveNode(starvedId, 3000);
      assertThat(raft.getLeaderId()).isNotEqualTo(starvedId);
    }
    String successorId = raft.getLeaderId();
    scenario.cluster.starveNode(starvedId, 30_000);
    assertThat(raft.getLeaderId()).isEqualTo(successorId);
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void keepsAStarvedLeaderWhileItsFollowersStallToo() {
    var scenario = new LoadScenario(5, 12, 2);
    ScriptedCluster cluster = scenario.cluster;
    String leaderId = cluster.raft.getLeaderId();
    for (int count = 0; count < 200; count++) {
      long endNanos = cluster.queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(90);
      SimulatedCluster.COORDINATOR_IDS.forEach(
          id -> cluster.nodes.get(id).pausedUntilNanos = endNanos);
      cluster.advanceClock(100);
      assertThat(cluster.raft.getLeaderId()).isEqualTo(leaderId);
    }
  }

  @Test
  void waitsLongerForAWorkerAfterEachAbsence() {
    var scenario = new LoadScenario(5, 12, 2);
    ScriptedCluster cluster = scenario.cluster;
    ScriptedWorker worker = cluster.workers.get(1);
    var waitSeconds = new ArrayList<Long>();
    for (int count = 0; count < 4; count++) {
      cluster
          .nodes
          .get("worker-0")
          .getLink(cluster.nodes.get("worker-1").getLocalAddress(), "auto");
      cluster.nodes.get("worker-1").pausedUntilNanos =
          cluster.queue.getNanos() + TimeUnit.SECONDS.toNanos(60);
      cluster.advanceClock(61_000);
      assertThat(worker.getTaskCount()).isZero();
      long startMillis = cluster.queue.getMillis();
      cluster.queue.runUntil(200_000, () -> worker.getTaskCount() > 0);
      waitSeconds.add(Math.round((cluster.queue.getMillis() - startMillis) / 10_000.0) * 10);
    }
    assertThat(waitSeconds).containsExactly(10L, 20L, 40L, 80L);
  }
}
