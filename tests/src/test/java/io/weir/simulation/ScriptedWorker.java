package io.weir.simulation;

import io.weir.api.store.ObjectContent;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobHost;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.session.CoordinatorSession;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A worker whose tasks only report counters. They never reach a checkpoint by themselves. */
final class ScriptedWorker implements JobHost {
  /** Makes every attempt fail at its start. */
  static final String FAILURE_PARAMETER = "fail";

  /** The parallelism of a declared region. Without it, the job has only its main region. */
  static final String REGION_PARAMETER = "region-parallelism";

  /** Makes the main region's vertex a source, which has a lag. */
  static final String MAIN_SOURCE_PARAMETER = "main-source";

  /** Adds a sink with that many shards. */
  static final String SHARD_COUNT_PARAMETER = "shard-count";

  final ScriptedLoad load;
  final Map<String, Long> intervalLimitsMillis = new TreeMap<>();
  long heapBytes = 1L << 30;
  boolean reachesStore = true;
  boolean reachesConnectors = true;
  int connectionCheckCount;
  boolean failsWarmUp;
  int warmUpMillis;
  String planError;
  boolean halted;
  String stallCause;
  List<SourceDirective> sourceDirectives = List.of();

  /** What the last plan request had to be compatible with. */
  JobPlan previousPlan;

  private final SimulatedNode node;
  private final CoordinatorSession session;
  private final Map<String, Deployment> deployments = new TreeMap<>();
  private final Map<String, Long> alignedRequestIds = new TreeMap<>();

  ScriptedWorker(SimulatedNode node, List<String> coordinatorIds) {
    this.node = node;
    load = new ScriptedLoad(node.getNanoTime());
    node.cpuTimes = load::getCpuTimes;
    session =
        new CoordinatorSession(
            node,
            node,
            coordinatorIds.stream().map(id -> new NodeAddress(id, 0, id, Map.of())).toList(),
            1,
            new MemoryStore(
                () -> {
                  if (!reachesStore) {
                    throw new IOException("injected");
                  }
                }));
    session.startSession(this);
  }

  void proposeCommit(long checkpointId) {
    deployments
        .values()
        .forEach(
            deployment -> {
              session.proposeCommit(
                  new CommitProposal(
                      deployment.job().id(),
                      deployment.attempt(),
                      checkpointId,
                      0,
                      false,
                      null,
                      List.of(),
                      List.of(),
                      intervalLimitsMillis.getOrDefault(deployment.job().id(), 0L)));
            });
  }

  /** Answers each pending request with an empty aligned checkpoint in {@code store}. */
  void commitAlignedCheckpoints(MemoryStore store) throws IOException {
    for (var request : alignedRequestIds.entrySet()) {
      String jobId = request.getKey();
      Deployment deployment = deployments.get(jobId);
      long checkpointId = CheckpointIds.getFirstId(deployment.attempt()) + 1;
      for (int index = 0; index < deployment.placement().countObjects(); index++) {
        store.putObject(
            StoreLayout.getCheckpointObject(jobId, checkpointId, index),
            ObjectContent.wrapBytes(new byte[0]));
      }
      var aligned = new CommitProposal.Aligned(request.getValue(), checkpointId, true);
      session.proposeCommit(
          new CommitProposal(
              jobId,
              deployment.attempt(),
              checkpointId,
              0,
              false,
              aligned,
              List.of(),
              List.of(),
              0));
    }
    alignedRequestIds.clear();
  }

  List<String> listRegionIds() {
    return List.copyOf(deployments.keySet());
  }

  int getTaskCount() {
    return deployments.values().stream()
        .mapToInt(deployment -> listTaskIndexes(deployment).size())
        .sum();
  }

  @Override
  public long getHeapBytes() {
    return heapBytes;
  }

  @Override
  public CompletableFuture<PlannedJob> planJob(JobSpec job, int threadCount, JobPlan previous) {
    previousPlan = previous;
    if (!reachesStore) {
      return new CompletableFuture<>();
    }
    if (planError != null) {
      return CompletableFuture.failedFuture(new IOException(planError));
    }
    if (!reachesConnectors) {
      return CompletableFuture.failedFuture(new IOException("injected outage of the broker"));
    }
    String regionParallelism = job.parameters().get(REGION_PARAMETER);
    var vertices = new ArrayList<JobPlan.Vertex>();
    vertices.add(
        new JobPlan.Vertex(
            "vertex",
            job.region().isDeclared() || job.parameters().containsKey(MAIN_SOURCE_PARAMETER)
                ? JobPlan.VertexKind.SOURCE
                : JobPlan.VertexKind.KEYED,
            job.region().isDeclared() ? Integer.parseInt(regionParallelism) : job.parallelism(),
            0,
            List.of(),
            List.of()));
    if (job.parameters().get(SHARD_COUNT_PARAMETER) instanceof String count) {
      vertices.add(
          new JobPlan.Vertex(
              "sink", JobPlan.VertexKind.SINK, Integer.parseInt(count), 0, List.of(), List.of()));
    }
    return CompletableFuture.completedFuture(
        new PlannedJob(
            job.id(),
            new JobPlan(vertices, List.of(), 50),
            List.of(),
            regionParallelism == null ? List.of() : List.of("small")));
  }

  @Override
  public CompletableFuture<JobPlan> describePlan(JobSpec job, JobPlan plan) {
    return CompletableFuture.completedFuture(plan);
  }

  @Override
  public CompletableFuture<String> compareKeys(
      JobSpec job, JobPlan plan, JobSpec previousJob, JobPlan previousPlan) {
    return CompletableFuture.completedFuture("");
  }

  @Override
  public CompletableFuture<String> findRefusal(JobSpec job, JobPlan plan) {
    return CompletableFuture.completedFuture("");
  }

  @Override
  public CompletableFuture<JobPlan> checkRestore(Deployment next) {
    return CompletableFuture.completedFuture(next.plan());
  }

  @Override
  public CompletableFuture<?> checkConnections(JobSpec job) {
    connectionCheckCount++;
    return reachesConnectors
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new IOException("injected refusal of a connection"));
  }

  @Override
  public CompletableFuture<?> warmUpJob(Deployment next) {
    if (failsWarmUp) {
      return CompletableFuture.failedFuture(new IOException("injected failure of a read"));
    }
    var result = new CompletableFuture<Void>();
    node.scheduleAction(TimeUnit.MILLISECONDS.toNanos(warmUpMillis), () -> result.complete(null));
    return result;
  }

  @Override
  public void deployAttempt(Deployment next) {
    deployments.put(next.job().id(), next);
    if (next.job().parameters().containsKey(FAILURE_PARAMETER)) {
      session.reportFailure(
          next.job().id(), next.attempt(), new JobError("scripted", "", "", "", true));
    } else {
      session.reportRunning(next.job().id(), next.attempt());
    }
  }

  @Override
  public void stopJob(String jobId, int attempt) {
    deployments.remove(jobId);
    alignedRequestIds.remove(jobId);
  }

  @Override
  public void directSources(String jobId, int attempt, List<SourceDirective> directives) {
    sourceDirectives = directives;
  }

  @Override
  public void limitInterval(String jobId, int attempt, long minIntervalMillis) {
    intervalLimitsMillis.put(jobId, minIntervalMillis);
  }

  @Override
  public void notifyCommit(String jobId, long checkpointId) {}

  @Override
  public void notifyVerification(String jobId, int attempt, List<String> objectNames) {}

  @Override
  public void requestAlignedCheckpoint(String jobId, int attempt, long requestId) {
    halted = true;
    alignedRequestIds.put(jobId, requestId);
  }

  @Override
  public void releaseAlignedCheckpoint(String jobId, int attempt, long requestId) {
    halted = false;
  }

  @Override
  public void suspendCheckpoints(String jobId, int attempt) {}

  @Override
  public void throttleTasks(String jobId, int attempt, double taskShare) {
    load.throttleShare = taskShare;
  }

  @Override
  public List<AttemptReport> getReports() {
    Map<Deployment, List<AttemptReport.TaskReport>> tasks =
        load.runTasks(
            deployments.values().stream()
                .collect(Collectors.toMap(deployment -> deployment, this::listTaskIndexes)),
            node.getNanoTime(),
            stallCause);
    return deployments.values().stream()
        .map(
            each ->
                new AttemptReport(
                    each.job().id(), each.attempt(), true, 0, 0, tasks.get(each), List.of(), false))
        .toList();
  }

  private List<Integer> listTaskIndexes(Deployment deployment) {
    Placement placement = deployment.placement();
    int workerIndex = placement.workers().indexOf(node.getLocalAddress());
    return IntStream.range(0, placement.workerIndexes().getFirst().size())
        .filter(task -> placement.getWorkerIndex(0, task) == workerIndex)
        .boxed()
        .toList();
  }
}
