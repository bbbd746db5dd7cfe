package io.weir.runtime.worker;

import io.weir.api.graph.Operation;
import io.weir.api.io.Backoff;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SecretMask;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.RestoreCheck;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.CurrentRecord;
import io.weir.state.cache.BoundedExecutor;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Runs the {@link RestoreCheck} of each shard in a region that is yet to start. */
final class SavepointSinks {
  private static final int MAX_CONCURRENT_CHECKS = 8;
  private static final int MAX_FAILURE_COUNT = 24;
  private static final Backoff BACKOFF = new Backoff(50, 1000);
  private static final long SHARD_MEMORY_BYTES = 1 << 20;

  private final WorkerServices services;
  private final Deployment deployment;
  private final JobStorage storage;
  private final BaseCheckpoint base;
  private final Executor executor;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  SavepointSinks(WorkerServices services, Deployment deployment) {
    this.services = services;
    this.deployment = deployment;
    storage = services.stateBackend().openJob(deployment.job().id());
    base = new BaseCheckpoint(deployment, storage);
    executor = new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_CHECKS);
  }

  /** The result fails if a shard would repeat output, or cannot be checked. */
  CompletableFuture<?> checkShards() {
    runWithRetries(this::startChecks, 0);
    return result;
  }

  private interface Step {
    void runStep() throws IOException;
  }

  private void startChecks() throws IOException {
    PhysicalGraph graph = services.buildGraph(deployment.job());
    var checks = new ArrayList<CompletableFuture<?>>();
    for (int vertexIndex = 0; vertexIndex < graph.getVertices().size(); vertexIndex++) {
      if (graph.getVertices().get(vertexIndex).head().operation()
          instanceof Operation.Write<?> write) {
        JobPlan.Vertex vertex = deployment.plan().vertices().get(vertexIndex);
        for (int shard = 0; shard < vertex.parallelism(); shard++) {
          var task = new TaskId(vertexIndex, shard);
          var check = new CompletableFuture<Void>();
          checks.add(check);
          runWithRetries(
              () -> {
                RestoreCheck.findRepetition(createContext(task, vertex, graph), write.sink())
                    .ifPresent(this::refuseJob);
                check.complete(null);
              },
              0);
        }
      }
    }
    var _ =
        CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> result.complete(null));
  }

  private void runWithRetries(Step step, int failureCount) {
    executor.execute(
        () -> {
          try {
            if (!result.isDone()) {
              step.runStep();
            }
          } catch (IOException | UncheckedIOException exception) {
            if (failureCount >= MAX_FAILURE_COUNT) {
              refuseJob("cannot check whether the job would repeat output: " + exception);
            }
            services
                .scheduler()
                .scheduleAction(
                    TimeUnit.MILLISECONDS.toNanos(BACKOFF.computeDelayMillis(failureCount)),
                    () -> runWithRetries(step, failureCount + 1));
          } catch (RuntimeException | Error failure) {
            refuseJob("cannot check whether the job would repeat output: " + failure);
          }
        });
  }

  private void refuseJob(String cause) {
    result.completeExceptionally(
        new IllegalArgumentException(
            new SecretMask(deployment.job().parameters()).maskText(cause)));
  }

  private OperatorContext createContext(TaskId task, JobPlan.Vertex vertex, PhysicalGraph graph)
      throws IOException {
    return new OperatorContext(
        deployment,
        vertex,
        new CurrentRecord(task.taskIndex()),
        new TaskSignals(),
        base.readState(task, graph),
        storage,
        services.scheduler(),
        _ -> {},
        () -> {},
        () -> SHARD_MEMORY_BYTES,
        services.coordinator()::getLeaderEpochMillis);
  }
}
