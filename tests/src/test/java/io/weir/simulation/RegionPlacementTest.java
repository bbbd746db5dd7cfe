package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectContent;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real coordinators against scripted workers, with a wide and a small region. */
@Tag("simulation")
final class RegionPlacementTest {
  private final EventQueue queue = new EventQueue(new Random(1));
  private final Map<String, SimulatedNode> nodes = new TreeMap<>();
  private final Map<String, Coordinator> coordinators = new TreeMap<>();
  private final Map<String, ScriptedWorker> workers = new TreeMap<>();
  private final MemoryStore store = new MemoryStore(() -> {});
  private final SimulatedRaft raft =
      new SimulatedRaft(
          queue, SimulatedCluster.COORDINATOR_IDS, (_, committed) -> this.state = committed);
  private ReplicatedState state;

  /** Gives the TCP host of each host label. */
  private UnaryOperator<String> tcpHosts = UnaryOperator.identity();

  /** Gives the zone of each host label. */
  private UnaryOperator<String> zones = _ -> NodeAddress.NO_ZONE;

  private long heapBytes = 1L << 30;
  private boolean usesStandby = true;

  @Test
  void spreadsAWideRegionOverTheZonesAndKeepsASmallOneInOne() {
    assignZones(4);
    submitJob(12, 1, 3, Map.of(ScriptedWorker.REGION_PARAMETER, "8"));

    assertThat(listZones(false)).containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
    assertThat(listZones(true)).hasSize(2).containsOnly(listZones(true).getFirst());
  }

  @Test
  void movesASmallRegionOutOfTheZoneOfItsLostWorker() {
    assignZones(3);
    startJob(9, 1, 60, 2);
    for (int count = 0; count < 4; count++) {
      NodeAddress lost = getSmallWorker();
      nodes.get(lost.id()).killNode();
      advanceClock(40_000);
      assertThat(getSmallWorker().zone()).isNotEqualTo(lost.zone());
    }
  }

  private void assignZones(int hostsPerZone) {
    zones = host -> "zone-" + Integer.parseInt(host.substring("host-".length())) / hostsPerZone;
  }

  private List<String> listZones(boolean declared) {
    return getDeployment(declared).placement().workers().stream().map(NodeAddress::zone).toList();
  }

  @ParameterizedTest
  @CsvSource({"1024, 2", "32, 2", "24, 4", "16, 8"})
  void keepsASmallRegionWithinTheHeapsOfItsWorkers(long heapMib, int expectedWorkerCount) {
    heapBytes = heapMib << 20;
    submitJob(10, 3, 60, Map.of(ScriptedWorker.REGION_PARAMETER, "8"));
    assertThat(getDeployment(true).placement().workers()).hasSize(expectedWorkerCount);

    workers.values().forEach(worker -> worker.load.nanosPerRecord = 10);
    advanceClock(400_000);
    assertThat(getDeployment(true).placement().workers()).hasSize(expectedWorkerCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 7", "false, 14", "true, 14"})
  void keepsItsAttemptsDuringAOneWayPartitionOfTheCoordinators(
      boolean cutsMostWorkers, int durationSeconds) {
    startJob(4, 1, 60, 2);
    advanceClock(30_000);
    List<Deployment> expected = List.of(getDeployment(false), getDeployment(true));
    List<NodeAddress> members = expected.getFirst().placement().workers();
    for (String coordinatorId : SimulatedCluster.COORDINATOR_IDS) {
      for (NodeAddress worker : cutsMostWorkers ? members : List.of(members.getLast())) {
        nodes
            .get(coordinatorId)
            .cutUntilNanos
            .put(worker.id(), queue.getNanos() + TimeUnit.SECONDS.toNanos(durationSeconds));
      }
    }
    advanceClock(40_000);
    assertThat(List.of(getDeployment(false), getDeployment(true))).isEqualTo(expected);
  }

  @Test
  void movesRarelyIfTheRegionStarvesEachOfItsWorkers() {
    startJob(30, 1, 60, 2);
    int moveCount = 0;
    for (int second = 0; second < 120; second++) {
      NodeAddress worker = getSmallWorker();
      starveWorkers(List.of(worker.id()), 100, 1000);
      moveCount += getSmallWorker().equals(worker) ? 0 : 1;
    }
    assertThat(moveCount).isBetween(4, 5);

    advanceClock(200_000);
    NodeAddress worker = getSmallWorker();
    starveWorkers(List.of(worker.id()), 100, 4000);
    assertThat(getSmallWorker()).isNotEqualTo(worker);
  }

  @ParameterizedTest
  @CsvSource({"2000, 1", "2100, 0"})
  void refusesTasksThatExceedTheWorkersHeap(int parallelism, int expectedJobCount) {
    heapBytes = 64L << 20;
    submitJob(2, 1, parallelism, Map.of());
    assertThat(workers.values().stream().mapToInt(ScriptedWorker::getTaskCount).sum())
        .isEqualTo(expectedJobCount * parallelism);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 30, 32", "5, 1, 15, 2", "2, 2, 20, 2", "4, 4, 4, 2"})
  void reservesAWorkerFromThreeWorkersOn(
      int hostCount, int workersPerHost, int expectedTaskCount, int expectedSmallWorkerTaskCount) {
    startJob(hostCount, workersPerHost, 60, 2);

    workers.forEach(
        (id, worker) ->
            assertThat(worker.getTaskCount())
                .as(id)
                .isEqualTo(
                    id.equals(getSmallWorker().id())
                        ? expectedSmallWorkerTaskCount
                        : expectedTaskCount));
    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @Test
  void reservesTheNewHostOnlyAfterTheSmallRegionHasCaughtUp() {
    startJob(6, 3, 152, 2);
    NodeAddress first = getSmallWorker();
    assertThat(listTaskCounts(first.hostLabel())).containsExactlyInAnyOrder(1, 1, 2);
    assertThat(listTaskCounts("host-0")).containsOnly(10);

    nodes.get(first.id()).killNode();
    advanceClock(1000);
    assertThat(getSmallWorker().hostLabel()).isNotEqualTo(first.hostLabel());
    advanceClock(3500);
    assertThat(getDeployment(false).attempt()).isEqualTo(1);
    advanceClock(3000);
    assertThat(listTaskCounts(getSmallWorker().hostLabel())).containsExactlyInAnyOrder(1, 1, 2);
    assertStablePlacement();
  }

  @Test
  void recoversOnAWorkerThatHasNotJustStarted() {
    startJob(5, 1, 60, 2);
    NodeAddress first = getSmallWorker();
    startWorker("worker-9", "host-9");
    advanceClock(10_000);
    nodes.get(first.id()).killNode();
    advanceClock(1000);
    assertThat(getSmallWorker().id()).isNotIn(first.id(), "worker-9");
  }

  @Test
  void keepsTheTasksOfALostWorkerOffTheReservedOne() {
    startJob(2, 2, 60, 2);
    nodes.get("worker-0").killNode();
    advanceClock(2000);

    assertThat(Stream.of(1, 2, 3).map(index -> workers.get("worker-" + index).getTaskCount()))
        .containsExactly(30, 30, 2);
    assertThat(getDeployment(true).attempt()).isEqualTo(1);
    assertStablePlacement();
  }

  @Test
  void toleratesPausesOfOneSecondAndLeavesASilentWorkerWithinTwoWithoutAStandby() {
    usesStandby = false;
    startJob(5, 1, 60, 2);
    NodeAddress first = getSmallWorker();
    for (int index = 0; index < 50; index++) {
      pauseNode(first.id(), 1050);
      advanceClock(3000 + 7 * index);
    }
    assertThat(listAttempts()).containsExactly(1, 1);

    pauseNode(first.id(), 20_000);
    advanceClock(2000);
    assertThat(getSmallWorker()).isNotEqualTo(first);
    assertThat(getDeployment(false).attempt()).isEqualTo(1);
  }

  @Test
  void movesNothingAfterAPauseOfTheLeader() {
    startJob(5, 1, 60, 2);
    for (int pauseMillis = 1000; pauseMillis < 6000; pauseMillis += 130) {
      pauseNode(raft.getLeaderId(), pauseMillis);
      advanceClock(10_000);
    }
    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void avoidsAStarvedWorkerUntilItRunsNormally(int periodMillis) {
    startJob(5, 1, 60, 2);
    NodeAddress first = getSmallWorker();
    starveWorkers(List.of(first.id()), periodMillis, 4000);
    assertThat(getSmallWorker()).isNotEqualTo(first);
    int attempt = getDeployment(true).attempt();

    starveWorkers(List.of(first.id()), periodMillis, 90_000);
    assertThat(workers.get(first.id()).getTaskCount()).isZero();
    advanceClock(45_000);
    assertThat(workers.get(first.id()).getTaskCount()).isEqualTo(15);
    assertThat(getDeployment(true).attempt()).isEqualTo(attempt);
  }

  @Test
  void movesBothRegionsOffAStarvedHost() {
    startJob(6, 3, 152, 2);
    String hostLabel = getSmallWorker().hostLabel();

    starveWorkers(listWorkerIds(hostLabel), 100, 10_000);

    assertThat(listTaskCounts(hostLabel)).containsOnly(0);
  }

  @Test
  void movesNothingWhileAllWorkersAreStarved() {
    startJob(5, 1, 60, 2);
    starveWorkers(workers.keySet(), 100, 60_000);

    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @Test
  void movesNothingWhileAnOverloadedMachineStallsItsWorkersInTurn() {
    tcpHosts = _ -> "127.0.0.1";
    startJob(3, 1, 60, 2);
    for (String id : workers.keySet()) {
      starveWorkers(List.of(id), 500, 2500);
      advanceClock(5000);
      pauseNode(id, 2000);
      advanceClock(7000);
    }

    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @Test
  void movesNothingWhileSeveralHostsStarveOnTheSameProcessors() {
    tcpHosts = label -> label.replace("host-", "127.0.1.");
    startJob(8, 1, 60, 2);
    NodeAddress first = getSmallWorker();

    nodes.get("worker-1").pausesBriefly = true;
    starveWorkers(List.of("worker-1"), 100, 4000);
    starveWorkers(List.of(first.id(), "worker-1"), 100, 10_000);
    assertThat(listAttempts()).containsExactly(1, 1);

    advanceClock(12_000);
    starveWorkers(List.of(first.id()), 100, 1500);
    assertThat(getSmallWorker()).isNotEqualTo(first);
  }

  @Test
  void movesNothingWhileAnotherMemberStallsOnTheSameProcessors() {
    tcpHosts = label -> label.replace("host-", "127.0.1.");
    submitJob(
        8,
        1,
        60,
        Map.of(
            ScriptedWorker.REGION_PARAMETER, "4", RuntimeParameters.SMALL_REGION_MIN_WORKERS, "2"));
    advanceClock(30_000);
    List<NodeAddress> members = getDeployment(true).placement().workers();

    for (int second = 0; second < 10; second++) {
      pauseNode(members.getLast().id(), 400);
      starveWorkers(List.of(members.getFirst().id()), 100, 1000);
    }

    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @Test
  void leavesAPersistentlyStarvedOrSilentWorkerOfTheOnlyMachine() {
    tcpHosts = _ -> "127.0.0.1";
    startJob(5, 1, 60, 2);
    NodeAddress first = getSmallWorker();
    starveWorkers(List.of(first.id()), 100, 6000);
    NodeAddress second = getSmallWorker();
    assertThat(second).isNotEqualTo(first);

    advanceClock(30_000);
    pauseNode(second.id(), 20_000);
    advanceClock(3500);
    assertThat(getSmallWorker()).isNotEqualTo(second);
  }

  @Test
  void movesNothingToMachinesThatWereJustStarved() {
    startJob(5, 1, 60, 2);
    String smallId = getSmallWorker().id();
    List<String> otherIds = workers.keySet().stream().filter(id -> !id.equals(smallId)).toList();
    for (int index = 0; index < 10; index++) {
      starveWorkers(otherIds, 500, 2000);
      starveWorkers(List.of(smallId), 500, 2000);
    }

    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @Test
  void scalesWithTheLoadInOneStepUpToOneThreadPerTask() {
    startJob(12, 1, 88, 4);
    assertThat(getDeployment(true).placement().workers()).hasSize(1);

    workers.values().forEach(worker -> worker.load.nanosPerRecord *= 9);
    advanceClock(6000);
    assertThat(listAttempts()).containsExactly(1, 1);
    advanceClock(6000);
    assertThat(getDeployment(true).placement().workers()).hasSize(4);
    workers.values().forEach(worker -> worker.load.nanosPerRecord = 5000);
    advanceClock(50_000);
    assertThat(getDeployment(true).attempt()).isEqualTo(2);
    assertThat(getDeployment(true).placement().workers())
        .hasSize(4)
        .doesNotContainAnyElementsOf(getDeployment(false).placement().workers());
    assertStablePlacement();

    workers.values().forEach(worker -> worker.load.nanosPerRecord = 500);
    advanceClock(700_000);
    assertThat(getDeployment(true).placement().workers()).hasSize(1);
    assertThat(getDeployment(false).placement().workers()).hasSize(11);
  }

  @Test
  void scalesOutWhileIdleSourcesFallBehindAndKeepsThoseWorkers() {
    startJob(12, 1, 88, 4);
    for (ScriptedWorker worker : workers.values()) {
      worker.load.nanosPerRecord = 100;
      worker.load.maxReadRate = 3.2 * ScriptedLoad.RECORDS_PER_SECOND;
    }
    advanceClock(40_000);
    assertThat(getDeployment(true).placement().workers()).hasSize(2);
    int attempt = getDeployment(true).attempt();
    advanceClock(400_000);
    assertThat(getDeployment(true).attempt()).isEqualTo(attempt);
  }

  @Test
  void keepsTheConfiguredLeastWorkerCount() {
    submitJob(
        12,
        1,
        88,
        Map.of(
            ScriptedWorker.REGION_PARAMETER, "4", RuntimeParameters.SMALL_REGION_MIN_WORKERS, "3"));
    workers.values().forEach(worker -> worker.load.nanosPerRecord = 100);
    advanceClock(400_000);
    assertThat(getDeployment(true).placement().workers()).hasSize(3);
    assertThat(listAttempts()).containsExactly(1, 1);
  }

  @Test
  void scalesWithinOneMachineOnlyWhileItsThreadsGetCpuTime() {
    tcpHosts = _ -> "127.0.0.1";
    startJob(6, 1, 60, 2);
    ScriptedLoad load = workers.get(getSmallWorker().id()).load;
    load.cpuShare = 0.1;
    advanceClock(60_000);
    assertThat(listAttempts()).containsExactly(1, 1);

    load.cpuShare = 1;
    load.nanosPerRecord *= 10;
    advanceClock(30_000);
    assertThat(getDeployment(true).placement().workers()).hasSize(2);
  }

  @Test
  void removesASmallRegionWithOneRollback() throws IOException {
    startJob(5, 1, 60, 2);
    updateParameters(Map.of());
    assertThat(getDeployment(false).placement().workers()).hasSize(5);
  }

  private void updateParameters(Map<String, String> parameters) throws IOException {
    int attempt = getDeployment(false).attempt();
    var update =
        coordinators
            .get(raft.getLeaderId())
            .callLeader(leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
    for (int round = 0; round < 10 && !update.isDone(); round++) {
      advanceClock(200);
      for (ScriptedWorker worker : workers.values()) {
        worker.commitAlignedCheckpoints(store);
      }
    }
    advanceClock(60_000);
    assertThat(update).isCompleted();
    assertThat(getDeployment(false).attempt()).isEqualTo(attempt + 1);
  }

  private void submitJob(
      int hostCount, int workersPerHost, int parallelism, Map<String, String> parameters) {
    for (String id : SimulatedCluster.COORDINATOR_IDS) {
      var node = new SimulatedNode(queue, nodes, new CreditLedger(queue), id, id);
      var replica = new ReplicatedState();
      coordinators.put(
          id,
          new Coordinator(
              new Coordinator.Services(
                  node, node, raft.openReplica(node, replica), replica, new JobStore(store))));
    }
    for (int index = 0; index < hostCount * workersPerHost; index++) {
      startWorker("worker-" + index, "host-" + index / workersPerHost);
    }
    advanceClock(1000);
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), parallelism);
    var _ = coordinators.get(raft.getLeaderId()).callLeader(leader -> leader.submitJob(spec));
    advanceClock(2000);
  }

  private void startJob(int hostCount, int workersPerHost, int parallelism, int smallParallelism) {
    submitJob(
        hostCount,
        workersPerHost,
        parallelism,
        Map.of(
            ScriptedWorker.REGION_PARAMETER,
            Integer.toString(smallParallelism),
            RuntimeParameters.STANDBY,
            Boolean.toString(usesStandby)));
    try {
      store.putObject(
          StoreLayout.getCheckpointObject(getDeployment(true).job().id(), 1, 0),
          ObjectContent.wrapBytes(new byte[0]));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    workers.get(getSmallWorker().id()).proposeCommit(1);
    advanceClock(30_000);
  }

  private void startWorker(String id, String hostLabel) {
    workers.put(
        id,
        new ScriptedWorker(
            new SimulatedNode(
                queue,
                nodes,
                new CreditLedger(queue),
                id,
                hostLabel,
                zones.apply(hostLabel),
                Release.CURRENT,
                Map.of("tcp", tcpHosts.apply(hostLabel) + ":" + (7000 + workers.size()))),
            SimulatedCluster.COORDINATOR_IDS));
    workers.get(id).heapBytes = heapBytes;
  }

  private void assertStablePlacement() {
    List<Integer> attempts = listAttempts();
    raft.electLeader();
    advanceClock(60_000);
    assertThat(listAttempts()).isEqualTo(attempts);
  }

  private void starveWorkers(Collection<String> ids, int periodMillis, int durationMillis) {
    for (int delayMillis = 0; delayMillis < durationMillis; delayMillis += periodMillis) {
      queue.scheduleAfterMillis(
          delayMillis, () -> ids.forEach(id -> pauseNode(id, periodMillis * 9 / 10)));
    }
    advanceClock(durationMillis);
  }

  private void pauseNode(String id, int durationMillis) {
    nodes.get(id).pausedUntilNanos =
        queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
  }

  private Deployment getDeployment(boolean declared) {
    return state.listRegions().stream()
        .map(job -> job.record().deployment())
        .filter(deployment -> deployment.job().region().isDeclared() == declared)
        .findFirst()
        .orElseThrow();
  }

  private NodeAddress getSmallWorker() {
    List<NodeAddress> members = getDeployment(true).placement().workers();
    assertThat(members).hasSize(1);
    return members.getFirst();
  }

  private List<Integer> listAttempts() {
    return List.of(getDeployment(false).attempt(), getDeployment(true).attempt());
  }

  private List<String> listWorkerIds(String hostLabel) {
    return workers.keySet().stream()
        .filter(id -> nodes.get(id).getLocalAddress().hostLabel().equals(hostLabel))
        .toList();
  }

  private List<Integer> listTaskCounts(String hostLabel) {
    return listWorkerIds(hostLabel).stream().map(id -> workers.get(id).getTaskCount()).toList();
  }

  private void advanceClock(int millis) {
    queue.runUntil(millis, () -> false);
  }
}
