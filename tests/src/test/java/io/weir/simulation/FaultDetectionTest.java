package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job continues by itself while a majority, a worker and the store are there. */
@Tag("simulation")
final class FaultDetectionTest {
  private static final long END_NANOS = TimeUnit.DAYS.toNanos(1);

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void finishesDuringAPermanentFault(PermanentFault fault) {
    for (long seed = 0; seed < 4; seed++) {
      var scenario = new RescueScenario(seed, directory.resolve("seed-" + seed));
      fault.applyTo(scenario.cluster, new Random(seed));
      // A recovery needs a leader that can use the store.
      if (fault == PermanentFault.LEADER_WITHOUT_STORE) {
        scenario.cluster.restartNode("worker-1", 100);
      }
      scenario.finishJob();
    }
  }

  @SeededTest(seedCount = 3)
  void finishesIfAWorkerCanWriteOnlySmallObjects(long seed) {
    var scenario = new RescueScenario(seed, directory);
    String rootId = scenario.getView().record().deployment().placement().workers().getFirst().id();
    scenario.cluster.nodes.get(rootId).maxObjectBytes = 16;
    scenario.finishJob();
  }

  @SeededTest(seedCount = 6)
  void finishesAfterConnectionsWereRefusedWithoutALeader(long seed) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster cluster = scenario.cluster;
    cluster.raft.loseMajority();
    long endNanos = scenario.queue.getNanos() + TimeUnit.SECONDS.toNanos(1);
    for (String id : cluster.workerIds) {
      cluster.workerIds.stream()
          .filter(peer -> !peer.equals(id))
          .forEach(peer -> cluster.nodes.get(id).refusedUntilNanos.put(peer, endNanos));
    }
    scenario.advanceClock(10_000);
    cluster.raft.electLeader();
    scenario.finishJob();
  }

  @Test
  void movesAJobWhoseWorkersAreAllSilentToOneNewWorker() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    IntStream.range(0, 3)
        .forEach(index -> cluster.nodes.get("worker-" + index).pausedUntilNanos = END_NANOS);
    ScriptedWorker added = cluster.addWorker();
    cluster.advanceClock(24_000);
    assertThat(added.getTaskCount()).isEqualTo(3);
  }

  @Test
  void reportsAndLeavesARootThatNoReplicaReaches() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    String leaderId = cluster.raft.getLeaderId();
    SimulatedCluster.COORDINATOR_IDS.forEach(
        id -> cluster.nodes.get(id).cutUntilNanos.put("worker-0", END_NANOS));
    cluster.advanceClock(6000);
    assertThat(cluster.getJob("job").stallCause())
        .isEqualTo("the leader cannot connect to worker-0");
    cluster.advanceClock(60_000);
    assertThat(cluster.raft.getLeaderId()).isEqualTo(leaderId);
    assertThat(listMemberIds(cluster)).containsExactly("worker-1", "worker-2");
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAnUnheardMemberOnceTheJobStalls(boolean stalls) throws IOException {
    var cluster = new ScriptedCluster(3);
    String jobId = cluster.submitJob("job");
    cluster.nodes.get("worker-2").cutUntilNanos.put(cluster.raft.getLeaderId(), END_NANOS);
    for (int checkpointId = 1; checkpointId <= 100; checkpointId++) {
      cluster.commitCheckpoint(jobId, checkpointId);
    }
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(1);
    assertThat(cluster.getJob("job").stallCause()).isNull();
    if (stalls) {
      cluster.advanceClock(5000);
      assertThat(cluster.getJob("job").stallCause()).contains("worker-2 does not reach");
      cluster.advanceClock(7000);
    } else {
      for (int checkpointId = 101;
          listMemberIds(cluster).size() == 3 && checkpointId < 140;
          checkpointId++) {
        cluster.commitCheckpoint(jobId, checkpointId);
      }
    }
    assertThat(listMemberIds(cluster)).containsExactly("worker-0", "worker-1");
  }

  @Test
  void reportsAttemptsThatKeepLosingWorkersBetweenCommits() throws IOException {
    var cluster = new ScriptedCluster(4);
    String jobId = cluster.submitJob("job");
    for (int index = 1; index <= 3; index++) {
      SimulatedNode starved = cluster.nodes.get("worker-" + index);
      cluster.nodes.get("worker-0").getLink(starved.getLocalAddress(), "auto");
      commitCheckpoints(cluster, jobId, 1);
      assertThat(cluster.getJob(jobId).stallCause()).isNull();
      starved.pausedUntilNanos = END_NANOS;
      cluster.advanceClock(5000);
    }
    commitCheckpoints(cluster, jobId, 1);
    assertThat(cluster.getJob(jobId).stallCause())
        .contains("keeps losing workers", "worker-3 is silent");
    commitCheckpoints(cluster, jobId, 15);
    assertThat(cluster.getJob(jobId).stallCause()).isNull();
  }

  /** The first worker of a write group stores the other members' checkpoints. */
  @Test
  void leavesAWorkerWithoutTheStoreWhileTheJobCommits() throws IOException {
    var cluster = new ScriptedCluster(3);
    String jobId = cluster.submitJob("job");
    cluster.workers.getLast().reachesStore = false;
    cluster.workers.getLast().stallCause = "a failed flush of its state";
    commitCheckpoints(cluster, jobId, 12);
    assertThat(listMemberIds(cluster)).containsExactly("worker-0", "worker-1");
  }

  @Test
  void ignoresTheProbesOfAnEarlierLeadershipPeriod() throws IOException {
    var cluster = new ScriptedCluster(3);
    String jobId = cluster.submitJob("job");
    String firstLeaderId = cluster.raft.getLeaderId();
    cluster.workers.getLast().reachesStore = false;
    cluster.advanceClock(20_000);
    assertThat(listMemberIds(cluster)).containsExactly("worker-0", "worker-1");
    while (firstLeaderId.equals(cluster.raft.getLeaderId())) {
      cluster.changeLeader();
    }
    cluster.workers.getLast().reachesStore = true;
    cluster.callLeader(leader -> leader.stopJob("job"));
    cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    assertThat(listMemberIds(cluster)).contains("worker-2");
    int attempt = cluster.getJob(jobId).record().deployment().attempt();

    while (!firstLeaderId.equals(cluster.raft.getLeaderId())) {
      commitCheckpoints(cluster, jobId, 1);
      cluster.changeLeader();
    }
    commitCheckpoints(cluster, jobId, 3);
    assertThat(cluster.getJob(jobId).record().deployment().attempt()).isEqualTo(attempt);
  }

  private static void commitCheckpoints(ScriptedCluster cluster, String jobId, int count)
      throws IOException {
    for (int index = 0; index < count; index++) {
      JobView view = cluster.getJob(jobId);
      long firstId = CheckpointIds.getFirstId(view.record().deployment().attempt());
      cluster.commitCheckpoint(jobId, Math.max(firstId, view.committedCheckpointId()) + 1);
    }
  }

  @Test
  void knowsAWorkerThatIsDownAfterAnElection() {
    var cluster = new ScriptedCluster(2);
    cluster.submitJob("job");
    cluster.nodes.get("worker-1").killNode();
    cluster.advanceClock(5000);
    String formerId = cluster.raft.getLeaderId();
    while (cluster.raft.getLeaderId().equals(formerId)) {
      cluster.changeLeader();
    }
    assertThat(cluster.queryLeader(Leader::listKnownWorkers))
        .extracting(NodeAddress::id)
        .containsExactlyInAnyOrder("worker-0", "worker-1");
  }

  /** Only the root has links to the other side, so it has the most conflicts. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void leavesTheSmallerSideOfAPartitionInOneRollback(int cutCount) {
    var cluster = new ScriptedCluster(9);
    cluster.submitJob("job");
    List<String> ids = listMemberIds(cluster);
    List<String> remainingIds = ids.subList(0, ids.size() - cutCount);
    SimulatedNode root = cluster.nodes.get(ids.getFirst());
    for (String id : ids.subList(1, ids.size())) {
      SimulatedNode node = cluster.nodes.get(id);
      root.getLink(node.getLocalAddress(), "auto");
      node.getLink(root.getLocalAddress(), "auto");
      if (!remainingIds.contains(id)) {
        root.cutUntilNanos.put(id, END_NANOS);
      }
    }
    cluster.advanceClock(100_000);
    assertThat(listMemberIds(cluster)).isEqualTo(remainingIds);
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(2);
  }

  @Test
  void keepsItsLeaderInOutagesThatAllReplicasShare() {
    var cluster = new ScriptedCluster(2);
    String leaderId = cluster.raft.getLeaderId();
    cluster.store.startErrors(20_000, 1);
    assertThat(cluster.queue.runUntil(30_000, () -> !leaderId.equals(cluster.raft.getLeaderId())))
        .isFalse();
    List.of("worker-0", "worker-1")
        .forEach(id -> cluster.nodes.get(id).pausedUntilNanos = END_NANOS);
    assertThat(cluster.queue.runUntil(30_000, () -> !leaderId.equals(cluster.raft.getLeaderId())))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plansOnAnotherWorkerIfTheFirstIsSilentOrLacksTheStore(boolean silent) {
    var cluster = new ScriptedCluster(3);
    cluster.nodes.get("worker-0").pausedUntilNanos = silent ? END_NANOS : 0;
    cluster.workers.getFirst().reachesStore = false;
    cluster.submitJob("job");
    assertThat(listMemberIds(cluster)).containsExactly("worker-1", "worker-2");
  }

  @Test
  void plansOnAnotherWorkerIfTheFirstLacksTheBroker() {
    var cluster = new ScriptedCluster(3);
    cluster.workers.getFirst().reachesConnectors = false;
    var submission =
        cluster.startOperation(
            leader -> leader.submitJob(ScriptedCluster.createSpec("job", Map.of())));
    cluster.advanceClock(60_000);
    assertThat(submission).isCompleted();
  }

  @Test
  void refusesAJobWithItsPlanErrorIfAllWorkersLackTheBroker() {
    var cluster = new ScriptedCluster(5);
    cluster.workers.forEach(worker -> worker.reachesConnectors = false);
    assertThatThrownBy(() -> cluster.submitJob("job"))
        .hasCauseInstanceOf(RefusalException.class)
        .hasMessageContaining("injected outage of the broker");
    assertThat(countConnectionChecks(cluster)).isEqualTo(3);
  }

  @Test
  void keepsTheRefusalOfAWorkerThatReachesTheBroker() {
    var cluster = new ScriptedCluster(3);
    cluster.workers.getFirst().planError = "injected missing directory";
    assertThatThrownBy(() -> cluster.submitJob("job")).hasMessageContaining("missing directory");
    assertThat(countConnectionChecks(cluster)).isEqualTo(1);
  }

  @Test
  void leavesAWorkerUntilItReachesTheBroker() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    setBrokerReachable(cluster.workers.getFirst(), false);
    cluster.advanceClock(20_000);
    assertThat(listMemberIds(cluster)).containsExactly("worker-1", "worker-2");
    assertThat(cluster.getJob("job").record().toString()).contains("worker-0 cannot connect");
    assertThat(cluster.queryLeader(Leader::listWorkers)).hasSize(3);
    cluster.advanceClock(600_000);
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(2);

    setBrokerReachable(cluster.workers.getFirst(), true);
    cluster.advanceClock(60_000);
    assertThat(listMemberIds(cluster)).contains("worker-0");
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(3);
  }

  /** The last worker has no task that uses the broker, and the broker returns for it first. */
  @Test
  void keepsItsAttemptInABrokerOutageThatAllWorkersShare() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    for (int outageMillis : List.of(3000, 20_000, 300_000)) {
      cluster.workers.forEach(worker -> setBrokerReachable(worker, false));
      cluster.workers.getLast().stallCause = null;
      cluster.advanceClock(outageMillis);
      for (ScriptedWorker worker : cluster.workers.reversed()) {
        setBrokerReachable(worker, true);
        cluster.advanceClock(15_000);
      }
    }
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(1);
    int checkCount = countConnectionChecks(cluster);
    cluster.advanceClock(60_000);
    assertThat(countConnectionChecks(cluster)).isPositive().isEqualTo(checkCount);
  }

  @SeededTest(seedCount = 3)
  void keepsItsAttemptWhileTheBrokerKeepsRestarting(long seed) {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    cluster.workers.getFirst().stallCause = "injected outage of the broker";
    var random = new Random(seed);
    for (int index = 0; index < 200; index++) {
      cluster.workers.forEach(worker -> worker.reachesConnectors = !worker.reachesConnectors);
      cluster.advanceClock(1 + random.nextInt(3000));
    }
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void keepsAStalledWorkerThatReachesTheBroker() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    cluster.workers.getFirst().stallCause = "injected corrupt batch";
    cluster.advanceClock(300_000);
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(1);
    assertThat(countConnectionChecks(cluster)).isLessThan(50);
  }

  @Test
  void usesWorkersWithoutTheBrokerOnlyIfNoOtherIsLeft() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    cluster.workers.subList(0, 2).forEach(worker -> setBrokerReachable(worker, false));
    cluster.advanceClock(60_000);
    assertThat(listMemberIds(cluster)).containsExactly("worker-2");
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(2);

    cluster.nodes.get("worker-2").killNode();
    cluster.advanceClock(120_000);
    assertThat(listMemberIds(cluster)).containsExactly("worker-0", "worker-1");
    assertThat(cluster.getJob("job").record().deployment().attempt()).isEqualTo(3);

    setBrokerReachable(cluster.workers.get(1), true);
    cluster.advanceClock(60_000);
    assertThat(listMemberIds(cluster)).containsExactly("worker-1");
  }

  private static void setBrokerReachable(ScriptedWorker worker, boolean reachable) {
    worker.reachesConnectors = reachable;
    worker.stallCause = reachable ? null : "injected outage of the broker";
  }

  private static int countConnectionChecks(ScriptedCluster cluster) {
    return cluster.workers.stream().mapToInt(worker -> worker.connectionCheckCount).sum();
  }

  @Test
  void movesAJobToTheMinorityOfWorkersThatReachesTheStore() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    cluster.workers.subList(0, 2).forEach(worker -> worker.reachesStore = false);
    cluster.advanceClock(45_000);
    assertThat(listMemberIds(cluster)).containsExactly("worker-2");
  }

  @Test
  void namesTheStoreAsTheCauseOfAStallOnlyWhileNoWorkerReachesIt() {
    var cluster = new ScriptedCluster(3);
    cluster.submitJob("job");
    cluster.workers.forEach(worker -> worker.reachesStore = false);

    cluster.advanceClock(8000);
    assertThat(cluster.getJob("job").stallCause()).startsWith("no worker can write to the store");

    cluster.workers.forEach(worker -> worker.reachesStore = true);
    cluster.advanceClock(2500);
    assertThat(cluster.getJob("job").stallCause()).startsWith("no checkpoint has committed");
  }

  @Test
  void queuesFewLargeHeartbeatsForASilentCoordinator() {
    var cluster = new ScriptedCluster(1);
    cluster.callLeader(
        leader ->
            leader.submitJob(ScriptedCluster.createSpec("job", Map.of()).withParallelism(100)));
    cluster.advanceClock(2000);
    SimulatedNode follower = cluster.nodes.get("coordinator-3");
    var heartbeatCount = new AtomicInteger();
    follower.messageListener =
        message -> heartbeatCount.addAndGet(message[0] == Network.COORDINATOR_PROTOCOL ? 1 : 0);
    follower.pausedUntilNanos = cluster.queue.getNanos() + TimeUnit.SECONDS.toNanos(100);
    cluster.advanceClock(100_300);
    int queuedCount = heartbeatCount.get();
    assertThat(queuedCount).isLessThan(5);
    cluster.advanceClock(3000);
    assertThat(heartbeatCount).hasValueGreaterThan(queuedCount);
  }

  @Test
  void refusesTheSecondOfTwoDrainsThatLeaveNoWorker() {
    var cluster = new ScriptedCluster(2);
    assertThatThrownBy(
            () ->
                cluster.queryLeader(
                    leader ->
                        leader.setDrained(Set.of("worker-0"), true)
                            == leader.setDrained(Set.of("worker-1"), true)))
        .hasMessageContaining("no other worker can take the tasks of worker-1");
  }

  @Test
  void ignoresADrainThatArrivesAfterAnElection() {
    var cluster = new ScriptedCluster(2);
    String formerId = cluster.raft.getLeaderId();
    cluster
        .nodes
        .get(formerId)
        .cutUntilNanos
        .put("worker-0", cluster.queue.getNanos() + TimeUnit.SECONDS.toNanos(2));
    assertThat(cluster.<Boolean>queryLeader(leader -> leader.setDrained(Set.of("worker-0"), true)))
        .isFalse();
    while (cluster.raft.getLeaderId().equals(formerId)) {
      cluster.raft.electLeader();
    }
    cluster.advanceClock(10_000);
    assertThat(cluster.queryLeader(Leader::listExclusions)).isEmpty();
  }

  @Test
  void acceptsAJobIfAnotherWorkerEndsDuringItsPlanning() {
    var cluster = new ScriptedCluster(2);
    cluster.submitJob("earlier");
    cluster.nodes.get("worker-0").pausedUntilNanos =
        cluster.queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(1500);
    cluster.queue.scheduleAfterMillis(300, cluster.nodes.get("worker-1")::killNode);
    cluster.submitJob("job");
    assertThat(listMemberIds(cluster)).containsExactly("worker-0");
  }

  private static List<String> listMemberIds(ScriptedCluster cluster) {
    return cluster.getJob("job").record().deployment().placement().workers().stream()
        .map(NodeAddress::id)
        .toList();
  }
}
