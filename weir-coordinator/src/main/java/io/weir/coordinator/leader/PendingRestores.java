package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Admits one restore of a job's output at a time. A restored job claims its destinations only after
 * its first commit, so until then a second restore would pass the check of their progress, and each
 * job could win some of the shards.
 */
final class PendingRestores {
  /** A sink that continues the output of the job with {@code originSequence}. */
  private record Output(long originSequence, RestoredSink sink) {
    boolean conflictsWith(String otherJobId, Output other) {
      return originSequence == other.originSequence
          && sink.mayShareDestination(otherJobId, other.sink);
    }
  }

  private final LeaderContext context;
  private final JobTable jobs;

  /** Those of the submissions in progress. */
  private final Map<String, List<Output>> outputsByJobId = new HashMap<>();

  PendingRestores(LeaderContext context, JobTable jobs) {
    this.context = context;
    this.jobs = jobs;
  }

  /** Runs {@code restore}, unless it conflicts with another and not {@code repetitionAllowed}. */
  <T> CompletableFuture<T> runRestore(
      PlannedRegions planned,
      Deployment.Origin origin,
      boolean repetitionAllowed,
      Supplier<CompletableFuture<T>> restore) {
    List<Output> outputs =
        planned.regions().stream().flatMap(region -> listOutputs(origin, region.plan())).toList();
    if (!repetitionAllowed) {
      outputsByJobId.forEach((jobId, other) -> checkDisjoint(outputs, jobId, other.stream()));
      jobs.listJobs().stream()
          .flatMap(job -> job.listRegions().stream())
          .forEach(region -> checkRunningRegion(outputs, region.getRecord()));
    }
    String jobId = planned.describeJob().jobId();
    CompletableFuture<T> result = restore.get();
    outputsByJobId.put(jobId, outputs);
    return result.whenCompleteAsync((_, _) -> outputsByJobId.remove(jobId), context);
  }

  private static void checkRunningRegion(List<Output> outputs, JobRecord record) {
    Deployment deployment = record.deployment();
    Deployment.Origin origin = deployment.base() == null ? null : deployment.base().origin();
    if (record.state() == JobRecord.State.RUNNING
        && deployment.startsFromSavepoint()
        && origin != null) {
      checkDisjoint(
          outputs, deployment.job().getSubmissionId(), listOutputs(origin, deployment.plan()));
    }
  }

  private static void checkDisjoint(List<Output> outputs, String jobId, Stream<Output> other) {
    other
        .filter(output -> outputs.stream().anyMatch(own -> own.conflictsWith(jobId, output)))
        .findFirst()
        .ifPresent(
            output -> {
              throw new RefusalException(
                  "job %s has restored the savepoint, or another of the same job, to the destination of sink=%s, so this job would repeat output: cancel that job, or pass --allow-repeated-output"
                      .formatted(jobId, output.sink().sinkId()));
            });
  }

  private static Stream<Output> listOutputs(Deployment.Origin origin, JobPlan plan) {
    return RestoredSink.listSinks(plan).map(sink -> new Output(origin.jobSequence(), sink));
  }
}
