package io.weir.simulation;

import io.weir.api.store.ObjectContent;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Three real coordinators with {@link ScriptedWorker}s, for tests with several jobs. */
final class ScriptedCluster {
  final EventQueue queue = new EventQueue(1);
  final Map<String, SimulatedNode> nodes = new TreeMap<>();
  final Map<String, ReplicatedState> states = new TreeMap<>();
  final List<ScriptedWorker> workers = new ArrayList<>();
  final SimulatedStore store = new SimulatedStore(queue, new CommitHistory(queue));
  final SimulatedRaft raft =
      new SimulatedRaft(queue, SimulatedCluster.COORDINATOR_IDS, (_, _) -> {});

  private final SimulatedCheckpointLogs checkpointLogs =
      new SimulatedCheckpointLogs(queue, new CommitHistory(queue));
  private final Map<String, Coordinator> coordinators = new TreeMap<>();

  ScriptedCluster(int workerCount) {
    SimulatedCluster.COORDINATOR_IDS.forEach(this::startCoordinator);
    for (int index = 0; index < workerCount; index++) {
      addWorker();
    }
    advanceClock(1000);
  }

  static JobSpec createSpec(String name, Map<String, String> parameters) {
    return new JobSpec("", 0, name, "", parameters, List.of(), 0);
  }

  ScriptedWorker addWorker() {
    return addWorker("host", NodeAddress.NO_ZONE);
  }

  ScriptedWorker addWorker(String hostLabel, String zone) {
    return addWorker(hostLabel, zone, Release.CURRENT);
  }

  ScriptedWorker addWorker(String hostLabel, String zone, Release release) {
    String id = "worker-" + workers.size();
    var node =
        new SimulatedNode(
            queue, nodes, new CreditLedger(queue), id, hostLabel, zone, release, Map.of());
    workers.add(new ScriptedWorker(node, SimulatedCluster.COORDINATOR_IDS));
    return workers.getLast();
  }

  /** Returns the job's id. */
  String submitJob(String name) {
    String jobId = callLeader(leader -> leader.submitJob(createSpec(name, Map.of()))).jobId();
    advanceClock(500);
    return jobId;
  }

  JobView getJob(String nameOrId) {
    return queryLeader(leader -> leader.getJob(nameOrId));
  }

  List<String> listActiveIds() {
    return queryLeader(Leader::listJobs).stream()
        .filter(job -> job.record().isActive())
        .map(job -> job.record().getRegionId())
        .toList();
  }

  <T> T queryLeader(Function<Leader, T> query) {
    return callLeader(leader -> CompletableFuture.completedFuture(query.apply(leader)));
  }

  /** Returns the operation's result, or throws its failure or the absence of a leader. */
  <T> T callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<Optional<T>> result = startOperation(operation);
    queue.runUntil(600_000, result::isDone);
    return result.getNow(Optional.empty()).orElseThrow();
  }

  <T> CompletableFuture<Optional<T>> startOperation(
      Function<Leader, CompletableFuture<T>> operation) {
    return coordinators.get(raft.getLeaderId()).callLeader(operation);
  }

  void changeLeader() {
    raft.electLeader();
    advanceClock(2000);
  }

  /** Restarts all coordinators with empty logs. */
  void discardLogs() {
    SimulatedCluster.COORDINATOR_IDS.forEach(id -> nodes.get(id).killNode());
    raft.clearLog();
    SimulatedCluster.COORDINATOR_IDS.forEach(this::startCoordinator);
    changeLeader();
  }

  /** Has each worker write the checkpoint of a job on all workers, and the root propose it. */
  void commitCheckpoint(String jobId, long checkpointId) throws IOException {
    for (int index = 0; index < workers.size(); index++) {
      store.putObject(
          StoreLayout.getCheckpointObject(jobId, checkpointId, index),
          ObjectContent.wrapBytes(new byte[0]));
    }
    workers.getFirst().proposeCommit(checkpointId);
    advanceClock(1000);
  }

  void advanceClock(int durationMillis) {
    queue.runUntil(durationMillis, () -> false);
  }

  /** Lets a node run a tenth of the time. */
  void starveNode(String id, int durationMillis) {
    nodes.get(id).pausesBriefly = true;
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      nodes.get(id).pausedUntilNanos = queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(90);
      advanceClock(100);
    }
    nodes.get(id).pausesBriefly = false;
  }

  private void startCoordinator(String id) {
    SimulatedNode node = createNode(id);
    var state = new ReplicatedState();
    states.put(id, state);
    coordinators.put(
        id,
        new Coordinator(
            new Coordinator.Services(
                node,
                node,
                raft.openReplica(node, state),
                state,
                new JobStore(
                    new NodeStore(store, node),
                    List.of(
                        new SimulatedLogTransport(
                            node, new ArrayList<>(), checkpointLogs, () -> ""))))));
  }

  private SimulatedNode createNode(String id) {
    return new SimulatedNode(queue, nodes, new CreditLedger(queue), id, "host");
  }
}
