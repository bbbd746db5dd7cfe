package io.weir.simulation;

import io.weir.api.transport.LogTransportProvider;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.session.CoordinatorSession;
import io.weir.runtime.worker.WorkerRuntime;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The real workers, coordinators and state backends on simulated nodes, with one random job. */
final class SimulatedCluster {
  static final List<String> COORDINATOR_IDS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");

  final List<String> workerIds;
  final Map<String, SimulatedNode> nodes = new TreeMap<>();
  final SimulatedStore store;
  final SimulatedCheckpointLogs checkpointLogs;
  final SimulatedRaft raft;
  final CheckedJob job;
  final DelayedPlanning planning = new DelayedPlanning();

  /** Text of which a failure's stack trace must contain one, since a fault explains it. */
  final List<String> expectedErrors = new ArrayList<>(List.of("injected"));

  /** The release with which a node starts, if it is not the current one. */
  final Map<String, Release> releaseById = new TreeMap<>();

  /** The entries that the log has committed. */
  int entryCount;

  /** True after a repair that lets a region start before its committed checkpoint. */
  boolean acceptsLostCommits;

  /** True for workers that start later and hold all state in memory and on their disks. */
  boolean hasAmpleMemory;

  String edgeLogStallCause = "";

  long sinkErrorsUntilMillis;
  long sinkOutageUntilMillis;

  /** Until then, each publication fails the job. */
  long jobFailuresUntilMillis;

  private final EventQueue queue;
  private final Random random;
  private final Path directory;
  private final boolean hasZones;
  private final CommitHistory commits;
  private final CreditLedger credits;
  final Map<String, Coordinator.Services> coordinatorServices = new TreeMap<>();
  final Map<String, Coordinator> coordinators = new TreeMap<>();
  final Map<String, WorkerRuntime> workers = new TreeMap<>();

  /** Of each worker's latest process. */
  final Map<String, StateBackend> backends = new TreeMap<>();

  private final List<byte[]> logBatches = new ArrayList<>();
  private RegionRecord lastRecord;

  SimulatedCluster(EventQueue queue, Path directory, CheckedJob.Factory jobFactory) {
    this(queue, directory, jobFactory, false);
  }

  /** If it {@code hasZones}, it has three, with one coordinator and up to three workers each. */
  SimulatedCluster(
      EventQueue queue, Path directory, CheckedJob.Factory jobFactory, boolean hasZones) {
    this.hasZones = hasZones;
    this.queue = queue;
    this.random = queue.random;
    this.directory = directory;
    commits = new CommitHistory(queue);
    credits = new CreditLedger(queue);
    store = new SimulatedStore(queue, commits);
    checkpointLogs = new SimulatedCheckpointLogs(queue, commits);
    raft = new SimulatedRaft(queue, COORDINATOR_IDS, this::checkEntry);
    job = jobFactory.createJob(queue, commits, this::injectSinkError);
    workerIds =
        IntStream.rangeClosed(1, 1 + random.nextInt(hasZones ? 9 : 4))
            .mapToObj(index -> "worker-" + index)
            .toList();
    COORDINATOR_IDS.forEach(this::startNode);
    workerIds.forEach(this::startNode);
  }

  /** Returns the job's last committed record, or null. */
  RegionRecord getLastRecord() {
    return lastRecord;
  }

  long getCommittedId() {
    return commits.getCommittedId();
  }

  /** Returns the last committed records of all regions. */
  List<RegionRecord> listRecords() {
    return commits.getRecords();
  }

  /** Describes the job's progress and each task's. */
  String describeProgress() {
    var text = new StringBuilder("committedCheckpoint=" + commits.getCommittedId());
    for (RegionRecord record : listRecords()) {
      text.append(
          "\n  region="
              + record.getRegionId()
              + " state="
              + record.state()
              + " attempt="
              + record.deployment().attempt());
      record.errors().forEach(failure -> text.append("\n  error=" + failure.error().message()));
      text.append(
          "\n  vertices="
              + record.deployment().plan().vertices().stream().map(JobPlan.Vertex::id).toList());
    }
    workers.forEach(
        (id, worker) ->
            worker
                .getReports()
                .forEach(
                    report ->
                        report
                            .tasks()
                            .forEach(
                                task ->
                                    text.append(
                                        "\n  %s attempt=%d task=%d/%d watermark=%d bufferedBytes=%d blockedBy=%s"
                                            .formatted(
                                                id,
                                                report.attempt(),
                                                task.vertexIndex(),
                                                task.taskIndex(),
                                                task.watermark(),
                                                task.bufferedBytes(),
                                                task.outputs().stream()
                                                    .map(
                                                        AttemptReport.EdgeReport::blockingTaskIndex)
                                                    .toList())))));
    return text.toString();
  }

  List<AttemptReport> getReports(String workerId) {
    return workers.get(workerId).getReports();
  }

  SimulatedDisk getDisk(String nodeId) {
    return new SimulatedDisk(directory.resolve(nodeId));
  }

  /** Calls the leader, or without a majority a replica that may believe that it leads. */
  <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    String leaderId = raft.getLeaderId();
    return coordinators
        .get(leaderId == null ? COORDINATOR_IDS.getFirst() : leaderId)
        .callLeader(operation);
  }

  /** Starts a worker that no other fault affects, and returns its id. */
  String addWorker() {
    return addWorker(Release.CURRENT);
  }

  String addWorker(Release release) {
    String id = "added-" + nodes.size();
    releaseById.put(id, release);
    startNode(id);
    return id;
  }

  void restartNode(String id, int delayMillis) {
    if (nodes.get(id).alive) {
      nodes.get(id).killNode();
      queue.scheduleAfterMillis(delayMillis, () -> startNode(id));
    }
  }

  private void startNode(String id) {
    String zone = hasZones ? "zone-" + id.charAt(id.length() - 1) % 3 : NodeAddress.NO_ZONE;
    var node =
        new SimulatedNode(
            queue,
            nodes,
            credits,
            id,
            zone + "host-" + random.nextInt(2),
            zone,
            releaseById.getOrDefault(id, Release.CURRENT),
            Map.of());
    var nodeStore = new NodeStore(store, node);
    List<LogTransportProvider> logProviders =
        List.of(
            new SimulatedLogTransport(node, logBatches, checkpointLogs, () -> edgeLogStallCause));
    if (COORDINATOR_IDS.contains(id)) {
      var state = new ReplicatedState();
      var services =
          new Coordinator.Services(
              node,
              node,
              raft.openReplica(node, state),
              state,
              new JobStore(nodeStore, logProviders));
      coordinatorServices.put(id, services);
      coordinators.put(id, new Coordinator(services));
      return;
    }
    var session =
        new CoordinatorSession(
            node,
            node,
            COORDINATOR_IDS.stream()
                .map(coordinator -> new NodeAddress(coordinator, 0, coordinator, Map.of()))
                .toList(),
            1,
            nodeStore);
    try {
      var backend =
          new StateBackend(
              session.getMonitoredStore(),
              getDisk(id).directory(),
              hasAmpleMemory ? 64 << 20 : (16 * 1024) << random.nextInt(7),
              hasAmpleMemory ? 1 << 30 : (1L << (5 * random.nextInt(6))) - 1,
              node);
      backends.put(id, backend);
      workers.put(
          id,
          new WorkerRuntime(
              node,
              node,
              session,
              backend,
              job::selectRegion,
              (32 * 1024) << random.nextInt(8),
              logProviders));
      session.startSession(planning.wrapHost(workers.get(id), node));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void injectSinkError() throws IOException {
    if (queue.getMillis() < jobFailuresUntilMillis) {
      throw new IllegalStateException("injected");
    }
    if (queue.getMillis() < sinkOutageUntilMillis) {
      throw new IOException("injected outage");
    }
    if (queue.getMillis() < sinkErrorsUntilMillis && random.nextInt(5) == 0) {
      throw new IOException("injected");
    }
  }

  private void checkEntry(LogEntry entry, ReplicatedState state) {
    entryCount++;
    if (entry instanceof LogEntry.PutRegions(List<RegionRecord> records)
        && (lastRecord == null
            || records.getFirst().deployment().job().sequence()
                >= lastRecord.deployment().job().sequence())) {
      lastRecord = records.getFirst();
      commits.setRecords(records);
      listRecords().forEach(this::checkRecord);
    }
    for (RegionRecord record : listRecords()) {
      ReplicatedState.Region region = state.getRegion(record.getRegionId());
      commits
          .getRegion(record.deployment().job())
          .recordCommit(region == null ? 0 : region.committedCheckpointId());
    }
  }

  private void checkRecord(RegionRecord record) {
    for (RegionRecord.Failure failure : record.errors()) {
      String stackTrace = failure.error().stackTrace();
      if (!stackTrace.isEmpty() && expectedErrors.stream().noneMatch(stackTrace::contains)) {
        queue.reportViolation(
            "no fault explains the failure of attempt=" + failure.attempt() + ": " + stackTrace);
      }
    }
    Deployment deployment = record.deployment();
    List<NodeAddress> members = deployment.placement().workers();
    if (members.stream().map(NodeAddress::release).distinct().count() > 1) {
      queue.reportViolation("attempt=" + deployment.attempt() + " mixes releases: " + members);
    }
    long baseId = deployment.base() == null ? 0 : deployment.base().checkpointId();
    long committedId = commits.getRegion(deployment.job()).getCommittedId();
    if (CheckpointIds.getAttempt(committedId) < deployment.attempt()
        && baseId < committedId
        && !acceptsLostCommits) {
      queue.reportViolation(
          "P6: attempt=%d starts from checkpoint=%d, before committed checkpoint=%d"
              .formatted(deployment.attempt(), baseId, committedId));
    }
  }
}
