package io.weir.testing.job;

import static java.util.Objects.requireNonNull;

import io.weir.api.Job;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.worker.WorkerRuntime;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The production runtime for one attempt, with a coordinator that commits every proposal. */
final class EmbeddedWorker implements CoordinatorClient {
  /** As on a cluster, the first record of a partition is a time jump if it is far ahead of this. */
  private static final long SUBMISSION_MILLIS = System.currentTimeMillis();

  private static final long MEMORY_BYTES = 256L << 20;

  /** Covers several checkpoints, and the age of a task's report. */
  private static final Duration ROUND = Duration.ofMillis(500);

  private static final int MAX_ROUND_COUNT = 100_000;

  private final ManualScheduler scheduler;
  private final WorkerRuntime runtime;
  final Deployment deployment;
  private CommitProposal.@Nullable Aligned aligned;
  private @Nullable JobError error;

  /**
   * Plans {@code job} as the successor of {@code previous}, whose checkpoint it takes last, or of
   * the savepoint in {@code store}.
   */
  EmbeddedWorker(
      Job job,
      Map<String, String> parameters,
      ManualScheduler scheduler,
      ObjectStore store,
      Path directory,
      @Nullable EmbeddedWorker previous)
      throws IOException {
    this.scheduler = scheduler;
    Deployment.Base saved =
        previous == null && Savepoint.existsIn(store)
            ? Savepoint.readFrom(store).createBase()
            : null;
    int attempt =
        1
            + (previous != null
                ? previous.deployment.attempt()
                : saved == null ? 0 : CheckpointIds.getAttempt(saved.checkpointId()));
    var address = new NodeAddress("worker", attempt, "host", Map.of());
    runtime =
        new WorkerRuntime(
            scheduler,
            new LoopbackNetwork(address, scheduler),
            this,
            new StateBackend(
                store, directory.resolve("attempt-" + attempt), MEMORY_BYTES, scheduler),
            _ -> job,
            MEMORY_BYTES,
            List.of());
    var specParameters = new HashMap<>(parameters);
    if (saved != null) {
      // A driver's sinks start without the savepoint's progress.
      specParameters.put(RuntimeParameters.ALLOW_REPEATED_OUTPUT, "true");
    }
    var spec =
        new JobSpec(Savepoint.JOB_ID, SUBMISSION_MILLIS, "test", "", specParameters, List.of(), 1)
            .withRegion(Savepoint.JOB_ID, RegionRole.UNDIVIDED);
    JobPlan plan =
        planJob(
            spec,
            previous != null ? previous.deployment.plan() : saved == null ? null : saved.plan());
    var placement =
        new Placement(
            List.of(address),
            plan.vertices().stream()
                .map(vertex -> Collections.nCopies(vertex.parallelism(), 0))
                .toList());
    deployment =
        new Deployment(
            spec, attempt, plan, placement, previous == null ? saved : previous.stopAtCheckpoint());
    runtime.deployAttempt(deployment);
  }

  /** Runs the job until {@code condition} holds after a round, and rethrows a task's failure. */
  void runUntil(BooleanSupplier condition) {
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      scheduler.runActions(ROUND);
      if (error != null) {
        throw new JobFailedException(error);
      }
      if (condition.getAsBoolean()) {
        return;
      }
    }
    throw new IllegalStateException("the job is still busy after roundCount=" + MAX_ROUND_COUNT);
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

  void stopJob() {
    runtime.stopJob(deployment.job().id(), deployment.attempt());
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

  private JobPlan planJob(JobSpec spec, @Nullable JobPlan previousPlan) {
    CompletableFuture<PlannedJob> plan = runtime.planJob(spec, 1, previousPlan);
    runUntil(plan::isDone);
    if (plan.isCompletedExceptionally()) {
      throw new IllegalArgumentException(plan.exceptionNow().getMessage(), plan.exceptionNow());
    }
    return plan.resultNow().plan();
  }

  Deployment.Base stopAtCheckpoint() {
    runtime.requestAlignedCheckpoint(deployment.job().id(), deployment.attempt(), 1);
    runUntil(() -> aligned != null);
    long checkpointId = requireNonNull(aligned).checkpointId();
    stopJob();
    return new Deployment.Base(checkpointId, deployment.plan(), deployment.placement(), false);
  }
}
