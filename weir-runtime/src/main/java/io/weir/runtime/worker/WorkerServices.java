package io.weir.runtime.worker;

import io.weir.api.Job;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.Network;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.util.Map;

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

  /** Returns the services for calls of {@code job} outside an attempt. */
  WorkerServices withScope(JobSpec job) {
    return withResources(new JobScope(scheduler, new AttemptId(job.id(), 0)), buffers);
  }

  /** Builds a new instance of the job's graph, in an action of the scheduler. May block. */
  PhysicalGraph buildGraph(JobSpec job) throws IOException {
    Job instance = jobLoader.loadJob(job);
    if (scheduler instanceof JobScope scope) {
      scope.setJobClass(instance.getClass());
    }
    return new PhysicalGraph(instance, job.parameters(), job.region().name());
  }
}
