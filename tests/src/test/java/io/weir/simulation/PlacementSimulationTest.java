package io.weir.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectContent;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.StoreLayout;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the real coordinators against four scripted workers for up to an hour of simulated time. */
@Tag("simulation")
final class PlacementSimulationTest {
  private static final int MINUTE_MILLIS = 60_000;

  private final EventQueue queue = new EventQueue(new Random(1));
  private final Map<String, SimulatedNode> nodes = new TreeMap<>();
  private final Map<String, Coordinator> coordinators = new TreeMap<>();
  private final List<ScriptedWorker> workers = new ArrayList<>();
  private final SimulatedRaft raft =
      new SimulatedRaft(
          queue,
          SimulatedCluster.COORDINATOR_IDS,
          (entry, _) -> {
            this.fenced |= entry instanceof LogEntry.Fence;
            if (entry instanceof LogEntry.PutRegions(List<RegionRecord> regions)) {
              RegionRecord record = regions.getFirst();
              attempt = record.deployment().attempt();
              lastRecord = record;
            }
          });
  private final MemoryStore objectStore = new MemoryStore(() -> {});
  private int attempt;
  private RegionRecord lastRecord;
  private boolean fenced;

  @BeforeEach
  void startJob() {
    var store = new JobStore(objectStore);
    for (String id : SimulatedCluster.COORDINATOR_IDS) {
      SimulatedNode node = createNode(id);
      var state = new ReplicatedState();
      coordinators.put(
          id,
          new Coordinator(
              new Coordinator.Services(node, node, raft.openReplica(node, state), state, store)));
    }
    IntStream.range(0, 4)
        .forEach(
            index ->
                workers.add(
                    new ScriptedWorker(
                        createNode("worker-" + index), SimulatedCluster.COORDINATOR_IDS)));
    advanceClock(1000);
    var _ =
        callLeader(
            leader -> leader.submitJob(new JobSpec("", 0, "job", "", Map.of(), List.of(), 12)));
    advanceClock(1000);
    assertThat(listTaskCounts()).containsExactly(3, 3, 3, 3);
  }

  @Test
  void leavesSlowWorkerForDoublingPeriodsAcrossLeaders() {
    workers.get(1).load.nanosPerRecord = 9000;
    advanceClock(15_000);
    assertThat(attempt).isEqualTo(1);
    advanceClock(25_000);
    assertThat(listTaskCounts()).containsExactly(4, 0, 4, 4);
    raft.electLeader();
    advanceClock(9 * MINUTE_MILLIS);
    assertThat(attempt).isEqualTo(2);
    advanceClock(20 * MINUTE_MILLIS);
    assertThat(attempt).as("the attempt after one return to the worker").isEqualTo(4);
    workers.get(1).load.nanosPerRecord = 1000;
    advanceClock(5 * MINUTE_MILLIS);
    assertThat(listTaskCounts()).containsExactly(3, 3, 3, 3);
    assertThat(attempt).isEqualTo(5);
  }

  @Test
  void leavesSeveralSlowWorkersInOneMove() {
    workers.get(1).load.nanosPerRecord = 9000;
    workers.get(2).load.nanosPerRecord = 9000;
    advanceClock(5 * MINUTE_MILLIS);
    assertThat(listTaskCounts()).containsExactly(6, 0, 0, 6);
    assertThat(attempt).isEqualTo(2);
  }

  @Test
  void keepsASlowWorkerIfTheOthersHaveNoRoom() {
    workers.forEach(worker -> worker.load.nanosPerRecord = 2500);
    workers.get(1).load.nanosPerRecord = 9000;
    advanceClock(5 * MINUTE_MILLIS);
    assertThat(attempt).isEqualTo(1);
  }

  @Test
  void keepsASlowWorkerThatKeepsUpOrRecoversInTime() {
    workers.forEach(worker -> worker.load.nanosPerRecord = 100);
    for (int count = 0; count < 10; count++) {
      workers.get(1).load.nanosPerRecord = 9000;
      advanceClock(12_000);
      workers.get(1).load.nanosPerRecord = 1000;
      advanceClock(count == 0 ? MINUTE_MILLIS : 6000);
    }
    assertThat(attempt).isEqualTo(1);
  }

  @Test
  void returnsToSlowWorkerIfNoOtherRemains() {
    workers.get(1).load.nanosPerRecord = 9000;
    advanceClock(MINUTE_MILLIS);
    Stream.of(0, 2, 3).forEach(index -> nodes.get("worker-" + index).killNode());
    advanceClock(10_000);
    assertThat(workers.get(1).getTaskCount()).isEqualTo(12);
  }

  @Test
  void doublesTheSilenceTimeoutAfterAFirstAttemptWithoutCommit() {
    SimulatedNode reporter = requireNonNull(nodes.get("worker-0"));
    nodes.values().forEach(node -> reporter.getLink(node.getLocalAddress(), "auto"));
    requireNonNull(nodes.get("worker-1")).pausedUntilNanos =
        queue.getNanos() + TimeUnit.MINUTES.toNanos(1);
    advanceClock(5000);
    assertThat(attempt).isEqualTo(2);
    requireNonNull(nodes.get("worker-2")).pausedUntilNanos =
        queue.getNanos() + TimeUnit.SECONDS.toNanos(4);
    advanceClock(8000);
    assertThat(attempt).isEqualTo(2);
  }

  @Test
  void ignoresASilentLinkDuringTheFirstCommits() throws IOException {
    commitBesideACutLink(10);
    assertThat(fenced).isFalse();
    advanceClock(5000);
    assertThat(fenced).isTrue();
  }

  @Test
  void replacesAnAttemptWhoseLinkStaysSilentDespiteCommits() throws IOException {
    commitBesideACutLink(17);
    assertThat(fenced).isTrue();
  }

  private void commitBesideACutLink(int seconds) throws IOException {
    SimulatedNode reporter = requireNonNull(nodes.get("worker-1"));
    reporter.getLink(requireNonNull(nodes.get("worker-2")).getLocalAddress(), "auto");
    reporter.cutUntilNanos.put("worker-2", queue.getNanos() + TimeUnit.MINUTES.toNanos(1));
    for (long checkpointId = 1; checkpointId <= seconds; checkpointId++) {
      commitCheckpoint(checkpointId);
    }
  }

  @Test
  void drainsWorkersInOneAttemptUntilUndrain() {
    setDrained(true);
    raft.electLeader();
    advanceClock(MINUTE_MILLIS);
    assertThat(listTaskCounts()).containsExactly(0, 6, 0, 6);
    assertThat(attempt).isEqualTo(2);
    setDrained(false);
    advanceClock(15_000);
    assertThat(listTaskCounts()).containsExactly(3, 3, 3, 3);
  }

  @Test
  void stopsAtLastCommitIfNoCheckpointAligns() throws IOException {
    commitCheckpoint(1);
    CompletableFuture<?> stop = callLeader(leader -> leader.stopJob("job"));
    advanceClock(25_000);
    assertThat(stop).isCompleted();
    assertThat(lastRecord.state()).isEqualTo(RegionRecord.State.STOPPED);
    assertThat(lastRecord.deployment().base().checkpointId()).isEqualTo(1);
    assertThat(lastRecord.deployment().base().unaligned()).isTrue();
  }

  @Test
  void refusesUpdateAfterTimeoutAndResumesCheckpoints() {
    CompletableFuture<?> update =
        callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(8)));
    advanceClock(50_000);
    assertThat(workers.getFirst().halted).isTrue();
    advanceClock(15_000);
    assertThat(update.exceptionNow()).hasMessageContaining("continues unchanged");
    assertThat(workers.getFirst().halted).isFalse();
    assertThat(attempt).isEqualTo(1);
  }

  @Test
  void recordsNoBaseForJobCancelledBeforeItsFirstCommit() {
    cancelJob();
    assertThat(lastRecord.deployment().base()).isNull();
  }

  @Test
  void recordsLastCommitOfCancelledJob() throws IOException {
    commitCheckpoint(1);
    cancelJob();
    assertThat(lastRecord.deployment().base().checkpointId()).isEqualTo(1);
  }

  @Test
  void backsOffAndRepairsJobThatNeverCommitted() {
    cancelJob();
    var _ =
        callLeader(
            leader ->
                leader.submitJob(
                    new JobSpec(
                        "",
                        0,
                        "job",
                        "",
                        Map.of(ScriptedWorker.FAILURE_PARAMETER, ""),
                        List.of(),
                        12)));
    advanceClock(2 * MINUTE_MILLIS);
    assertThat(attempt)
        .as("the attempt after delays of 0.5, 1, 2, 4, 8, 16, 30 and 30 s")
        .isEqualTo(9);
    CompletableFuture<?> update =
        callLeader(
            leader ->
                leader.updateJob(
                    "job",
                    spec ->
                        new JobSpec(
                            spec.id(), spec.sequence(), "job", "", Map.of(), List.of(), 8)));
    advanceClock(1000);
    assertThat(update).isCompleted();
    assertThat(workers.getFirst().previousPlan).isNull();
    assertThat(listTaskCounts()).containsExactly(2, 2, 2, 2);
  }

  @Test
  void leavesWorkerUntilItReachesTheStoreAgain() {
    workers.get(1).reachesStore = false;
    advanceClock(5 * MINUTE_MILLIS);
    assertThat(listTaskCounts()).containsExactly(4, 0, 4, 4);
    assertThat(attempt).isEqualTo(2);
    workers.get(1).reachesStore = true;
    advanceClock(15_000);
    assertThat(listTaskCounts()).containsExactly(3, 3, 3, 3);
  }

  @Test
  void blamesNoWorkerForAnOutageOfTheStore() {
    workers.forEach(worker -> worker.reachesStore = false);
    advanceClock(MINUTE_MILLIS);
    for (ScriptedWorker worker : workers) {
      worker.reachesStore = true;
      advanceClock(2000);
    }
    advanceClock(MINUTE_MILLIS);
    assertThat(attempt).isEqualTo(1);
  }

  private void commitCheckpoint(long checkpointId) throws IOException {
    for (int index = 0; index < workers.size(); index++) {
      objectStore.putObject(
          StoreLayout.getCheckpointObject(lastRecord.getRegionId(), checkpointId, index),
          ObjectContent.wrapBytes(new byte[0]));
    }
    workers.getFirst().proposeCommit(checkpointId);
    advanceClock(1000);
  }

  private void cancelJob() {
    CompletableFuture<?> cancellation = callLeader(leader -> leader.cancelJob("job", false));
    queue.runUntil(MINUTE_MILLIS, cancellation::isDone);
    advanceClock(1000);
    assertThat(lastRecord.state()).isEqualTo(RegionRecord.State.CANCELLED);
  }

  private void setDrained(boolean drained) {
    var _ =
        callLeader(
            leader ->
                CompletableFuture.completedFuture(
                    leader.setDrained(Set.of("worker-0", "worker-2"), drained)));
    advanceClock(2000);
  }

  private <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    return coordinators.get(raft.getLeaderId()).callLeader(operation);
  }

  private SimulatedNode createNode(String id) {
    return new SimulatedNode(queue, nodes, new CreditLedger(queue), id, "host");
  }

  private List<Integer> listTaskCounts() {
    return workers.stream().map(ScriptedWorker::getTaskCount).toList();
  }

  private void advanceClock(int millis) {
    queue.runUntil(millis, () -> false);
  }
}
