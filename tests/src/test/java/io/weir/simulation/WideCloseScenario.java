package io.weir.simulation;

import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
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
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Runs a {@link WideCloseJob} on many workers under a {@link DelayModel}, and measures closes. */
final class WideCloseScenario implements AutoCloseable {
  private static final int TASKS_PER_WORKER = 7;

  /** Those of a worker with 1,500 MB. */
  private static final long BUFFER_BYTES = 115 << 20;

  private static final long STATE_BYTES = 620 << 20;
  private static final int TIMEOUT_MILLIS = 60_000;

  /** The size of the cluster and of the job. Each window has all keys. */
  record Shape(
      int hostCount,
      int workersPerHost,
      int sourceCount,
      int shardCount,
      int keyCount,
      int recordsPerKey,
      int paddingBytes) {
    /** As in {@link #FULL}, a task has 20 kB of results for each shard. */
    static final Shape SMALL = new Shape(8, 6, 16, 32, 32_000, 16, 6400);

    /** The channels and the output bytes of the grid job on 400 workers, with fewer keys. */
    static final Shape FULL = new Shape(25, 16, 16, 32, 1_120_000, 2, 1600);

    long countRecordsPerWindow() {
      return (long) keyCount * recordsPerKey;
    }
  }

  /**
   * One close. Times are milliseconds after it was due.
   *
   * @param crossingMillis until each source task has read the record that closes the window
   * @param idleMillis from then until the last of them has sent that time on all channels
   * @param checkpointCount the checkpoints that commit after the crossing, through the one whose
   *     markers follow the last result
   * @param outputCheckpointCount those whose markers follow any result
   * @param commitMillis until the last of those has committed
   * @param publicationMillis until the last result is visible
   * @param checkpoints the phases of those that {@code checkpointCount} counts
   */
  record Close(
      long crossingMillis,
      long idleMillis,
      long checkpointCount,
      int outputCheckpointCount,
      long commitMillis,
      long publicationMillis,
      List<String> checkpoints) {}

  final EventQueue queue;
  final DelayModel delays;
  final WideCloseJob job;
  final Map<String, SimulatedNode> nodes = new TreeMap<>();
  final CloseObserver observer;

  private final Shape shape;
  private final Path directory;
  private final CommitHistory commits;
  private final CreditLedger credits;
  private final SimulatedStore store;
  private final SimulatedRaft raft;
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final Map<String, WorkerRuntime> workers = new TreeMap<>();
  private final NavigableMap<Long, Long> commitMillisById = new TreeMap<>();

  WideCloseScenario(long seed, Path directory, Shape shape) {
    this.shape = shape;
    this.directory = directory;
    queue = new EventQueue(seed);
    delays = new DelayModel(queue);
    commits = new CommitHistory(queue);
    credits = new CreditLedger(queue);
    store = new SimulatedStore(queue, commits);
    raft = new SimulatedRaft(queue, SimulatedCluster.COORDINATOR_IDS, this::recordEntry);
    job = new WideCloseJob(queue, delays, commits, shape);
    observer = new CloseObserver(queue, this::getDeployment);
    delays.sendListener = observer::recordMessage;
    for (String id : SimulatedCluster.COORDINATOR_IDS) {
      startCoordinator(createNode(id, id, coordinators.size()));
    }
    for (int index = 0; index < shape.hostCount() * shape.workersPerHost(); index++) {
      int hostIndex = index / shape.workersPerHost();
      startWorker(createNode("worker-%03d".formatted(index), "host-" + hostIndex, hostIndex));
    }
  }

  /** Starts the job with relays and write groups, which a small cluster would not have. */
  void submitJob() {
    queue.runUntil(600 + queue.random.nextInt(2000), () -> false);
    var spec =
        new JobSpec(
            "",
            0,
            "job",
            "",
            Map.of(RuntimeParameters.RELAY_MIN_WORKERS, Integer.toString(shape.shardCount() + 1)),
            List.of(),
            TASKS_PER_WORKER * workers.size());
    var result = coordinators.getFirst().callLeader(leader -> leader.submitJob(spec));
    waitUntil(result::isDone);
    result.join();
  }

  /** Runs until all results of the window are visible. Call it before the window is due. */
  Close measureClose(int windowIndex) {
    long dueMillis = WideCloseJob.getDueMillis(windowIndex);
    waitUntil(() -> queue.getMillis() >= dueMillis);
    observer.startClose(dueMillis);
    waitUntil(() -> job.findPublicationMillis(windowIndex) != null);
    long lastId = observer.getOutputCheckpointIds().getLast();
    long crossingMillis = job.getCrossingMillis(windowIndex);
    long previousId =
        commitMillisById.entrySet().stream()
            .filter(entry -> entry.getValue() <= crossingMillis)
            .mapToLong(Map.Entry::getKey)
            .max()
            .orElseThrow();
    return new Close(
        crossingMillis - dueMillis,
        observer.getWatermarkMillis() - crossingMillis,
        lastId - previousId,
        observer.getOutputCheckpointIds().size(),
        commitMillisById.ceilingEntry(lastId).getValue() - dueMillis,
        job.findPublicationMillis(windowIndex) - dueMillis,
        listCheckpoints().stream()
            .filter(report -> report.checkpointId() > previousId && report.checkpointId() <= lastId)
            .map(report -> describeCheckpoint(report, dueMillis))
            .toList());
  }

  /** Returns the latest attempt's deployment, or null before the first. */
  Deployment getDeployment() {
    return commits.getRecords().isEmpty() ? null : commits.getRecords().getFirst().deployment();
  }

  /** Returns the root's history of checkpoints. */
  List<AttemptReport.CheckpointReport> listCheckpoints() {
    String rootId = getDeployment().placement().workers().getFirst().id();
    return workers.get(rootId).getReports().getFirst().checkpoints();
  }

  void waitUntil(BooleanSupplier condition) {
    if (!queue.runUntil(TIMEOUT_MILLIS, condition)) {
      throw new AssertionError(
          "liveness: timeoutMillis=%d has passed, with records=%s"
              .formatted(
                  TIMEOUT_MILLIS,
                  commits.getRecords().stream().map(RegionRecord::errors).toList()));
    }
  }

  @Override
  public void close() {
    delays.close();
  }

  private static String describeCheckpoint(AttemptReport.CheckpointReport report, long dueMillis) {
    return "{start=%d markers=%d write=%d commit=%d kilobytes=%d channelKilobytes=%d}"
        .formatted(
            report.startEpochMillis() - dueMillis,
            report.snapshotMicros() / 1000,
            report.writeMicros() / 1000,
            report.commitMicros() / 1000,
            report.sizeBytes() / 1000,
            report.channelStateBytes() / 1000);
  }

  private SimulatedNode createNode(String id, String hostLabel, int hostIndex) {
    var node =
        new SimulatedNode(
            queue,
            nodes,
            credits,
            id,
            hostLabel,
            "zone-" + hostIndex % 3,
            Release.CURRENT,
            Map.of());
    node.delayModel = delays;
    return node;
  }

  private void startCoordinator(SimulatedNode node) {
    var state = new ReplicatedState();
    var jobStore = new JobStore(new DelayedStore(store, delays), List.of());
    coordinators.add(
        new Coordinator(
            new Coordinator.Services(node, node, raft.openReplica(node, state), state, jobStore)));
  }

  private void startWorker(SimulatedNode node) {
    String id = node.getLocalAddress().id();
    var session =
        new CoordinatorSession(
            node,
            node,
            SimulatedCluster.COORDINATOR_IDS.stream()
                .map(coordinatorId -> new NodeAddress(coordinatorId, 0, coordinatorId, Map.of()))
                .toList(),
            TASKS_PER_WORKER,
            new DelayedStore(store, delays));
    try {
      var backend =
          new StateBackend(
              session.getMonitoredStore(), directory.resolve(id), STATE_BYTES, 1 << 30, node);
      var worker =
          new WorkerRuntime(node, node, session, backend, _ -> job, BUFFER_BYTES, List.of());
      workers.put(id, worker);
      session.startSession(worker);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void recordEntry(LogEntry entry, ReplicatedState state) {
    if (entry instanceof LogEntry.PutRegions(List<RegionRecord> records)) {
      commits.setRecords(records);
    }
    for (RegionRecord record : commits.getRecords()) {
      if (state.getRegion(record.getRegionId()) instanceof ReplicatedState.Region region) {
        commits.recordCommit(region.committedCheckpointId());
        commitMillisById.putIfAbsent(region.committedCheckpointId(), queue.getMillis());
      }
    }
  }
}
