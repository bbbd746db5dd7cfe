package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.leader.ReplicaWarmUp;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.net.NodeAddress;
import io.weir.simulation.SimulatedCheckpointLogs.Loss;
import io.weir.state.checkpoint.CheckpointReferences;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs whose declared regions append their checkpoints to a log. */
@Tag("simulation")
final class CheckpointLogSimulationTest {
  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private int consolidationInterval;

  @SeededTest(seedCount = 40)
  void keepsPromisesUnderFaults(long seed) {
    new Simulation(seed, directory, RegionJob::new).runWithCheckpointLog();
  }

  @SeededTest(seedCount = 20)
  void commitsThroughAnOutageOfTheStore(long seed) {
    new Simulation(seed, directory, RegionJob::new).runWithStoreOutage();
  }

  @SeededTest(seedCount = 12)
  void commitsThroughAnOutageThatFollowsAFailedAppend(long seed) {
    startJobWithAmpleMemory(seed);
    cluster.checkpointLogs.failsNextAppend = true;
    assertThat(queue.runUntil(3000, () -> !cluster.checkpointLogs.failsNextAppend)).isTrue();
    var written = new AtomicBoolean();
    String prefix = StoreLayout.getCheckpointPrefix(getRegion().job().id());
    cluster.store.writeListener = name -> written.compareAndSet(false, name.startsWith(prefix));
    assertThat(queue.runUntil(3000, written::get)).isTrue();
    queue.runUntil(queue.random.nextInt(3), () -> false);

    cluster.store.startErrors(Integer.MAX_VALUE, 1);

    checkRegionPublishesAllOutput();
    cluster.store.startErrors(0, 1);
    restartWorkers();
    finishJob();
  }

  @Test
  @ExpectedFailure(value = "withdrawn-log-awaits-store", message = "output during the outage")
  void commitsThroughAnOutageThatBeginsWhileTheLogIsUnreachable() {
    startJobWithAmpleMemory(0);
    cluster.checkpointLogs.startErrors(1500, 1);
    queue.runUntil(1000, () -> false);

    cluster.store.startErrors(Integer.MAX_VALUE, 1);

    ExpectedOutput output = cluster.job.outputs.getFirst();
    assertThat(queue.runUntil(30_000, () -> output.getMissingCount() == 0))
        .as("output during the outage")
        .isTrue();
  }

  @SeededTest(seedCount = 8)
  void continuesAfterARequestThatAnOutageOfTheStoreRefuses(long seed) {
    startJobWithAmpleMemory(seed);
    cluster.store.startErrors(Integer.MAX_VALUE, 1);

    CompletableFuture<?> result =
        switch ((int) (seed % 4)) {
          case 0 -> callLeader(leader -> leader.stopJob("job"));
          case 1 -> requestSinkReset();
          default -> updateParameters(Map.of(RuntimeParameters.CONSOLIDATION_INTERVAL, "5"));
        };

    assertThat(result).isCompletedExceptionally();
    checkRegionPublishesAllOutput();
    assertThat(isRegionFenced()).isFalse();
    cluster.store.startErrors(0, 1);
    finishJob();
  }

  /** Draws whether the region is running or awaits a recovery, and whether it keeps the log. */
  @SeededTest(seedCount = 8)
  void readsTheLogWithThePasswordOfAnUpdate(long seed) {
    startJob(seed);
    cluster.checkpointLogs.password = "second";
    if (seed % 2 == 1) {
      restartWorkers();
      queue.runUntil(3000, () -> false);
      assertThat(getRegion().attempt()).isEqualTo(1);
    }
    boolean keepsLog = seed % 4 < 2;

    CompletableFuture<?> result =
        updateParameters(
            Map.of(
                SimulatedCheckpointLogs.PASSWORD_PARAMETER,
                "second",
                RuntimeParameters.CHECKPOINT_LOG,
                keepsLog ? SimulatedLogTransport.NAME : "none",
                RuntimeParameters.ALLOW_UNEQUAL_OFFSETS,
                "true"));

    assertThat(result).isCompleted();
    finishJob();
    assertThat(queue.runUntil(5000, () -> cluster.checkpointLogs.countTopics() == 0)).isTrue();
  }

  @SeededTest(seedCount = 4)
  void continuesAfterARequestWithAnObsoletePassword(long seed) {
    startJob(seed);
    cluster.checkpointLogs.password = "second";

    CompletableFuture<?> result =
        seed % 2 == 0
            ? callLeader(leader -> leader.stopJob("job"))
            : updateParameters(Map.of(SimulatedCheckpointLogs.PASSWORD_PARAMETER, "third"));

    assertThat(result.exceptionNow())
        .hasMessageContainingAll("continues unchanged", "authentication failed")
        .hasMessageNotContaining("third");
    assertThat(isRegionFenced()).isFalse();
    finishJob();
  }

  @SeededTest(seedCount = 2)
  void acceptsAResetOfALostLogThatOnlyThePasswordOfAnUpdateReaches(long seed) {
    startJob(seed);
    cluster.checkpointLogs.password = "second";
    cluster.checkpointLogs.loseRecords(Loss.DELETION);
    restartWorkers();
    queue.runUntil(3000, () -> false);

    CompletableFuture<?> result =
        updateParameters(
            Map.of(
                SimulatedCheckpointLogs.PASSWORD_PARAMETER,
                "second",
                RuntimeParameters.ALLOW_UNEQUAL_OFFSETS,
                "true"));

    assertThat(result.exceptionNow()).hasMessageContainingAll("does not exist", "reset-sink");
    resetSinks();
  }

  @SeededTest(seedCount = 4)
  void stopsARunningRegionWhoseLogWasJustDeleted(long seed) {
    startJob(seed);
    cluster.checkpointLogs.loseRecords(Loss.DELETION);

    assertThat(callLeader(leader -> leader.stopJob("job"))).isCompleted();
  }

  @SeededTest(seedCount = 2)
  void handsOverIfARequestNeedsALogThatOnlyTheLeaderLacks(long seed) {
    startJob(seed);
    String leaderId = cluster.raft.getLeaderId();
    cluster.nodes.get(leaderId).reachesCheckpointLogs = false;

    assertThat(callLeader(leader -> leader.stopJob("job"))).isCompletedExceptionally();
    // A region that finishes meanwhile needs no handover.
    cluster.sinkOutageUntilMillis = queue.getMillis() + 10_000;

    assertThat(queue.runUntil(10_000, () -> !leaderId.equals(cluster.raft.getLeaderId()))).isTrue();
    finishJob();
  }

  @SeededTest(seedCount = 4)
  void spreadsAWideRegionOverWorkersThatJoin(long seed) {
    createCluster(seed);
    ((RegionJob) cluster.job).widenFirstRegion(9);
    cluster.workerIds.stream().skip(1).forEach(id -> cluster.restartNode(id, 600_000));
    queue.runUntil(5000, () -> false);
    // The bounded job would end before a rebalancing.
    cluster.sinkOutageUntilMillis = Long.MAX_VALUE;
    var parameters = Map.of(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 9);
    assertThat(callLeader(leader -> leader.submitJob(spec))).isCompleted();
    assertThat(getRegion().placement().workers()).hasSize(1);

    cluster.addWorker();

    assertThat(queue.runUntil(20_000, () -> getRegion().placement().workers().size() == 2))
        .as(cluster::describeProgress)
        .isTrue();
    cluster.sinkOutageUntilMillis = 0;
    finishJob();
  }

  @SeededTest(seedCount = 2)
  void writesFewCheckpointsToTheStoreAndDeletesTheLogAtTheEnd(long seed) {
    startJob(seed);
    var names = new ArrayList<String>();
    cluster.store.writeListener = names::add;
    String prefix = "jobs/" + getRegion().job().id() + "/checkpoints/";
    finishJob();

    assertThat(names.stream().filter(name -> name.startsWith(prefix)))
        .isNotEmpty()
        .hasSizeLessThan(cluster.checkpointLogs.appendCount / 8);
    assertThat(queue.runUntil(5000, () -> cluster.checkpointLogs.countTopics() == 0)).isTrue();
  }

  @SeededTest(seedCount = 2)
  void waitsWithARecoveryWhileTheLogIsUnavailable(long seed) {
    startJob(seed);
    cluster.checkpointLogs.startErrors(10_000, 1);
    restartWorkers();
    queue.runUntil(9000, () -> false);

    assertThat(getRegion().attempt()).isEqualTo(1);
    assertThat(cluster.getLastRecord().deployment().attempt()).isGreaterThan(1);
    finishJob();
  }

  @SeededTest(seedCount = 2)
  void deletesTheLogWhenAnUpdateTurnsItOff(long seed) {
    startJob(seed);
    assertThat(callLeader(leader -> leader.updateJob("job", spec -> spec.withParameters(Map.of()))))
        .isCompleted();
    finishJob();

    assertThat(cluster.checkpointLogs.countTopics()).isZero();
  }

  /** Such a region keeps a spill file until its blob is released, even once the store has it. */
  @SeededTest(seedCount = 8)
  void leavesNoSpillFileAfterUpdatesThatMoveAJoin(long seed) throws IOException {
    startJob(seed);
    var faults = new FaultSchedule(queue, cluster);
    for (int count = 0; count < 3; count++) {
      var _ = callLeader(leader -> leader.updateJob("job", faults::drawRelease));
      queue.runUntil(300, () -> false);
    }
    finishJob();
    queue.runUntil(10_000, () -> false);

    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()).toList())
          .noneMatch(name -> name.startsWith("spill-"));
    }
  }

  @SeededTest(seedCount = 4)
  void replacesALogThatIsDeletedWhileTheWorkersRun(long seed) {
    startJob(seed);
    cluster.checkpointLogs.loseRecords(Loss.DELETION);
    queue.runUntil(2000, () -> false);
    assertThat(getRegion().attempt()).isEqualTo(1);

    restartWorkers();
    finishJob();
  }

  @SeededTest(seedCount = 8)
  void stopsAtALostLogUntilItsSinksAreReset(long seed) {
    Loss loss = List.of(Loss.values()).get((int) (seed % Loss.values().length));
    startJob(seed);
    cluster.checkpointLogs.loseRecords(loss);
    restartWorkers();
    queue.runUntil(10_000, () -> false);

    assertThat(getRegion().attempt()).isEqualTo(1);
    assertThat(callLeader(leader -> leader.stopJob("job")).exceptionNow())
        .hasMessageContainingAll(
            switch (loss) {
              case DELETION -> "does not exist";
              case RECREATION -> "was recreated";
              case REMOVAL_OF_ALL_RECORDS, TRUNCATION_OF_THE_TAIL -> "was truncated";
            },
            "weir job repair reset-sink job");

    resetSinks();
  }

  @Test
  @ExpectedFailure(value = "lost-checkpoint-log-repeats-output", message = "needs no reset-sink")
  void recoversFromALogThatIsLostWithItsWorkersInAnOutageOfTheStore() {
    startJobWithAmpleMemory(1);
    cluster.store.startErrors(Integer.MAX_VALUE, 1);
    queue.runUntil(2000, () -> false);
    cluster.checkpointLogs.loseRecords(Loss.DELETION);
    restartWorkers();
    cluster.store.startErrors(0, 1);

    assertThat(queue.runUntil(10_000, () -> getRegion().attempt() > 1))
        .as("the region needs no reset-sink, which repeats its output")
        .isTrue();
    finishJob();
  }

  /** A logged checkpoint that needs no object after the backup is a valid base. */
  @Test
  void recoversFromNoLoggedCheckpointWhoseReferencesABackupLacks() throws IOException {
    int stallCount = 0;
    for (int seed = 0; seed < 6; seed++) {
      startJob(seed);
      cluster.acceptsLostCommits = true;
      Runnable restoreBackup = cluster.store.createBackup();
      queue.runUntil(4000, () -> false);
      cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
      restoreBackup.run();

      if (!queue.runUntil(5000, () -> getRegion().attempt() > 1)) {
        String stallCause = fetchView().regions().get(1).stallCause();
        assertThat(stallCause).contains("the store lacks", "reset-sink");
        stallCount += stallCause.matches(".*lacks object=.*backup.*") ? 1 : 0;
        resetSinks();
      }

      for (String name : listBaseObjects()) {
        assertThat(cluster.store.readObject(name)).isNotEmpty();
      }
    }
    assertThat(stallCount).isPositive();
  }

  @SeededTest(seedCount = 4)
  void ignoresRecordsOfTheSameAttemptThatPrecedeItsBinding(long seed) throws IOException {
    createCluster(seed);
    var written = new AtomicBoolean();
    cluster.store.writeListener =
        name -> {
          if (name.contains("/checkpoints/")
              && name.startsWith(StoreLayout.getJobPrefix(getRegion().job().id()))
              && !written.getAndSet(true)) {
            cluster.checkpointLogs.addDiscardedCheckpoint(
                getRegion(), CheckpointIds.getFirstId(1) + 100_000);
          }
        };
    submitJob(List.of());
    assertThat(queue.runUntil(3000, () -> cluster.checkpointLogs.appendCount > 0)).isTrue();

    restartWorkers();

    finishJob();
  }

  private CompletableFuture<?> updateParameters(Map<String, String> changes) {
    return callLeader(
        leader ->
            leader.updateJob(
                "job",
                spec -> {
                  var parameters = new TreeMap<>(spec.parameters());
                  parameters.putAll(changes);
                  return spec.withParameters(parameters);
                }));
  }

  private CompletableFuture<?> requestSinkReset() {
    var repair =
        new Repair(0, Repair.Action.RESET_SINK, listSinkIds().getFirst(), null, null, null);
    return callLeader(leader -> leader.repairJob("job", repair));
  }

  private boolean isRegionFenced() {
    ReplicatedState state = cluster.coordinatorServices.get(cluster.raft.getLeaderId()).state();
    return state.getRegion(getRegion().job().id()).fenced();
  }

  private List<String> listSinkIds() {
    return getRegion().plan().vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK)
        .map(JobPlan.Vertex::id)
        .toList();
  }

  private void resetSinks() {
    List<String> sinkIds = listSinkIds();
    var repair = new Repair(0, Repair.Action.RESET_SINK, sinkIds.getFirst(), null, null, null);
    var _ = cluster.callLeader(leader -> leader.repairJob("job", repair));
    cluster.acceptsLostCommits = true;
    assertThat(queue.runUntil(10_000, () -> getRegion().attempt() > 1)).isTrue();
    assertThat(getRegion().base().checkpointId()).isPositive();
    assertThat(getRegion().repairs()).extracting(Repair::operatorId).isEqualTo(sinkIds);
  }

  @SeededTest(seedCount = 4)
  void reportsTheCommitInTheLogAfterTheCoordinatorsLoseTheirDisks(long seed) {
    startJob(seed);
    checkReportedCommitAfterLossOfDisks();
  }

  private void checkReportedCommitAfterLossOfDisks() {
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 600_000));
    long committedId = fetchView().regions().get(1).committedCheckpointId();
    SimulatedCluster.COORDINATOR_IDS.forEach(id -> cluster.restartNode(id, 10));
    cluster.raft.clearLog();
    cluster.raft.loseMajority();
    queue.runUntil(100, () -> false);
    cluster.raft.electLeader();
    queue.runUntil(2000, () -> false);

    assertThat(fetchView().regions().get(1).committedCheckpointId())
        .isGreaterThanOrEqualTo(committedId);
  }

  @SeededTest(seedCount = 1)
  void reportsTheStallOfAnEdgeLog(long seed) {
    startJob(seed, List.of("*=" + SimulatedLogTransport.NAME));
    cluster.edgeLogStallCause = "a broker's error";

    queue.runUntil(2000, () -> false);
    assertThat(fetchView().stallCause()).contains("a broker's error");
  }

  @Test
  void reportsTheCommitInAnUnreachableLogAfterTheCoordinatorsLoseTheirDisks() {
    startJob(1);
    cluster.checkpointLogs.startErrors(60_000, 1);
    checkReportedCommitAfterLossOfDisks();
  }

  @SeededTest(seedCount = 4)
  void reportsRecentCommitsThatOutlastTheDisksAndTheLog(long seed) {
    startJob(seed);
    long earlierId = fetchView().regions().get(1).committedCheckpointId();
    queue.runUntil(1200, () -> false);
    assertThat(fetchView().regions().get(1).committedCheckpointId()).isGreaterThan(earlierId);

    cluster.checkpointLogs.startErrors(60_000, 1);

    checkReportedCommitAfterLossOfDisks();
  }

  @SeededTest(seedCount = 2)
  void recoversUnderAnotherLeaderIfOnlyTheLeaderLacksTheLog(long seed) {
    startJob(seed);
    String leaderId = cluster.raft.getLeaderId();
    cluster.nodes.get(leaderId).reachesCheckpointLogs = false;

    restartWorkers();

    finishJob();
    assertThat(cluster.raft.getLeaderId()).isNotEqualTo(leaderId);
  }

  @SeededTest(seedCount = 3)
  void finishesIfTheRegionsRootLacksTheLog(long seed) {
    startJob(seed);
    String rootId = getRegion().placement().workers().getFirst().id();
    cluster.nodes.get(rootId).reachesCheckpointLogs = false;

    finishJob();
  }

  @SeededTest(seedCount = 3)
  void electsALeaderWithoutTheLogAfterARollbackOfAnotherRegion(long seed) {
    startJob(seed);
    List<NodeAddress> members = getRegion().placement().workers();
    cluster.getLastRecord().deployment().placement().workers().stream()
        .filter(worker -> !members.contains(worker))
        .forEach(worker -> cluster.restartNode(worker.id(), 100));
    assertThat(queue.runUntil(5000, () -> cluster.getLastRecord().deployment().attempt() > 1))
        .isTrue();
    queue.runUntil(500, () -> false);
    long version = cluster.listRecords().get(1).version();
    assertThat(version).isLessThan(cluster.getLastRecord().version());

    cluster.raft.electLeader();

    assertThat(queue.runUntil(5000, () -> cluster.listRecords().get(1).version() > version))
        .isTrue();
    queue.runUntil(300, () -> false);
    assertThat(cluster.checkpointLogs.readCount).isZero();
  }

  @SeededTest(seedCount = 3)
  void repeatsARecoveryAtOnceAfterOneFailedReadOfTheLog(long seed) {
    startJob(seed);
    SimulatedNode leader = cluster.nodes.get(cluster.raft.getLeaderId());
    leader.reachesCheckpointLogs = false;
    restartWorkers();
    assertThat(queue.runUntil(5000, () -> cluster.checkpointLogs.errorCount > 0)).isTrue();

    leader.reachesCheckpointLogs = true;

    assertThat(queue.runUntil(490, () -> getRegion().attempt() > 1)).isTrue();
  }

  @SeededTest(seedCount = 3)
  void rehearsesARecoveryOnAFollowerUntilOneReadOfTheLogSucceeds(long seed) {
    startJob(seed);
    String followerId =
        cluster.coordinatorServices.keySet().stream()
            .filter(id -> !id.equals(cluster.raft.getLeaderId()))
            .findFirst()
            .orElseThrow();
    SimulatedNode follower = cluster.nodes.get(followerId);
    JobStore store = cluster.coordinatorServices.get(followerId).store();
    // A simulated follower applies no entries.
    ReplicatedState state = cluster.coordinatorServices.get(cluster.raft.getLeaderId()).state();
    queue.runUntil(300, () -> false);
    // The bounded job would end before the first round.
    cluster.nodes.values().stream()
        .filter(node -> !cluster.coordinatorServices.containsKey(node.getLocalAddress().id()))
        .forEach(node -> node.pausedUntilNanos = queue.getNanos() + TimeUnit.SECONDS.toNanos(22));
    follower.reachesCheckpointLogs = false;
    new ReplicaWarmUp(follower, state, store).scheduleRound();
    assertThat(queue.runUntil(6000, () -> cluster.checkpointLogs.errorCount > 0)).isTrue();

    follower.reachesCheckpointLogs = true;
    queue.runUntil(16_000, () -> false);

    assertThat(cluster.checkpointLogs.readCount).isEqualTo(1);
    assertThat(getRegion().attempt()).isEqualTo(1);
    assertThat(cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.RUNNING);
    finishJob();
  }

  @Test
  void keepsItsLeaderWhileNoReplicaReachesTheLog() {
    startJob(1);
    String leaderId = cluster.raft.getLeaderId();
    cluster.checkpointLogs.startErrors(20_000, 1);

    restartWorkers();

    assertThat(queue.runUntil(19_000, () -> !leaderId.equals(cluster.raft.getLeaderId())))
        .isFalse();
  }

  /** The log's newest records refer to consolidations that are only in the copy. */
  @Test
  void recoversFromNoObjectThatIsOnlyInACopyOfTheStore() throws IOException {
    for (int seed = 0; seed < 4; seed++) {
      startJob(seed);
      Set<String> hiddenNames = hideRegionWrites();
      queue.runUntil(3000, () -> false);
      checkRecovery(hiddenNames);
    }
  }

  /** The workers end before the leader has checked the newest record's references. */
  @SeededTest(seedCount = 4)
  void recoversFromNoUnverifiedRecordThatRefersToACopyOfTheStore(long seed) throws IOException {
    consolidationInterval = 8;
    startJob(seed);
    Set<String> hiddenNames = hideRegionWrites();
    assertThat(
            queue.runUntil(
                3000, () -> hiddenNames.stream().anyMatch(name -> name.contains("/checkpoints/"))))
        .isTrue();
    long appendCount = cluster.checkpointLogs.appendCount;
    queue.runUntil(3000, () -> cluster.checkpointLogs.appendCount > appendCount);
    checkRecovery(hiddenNames);
  }

  /** Returns the growing set of the region's objects that are only in a copy of the store. */
  private Set<String> hideRegionWrites() {
    var hiddenNames = new HashSet<String>();
    String prefix = StoreLayout.getJobPrefix(getRegion().job().id());
    cluster.store.writeListener =
        name -> {
          if (name.startsWith(prefix)) {
            hiddenNames.add(name);
            cluster.store.hideObject(name);
          }
        };
    return hiddenNames;
  }

  private void checkRecovery(Set<String> hiddenNames) throws IOException {
    // The leader's copy of a log record can have the name of a hidden consolidation.
    cluster.store.writeListener =
        name -> {
          hiddenNames.remove(name);
          cluster.store.revealObject(name);
        };
    restartWorkers();

    assertThat(queue.runUntil(10_000, () -> getRegion().attempt() > 1)).isTrue();
    assertThat(listBaseObjects()).noneMatch(hiddenNames::contains);
    finishJob();
  }

  private Set<String> listBaseObjects() throws IOException {
    Deployment.Base base = getRegion().base();
    return new CheckpointReferences(
            cluster.store,
            getRegion().job().id(),
            base.checkpointId(),
            base.placement().countObjects())
        .listRequiredNames();
  }

  private JobView fetchView() {
    var response = callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")));
    return (JobView) ((Optional<?>) response.join()).orElseThrow();
  }

  private void startJob(long seed) {
    startJob(seed, List.of());
  }

  private void startJob(long seed, List<String> transports) {
    createCluster(seed);
    submitJob(transports);
    assertThat(queue.runUntil(3000, cluster.checkpointLogs::endsWithCommittedRecord)).isTrue();
  }

  /** Memory pressure installs state files before their verification. */
  private void startJobWithAmpleMemory(long seed) {
    createCluster(seed);
    cluster.hasAmpleMemory = true;
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 0));
    queue.runUntil(600, () -> false);
    submitJob(List.of());
    assertThat(queue.runUntil(3000, () -> cluster.checkpointLogs.isUsedByAll(getRegion())))
        .isTrue();
  }

  private void checkRegionPublishesAllOutput() {
    ExpectedOutput output = cluster.job.outputs.getFirst();
    assertThat(queue.runUntil(60_000, () -> output.getMissingCount() == 0))
        .as(cluster::describeProgress)
        .isTrue();
  }

  private void createCluster(long seed) {
    queue = new EventQueue(seed);
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (events, commits, sinkFaults) ->
                new RegionJob(events, commits, sinkFaults).separateJoinedSink());
    queue.runUntil(600, () -> false);
  }

  private void submitJob(List<String> transports) {
    var parameters =
        new TreeMap<>(Map.of(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME));
    if (consolidationInterval > 0) {
      parameters.put(
          RuntimeParameters.CONSOLIDATION_INTERVAL, Integer.toString(consolidationInterval));
    }
    var spec = new JobSpec("", 0, "job", "", parameters, transports, 2);
    assertThat(callLeader(leader -> leader.submitJob(spec))).isCompleted();
  }

  private <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    assertThat(queue.runUntil(70_000, result::isDone)).isTrue();
    return result;
  }

  private Deployment getRegion() {
    return cluster.listRecords().get(1).deployment();
  }

  private void restartWorkers() {
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));
  }

  private void finishJob() {
    assertThat(
            queue.runUntil(
                60_000, () -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED))
        .as(cluster::describeProgress)
        .isTrue();
    cluster.job.checkCompleteness();
  }
}
