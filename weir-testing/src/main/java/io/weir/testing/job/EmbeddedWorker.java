package io.weir.testing.job;

import static java.util.Objects.requireNonNull;

import io.weir.api.Job;
import io.weir.api.connector.StartPosition;
import io.weir.api.graph.MetricValue;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.update.PreviousCode;
import io.weir.protocol.update.RewindRules;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.worker.WorkerRuntime;
import io.weir.state.checkpoint.RewindGapCheck;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.checkpoint.WaitingRecordCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The production runtime for one attempt, with a coordinator that commits every proposal. */
final class EmbeddedWorker implements CoordinatorClient {
  private static final long SUBMISSION_MILLIS = System.currentTimeMillis();

  private static final long MEMORY_BYTES = 256L << 20;

  /** Covers several checkpoints, and the age of a task's report. */
  private static final Duration ROUND = Duration.ofMillis(500);

  private static final int MAX_ROUND_COUNT = 100_000;

  private static final String PREVIOUS_JAR = "previous";

  private final ManualScheduler scheduler;
  private final ObjectStore store;
  private final boolean hasPreviousJob;
  private final NodeAddress address;
  private final WorkerRuntime runtime;
  private JobSpec spec;
  private @Nullable Deployment deployment;
  private long lastRequestId;
  private CommitProposal.@Nullable Aligned aligned;
  private @Nullable JobError error;

  /**
   * {@code previousJob} wrote the state that this worker continues, and {@code lastAttempt} is that
   * of this driver's former worker, or 0.
   */
  EmbeddedWorker(
      Job job,
      Map<String, String> parameters,
      @Nullable Job previousJob,
      ManualScheduler scheduler,
      ObjectStore store,
      Path directory,
      int lastAttempt)
      throws IOException {
    this.scheduler = scheduler;
    this.store = store;
    hasPreviousJob = previousJob != null;
    address = new NodeAddress("worker", lastAttempt + 1, "host", Map.of());
    runtime =
        new WorkerRuntime(
            scheduler,
            new LoopbackNetwork(address, scheduler),
            this,
            new StateBackend(
                store, directory.resolve("after-attempt-" + lastAttempt), MEMORY_BYTES, scheduler),
            loaded ->
                previousJob != null && loaded.jarObject().equals(PREVIOUS_JAR) ? previousJob : job,
            MEMORY_BYTES,
            List.of());
    spec =
        new JobSpec(
                Savepoint.JOB_ID,
                SUBMISSION_MILLIS,
                "test",
                "",
                addDefaults(parameters),
                List.of(),
                0)
            .withRegion(Savepoint.JOB_ID, RegionRole.UNDIVIDED);
  }

  /** Starts with the savepoint in the store, or else with empty state. */
  void startJob(Map<String, String> previousParameters) throws IOException {
    if (!Savepoint.existsIn(store)) {
      deployPlan(planJob(null), null, 1);
      return;
    }
    Savepoint saved = Savepoint.readFrom(store);
    if (hasPreviousJob) {
      JobSpec writer = spec.withParameters(previousParameters);
      JobPlan plan =
          saved.plan().needsPreviousCode()
              ? waitForResult(
                  runtime.describePlan(
                      new PreviousCode(PREVIOUS_JAR, Map.of()).applyTo(writer), saved.plan()))
              : saved.plan();
      saved = saved.withDescription(plan, writer);
    } else if (saved.plan().needsPreviousCode()) {
      throw new IllegalArgumentException(
          PreviousCode.MISSING_MESSAGE
              + ". A JobTestDriver takes them as previousJob and previousParameters");
    }
    Deployment.Base base = saved.createBase();
    JobPlan plan = planJob(base.plan());
    UpdateCheck.checkOverrides(spec.parameters(), Map.of(), List.of(base.plan(), plan));
    checkWaitingRecords(base, plan, saved.hasCodeOf(spec)).throwIfRefused();
    // A driver's sinks start without the savepoint's progress.
    var parameters = new HashMap<>(spec.parameters());
    parameters.put(
        RuntimeParameters.RESET_SINKS,
        String.join(",", plan.vertices().stream().map(JobPlan.Vertex::id).toList()));
    spec = spec.withParameters(parameters);
    deployPlan(plan, base, CheckpointIds.getAttempt(base.checkpointId()) + 1);
  }

  /** Continues from a last checkpoint of {@code previous}, which keeps running after a refusal. */
  void replaceWorker(EmbeddedWorker previous, boolean sameJob) throws IOException {
    JobPlan previousPlan = requireNonNull(previous.deployment).plan();
    JobPlan plan = planJob(previousPlan);
    UpdateCheck.checkOverrides(
        spec.parameters(), previous.spec.parameters(), List.of(previousPlan, plan));
    boolean sameCode = sameJob && spec.matchesCodeDigest(previous.spec.computeCodeDigest());
    if (!sameCode) {
      JobSpec writer = new PreviousCode(PREVIOUS_JAR, Map.of()).applyTo(previous.spec);
      String refusal =
          waitForResult(
              runtime.compareKeys(spec, plan, writer, previousPlan).exceptionally(_ -> ""));
      if (!refusal.isEmpty()) {
        throw new IllegalArgumentException(refusal);
      }
    }
    Deployment.Base base = previous.alignCheckpoint();
    previous.stopUnlessRefused(checkWaitingRecords(base, plan, sameCode));
    deployPlan(plan, base, previous.getAttempt() + 1);
  }

  /**
   * Like {@link #replaceWorker}, with the sources at {@code position} and only the sinks' state.
   */
  void rewindWorker(EmbeddedWorker previous, StartPosition position) throws IOException {
    JobPlan previousPlan = requireNonNull(previous.deployment).plan();
    var parameters = new HashMap<>(spec.parameters());
    parameters.put(RuntimeParameters.REWIND_POSITION, position.formatText());
    JobPlan plan =
        waitForResult(
                runtime.planJob(
                    spec.withParameters(parameters), 1, RewoundPlans.discardState(previousPlan)))
            .plan();
    UpdateCheck.checkOverrides(
        spec.parameters(), previous.spec.parameters(), List.of(previousPlan, plan));
    var refusals = new UpdateRefusals(spec.parameters());
    RewindRules.checkDroppedState(List.of(previousPlan), refusals);
    Deployment.Base base = previous.alignCheckpoint();
    new RewindGapCheck(store, requireNonNull(previous.deployment), base).checkPlan(plan, refusals);
    previous.stopUnlessRefused(refusals);
    deployPlan(plan, base.discardState(), previous.getAttempt() + 1);
  }

  JobSpec getSpec() {
    return spec;
  }

  int getAttempt() {
    return requireNonNull(deployment).attempt();
  }

  /** Runs the job until {@code condition} holds after a round, and rethrows a task's failure. */
  void runUntil(BooleanSupplier condition) {
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      runRound(ROUND);
      if (condition.getAsBoolean()) {
        return;
      }
    }
    throw new IllegalStateException("the job is still busy after roundCount=" + MAX_ROUND_COUNT);
  }

  /** Runs one round of at most {@code maxDuration} on the wall clock too. Returns its duration. */
  Duration runClockRound(Duration maxDuration) {
    Duration duration = maxDuration.compareTo(ROUND) < 0 ? maxDuration : ROUND;
    scheduler.advanceWallClock(duration);
    runRound(duration);
    return duration;
  }

  /** Returns true if a task of the vertex {@code vertexId} holds records. */
  boolean hasBufferedRecords(String vertexId) {
    int vertexIndex = requireNonNull(deployment).plan().findVertex(vertexId);
    return runtime.getReports().stream()
        .flatMap(report -> report.tasks().stream())
        .anyMatch(task -> task.vertexIndex() == vertexIndex && task.bufferedBytes() > 0);
  }

  /** Returns counters that change while any task has work. */
  List<List<Long>> listCounters() {
    return runtime.getReports().stream()
        .flatMap(report -> report.tasks().stream())
        .map(
            task ->
                List.of(
                    task.recordsIn(),
                    task.watermark(),
                    task.bufferedBytes(),
                    task.outputs().stream().mapToLong(edge -> edge.recordCount()).sum()))
        .toList();
  }

  /** Returns the totals of all tasks by name. */
  Map<String, MetricValue> sumMetrics() {
    return runtime.getReports().stream()
        .flatMap(report -> report.tasks().stream())
        .flatMap(task -> task.metrics().stream())
        .collect(Collectors.toMap(MetricValue::name, value -> value, MetricValue::addValue));
  }

  void stopJob() {
    runtime.stopJob(spec.id(), getAttempt());
    scheduler.runActions(ROUND);
  }

  @Override
  public void proposeCommit(CommitProposal proposal) {
    aligned = proposal.aligned();
    scheduler.executeAction(() -> runtime.notifyCommit(proposal.jobId(), proposal.checkpointId()));
  }

  /** The driver waits for the tasks' counters instead. */
  @Override
  public void reportRunning(String jobId, int attempt) {}

  @Override
  public void reportFailure(String jobId, int attempt, JobError failure) {
    error = error == null ? failure : error;
  }

  Deployment.Base stopAtCheckpoint() {
    Deployment.Base base = alignCheckpoint();
    stopJob();
    return base;
  }

  /** A step of the driver's clock is no outage of its sources. */
  private static Map<String, String> addDefaults(Map<String, String> parameters) {
    var result = new HashMap<>(parameters);
    result.putIfAbsent(RuntimeParameters.MAX_RECONNECT, "0");
    return Map.copyOf(result);
  }

  private void runRound(Duration duration) {
    scheduler.runActions(duration);
    if (error != null) {
      throw new JobFailedException(error);
    }
  }

  private Deployment.Base alignCheckpoint() {
    aligned = null;
    runtime.requestAlignedCheckpoint(spec.id(), getAttempt(), ++lastRequestId);
    runUntil(() -> aligned != null);
    Deployment current = requireNonNull(deployment);
    return new Deployment.Base(
        requireNonNull(aligned).checkpointId(), current.plan(), current.placement(), false);
  }

  private JobPlan planJob(@Nullable JobPlan previousPlan) {
    return waitForResult(runtime.planJob(spec, 1, previousPlan)).plan();
  }

  private <T> T waitForResult(CompletableFuture<T> result) {
    runUntil(result::isDone);
    if (result.isCompletedExceptionally()) {
      throw new IllegalArgumentException(result.exceptionNow().getMessage(), result.exceptionNow());
    }
    return result.resultNow();
  }

  private UpdateRefusals checkWaitingRecords(Deployment.Base base, JobPlan plan, boolean sameCode)
      throws IOException {
    var refusals = new UpdateRefusals(spec.parameters());
    for (JobPlan.Vertex vertex : base.plan().vertices()) {
      for (WaitingRecordCheck check :
          WaitingRecordCheck.listChecks(vertex, base.plan(), plan, sameCode)) {
        check.checkBase(store, spec.id(), base, refusals);
      }
    }
    return refusals;
  }

  /** Follows {@link #alignCheckpoint}. After a refusal, the job continues. */
  private void stopUnlessRefused(UpdateRefusals refusals) {
    if (refusals.findMessage() instanceof String message) {
      runtime.releaseAlignedCheckpoint(spec.id(), getAttempt(), lastRequestId);
      throw new IllegalArgumentException(message);
    }
    stopJob();
  }

  private void deployPlan(JobPlan plan, Deployment.@Nullable Base base, int attempt) {
    var placement =
        new Placement(
            List.of(address),
            plan.vertices().stream()
                .map(vertex -> Collections.nCopies(vertex.parallelism(), 0))
                .toList());
    deployment = new Deployment(spec, attempt, plan, placement, base);
    runtime.deployAttempt(deployment);
  }
}
