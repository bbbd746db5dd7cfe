package io.weir.runtime.worker;

import io.weir.api.Job;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.Network;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.task.Failures;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a worker's jobs share. */
record WorkerServices(
    Scheduler scheduler,
    Network network,
    CoordinatorClient coordinator,
    StateBackend stateBackend,
    JobLoader jobLoader,
    Map<String, LogTransportProvider> logTransports,
    BufferBudget buffers) {
  WorkerServices withResources(Scheduler otherScheduler, BufferBudget otherBuffers) {
    return new WorkerServices(
        otherScheduler, network, coordinator, stateBackend, jobLoader, logTransports, otherBuffers);
  }

  /**
   * Starts a call of {@code job} outside an attempt. It gets the services of the job's scope, and
   * holds the job's classes until its result completes.
   */
  <T extends @Nullable Object> CompletableFuture<T> callInScope(
      JobSpec job, Function<WorkerServices, CompletableFuture<T>> call) {
    JobLoader.Lease lease = jobLoader.retainClasses(job);
    CompletableFuture<T> result =
        call.apply(withResources(new JobScope(scheduler, new AttemptId(job.id(), 0)), buffers));
    var _ =
        result.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                jobLoader.handleFailure(job, Failures.describeFailure(failure, ""));
              }
              lease.releaseClasses();
            });
    return result;
  }

  /** Builds a new instance of the job's graph, in an action of the scheduler. May block. */
  PhysicalGraph buildGraph(JobSpec job) throws IOException {
    return buildGraph(job, job.parameters());
  }

  /** The graph reads the job's parameters through {@code parameters}. */
  PhysicalGraph buildGraph(JobSpec job, Map<String, String> parameters) throws IOException {
    Job instance = jobLoader.loadJob(job);
    if (scheduler instanceof JobScope scope) {
      scope.setJobClass(instance.getClass());
    }
    return new PhysicalGraph(instance, parameters, job.region().name());
  }
}
