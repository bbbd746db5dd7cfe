package io.weir.simulation;

import io.weir.protocol.job.InputRules;
import io.weir.protocol.job.JobHost;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Retention;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Delays the plans of all workers, as a slow connector does. */
final class DelayedPlanning {
  int delayMillis;

  /** The worker with this id never answers a request for a plan. */
  String silentWorkerId = "";

  /** True for plans as format version 1 had them. */
  boolean omitsDescriptions;

  /** Not null for plans as a release before 0.4.0 made them. */
  InputRules earlierRules;

  JobHost wrapHost(JobHost host, SimulatedNode node) {
    return (JobHost)
        Proxy.newProxyInstance(
            JobHost.class.getClassLoader(),
            new Class<?>[] {JobHost.class},
            (_, method, arguments) -> {
              Object result = method.invoke(host, arguments);
              if (!method.getName().equals("planJob")) {
                return result;
              }
              if (node.getLocalAddress().id().equals(silentWorkerId)) {
                return new CompletableFuture<>();
              }
              var delay = new CompletableFuture<Object>();
              if (delayMillis == 0) {
                delay.complete(null);
              } else {
                node.scheduleAction(
                    TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> delay.complete(null));
              }
              boolean omitting = omitsDescriptions;
              return delay
                  .thenCompose(_ -> (CompletableFuture<?>) result)
                  .thenApply(planned -> (PlannedJob) planned)
                  .thenApply(planned -> omitting ? removeDescriptions(planned) : planned)
                  .thenApply(planned -> earlierRules == null ? planned : addEarlierRules(planned));
            });
  }

  private PlannedJob addEarlierRules(PlannedJob planned) {
    return new PlannedJob(
        planned.jobId(),
        planned.plan().withInputRules(earlierRules),
        planned.readParameterNames(),
        planned.declaredRegionNames());
  }

  private static PlannedJob removeDescriptions(PlannedJob planned) {
    List<JobPlan.Vertex> vertices =
        planned.plan().vertices().stream()
            .map(
                vertex ->
                    vertex.withStates(
                        vertex.states().stream()
                            .filter(state -> !Retention.isEntry(state))
                            .toList()))
            .toList();
    return new PlannedJob(
        planned.jobId(),
        planned.plan().withVertices(vertices).withOperators(List.of()),
        planned.readParameterNames(),
        planned.declaredRegionNames());
  }
}
