package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.Sink;
import io.weir.api.graph.Operation;
import io.weir.api.io.Backoff;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RuntimeParameters;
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
import java.util.List;
import java.util.Optional;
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
  private final CompletableFuture<JobPlan> result = new CompletableFuture<>();

  SavepointSinks(WorkerServices services, Deployment deployment) {
    this.services = services;
    this.deployment = deployment;
    storage = services.stateBackend().openJob(deployment.job().id());
    base = new BaseCheckpoint(deployment, storage);
    executor = new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_CHECKS);
  }

  /** Implements {@link io.weir.protocol.job.JobHost#checkRestore}. */
  CompletableFuture<JobPlan> checkShards() {
    runWithRetries(this::startChecks, 0);
    return result;
  }

  private interface Step {
    void runStep() throws IOException;
  }

  /** The checks of one sink's shards. */
  private record SinkCheck(
      int vertexIndex, Sink<?> sink, List<CompletableFuture<RestoreCheck.Result>> shards) {
    Optional<String> findRefusal() {
      return shards.stream()
          .map(CompletableFuture::join)
          .filter(RestoreCheck.Refused.class::isInstance)
          .map(refused -> ((RestoreCheck.Refused) refused).message())
          .findFirst();
    }

    boolean isProgressAbsent() {
      return shards.stream()
          .map(CompletableFuture::join)
          .allMatch(new RestoreCheck.Accepted(true)::equals);
    }
  }

  private void startChecks() throws IOException {
    PhysicalGraph graph = services.buildGraph(deployment.job());
    var checks = new ArrayList<SinkCheck>();
    for (int vertexIndex = 0; vertexIndex < graph.getVertices().size(); vertexIndex++) {
      if (graph.getVertices().get(vertexIndex).head().operation()
          instanceof Operation.Write<?> write) {
        checks.add(startSinkCheck(graph, vertexIndex, write.sink()));
      }
    }
    var _ =
        CompletableFuture.allOf(
                checks.stream()
                    .flatMap(check -> check.shards().stream())
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> runWithRetries(() -> completeChecks(checks), 0));
  }

  private SinkCheck startSinkCheck(PhysicalGraph graph, int vertexIndex, Sink<?> sink) {
    JobPlan.Vertex vertex = deployment.plan().vertices().get(vertexIndex);
    var shards = new ArrayList<CompletableFuture<RestoreCheck.Result>>();
    for (int shard = 0; shard < vertex.parallelism(); shard++) {
      var task = new TaskId(vertexIndex, shard);
      var check = new CompletableFuture<RestoreCheck.Result>();
      shards.add(check);
      runWithRetries(
          () -> check.complete(RestoreCheck.checkShard(createContext(task, vertex, graph), sink)),
          0);
    }
    return new SinkCheck(vertexIndex, sink, shards);
  }

  private void completeChecks(List<SinkCheck> checks) throws IOException {
    List<String> refusals = checks.stream().flatMap(check -> check.findRefusal().stream()).toList();
    if (!refusals.isEmpty()) {
      refuseJob(String.join("; ", refusals));
      return;
    }
    Deployment.Base savepoint = requireNonNull(deployment.base());
    List<String> resetIds = RuntimeParameters.listResetSinkIds(deployment.job().parameters());
    var vertices = new ArrayList<>(deployment.plan().vertices());
    for (SinkCheck check : checks) {
      JobPlan.Vertex vertex = vertices.get(check.vertexIndex());
      // A key's later records must follow the partition of its chunks in the savepoint.
      if (resetIds.contains(vertex.id())
          && check.isProgressAbsent()
          && !savepoint.unaligned()
          && !savepoint.unpublished()) {
        vertices.set(
            check.vertexIndex(),
            new JobPlan.Vertex(
                vertex.id(),
                vertex.kind(),
                vertex.parallelism(),
                check.sink().fetchPartitionCount(),
                vertex.operatorNames(),
                vertex.states()));
      }
    }
    result.complete(deployment.plan().withVertices(vertices));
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
              refuseJob("cannot check the sinks' progress: " + exception);
            }
            services
                .scheduler()
                .scheduleAction(
                    TimeUnit.MILLISECONDS.toNanos(BACKOFF.computeDelayMillis(failureCount)),
                    () -> runWithRetries(step, failureCount + 1));
          } catch (RuntimeException | Error failure) {
            refuseJob("cannot check the sinks' progress: " + failure);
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
        base.readState(task),
        storage,
        services.scheduler(),
        _ -> {},
        () -> {},
        () -> SHARD_MEMORY_BYTES,
        services.coordinator()::getLeaderEpochMillis);
  }
}
