package io.weir.coordinator.leader;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.WriteGroups;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Starts new jobs, with empty state or from a savepoint. Results complete in the mailbox. */
final class JobLauncher {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private final LeaderContext context;
  private final JobPlanning planning;
  private final Savepoints savepoints;
  private final JobTable jobs;
  private final Set<String> reservedNames = new HashSet<>();

  JobLauncher(LeaderContext context, JobPlanning planning, Savepoints savepoints, JobTable jobs) {
    this.context = context;
    this.planning = planning;
    this.savepoints = savepoints;
    this.jobs = jobs;
  }

  CompletableFuture<PlannedJob> submitJob(JobSpec request) {
    return reserveName(
        request.name(),
        () -> startJob(request, null, _ -> CompletableFuture.completedFuture(null)));
  }

  CompletableFuture<PlannedJob> restoreJob(
      JobSpec request, ObjectStore source, @Nullable String linkPrefix) {
    return reserveName(
        request.name(),
        () ->
            savepoints
                .readSavepoint(source)
                .thenCompose(this::describeSavepoint)
                .thenCompose(
                    savepoint -> startFromSavepoint(request, source, savepoint, linkPrefix)));
  }

  /** A savepoint of format version 1 can be described only in the cluster that knows its job. */
  private CompletableFuture<Savepoint> describeSavepoint(Savepoint savepoint) {
    JobSupervisor origin = jobs.getJob(createJobId(savepoint.jobName(), savepoint.jobSequence()));
    return origin == null
        ? CompletableFuture.completedFuture(savepoint)
        : planning
            .describePlan(savepoint.plan(), origin.getRecord().deployment())
            .thenApply(savepoint::withPlan);
  }

  private static String createJobId(String name, long sequence) {
    return name + "-" + sequence;
  }

  private CompletableFuture<PlannedJob> startFromSavepoint(
      JobSpec request, ObjectStore source, Savepoint savepoint, @Nullable String linkPrefix) {
    boolean repetitionAllowed =
        "true".equals(request.parameters().get(RuntimeParameters.ALLOW_REPEATED_OUTPUT));
    if (!savepoint.jobStopped() && !repetitionAllowed) {
      throw new RefusalException(
          "job "
              + savepoint.jobName()
              + " continued after this savepoint, so a new job repeats its later output: use the savepoint of a stopped job, or pass --allow-repeated-output");
    }
    // Sinks fence by sequence, and the other cluster's clock may be ahead.
    jobs.raiseSequence(savepoint.jobSequence());
    Deployment.Base base = savepoint.createBase();
    SavepointLink link =
        linkPrefix == null ? null : new SavepointLink(linkPrefix, base.checkpointId());
    return startJob(
        applyChannelDefaults(request, savepoint.channels()),
        base,
        jobId -> savepoints.importCheckpoint(source, base, jobId, link));
  }

  private static JobSpec applyChannelDefaults(
      JobSpec request, Savepoint.@Nullable Channels channels) {
    if (channels == null) {
      return request;
    }
    JobSpec spec =
        request.parallelism() == 0 ? request.withParallelism(channels.parallelism()) : request;
    return spec.transportOverrides().isEmpty()
        ? spec.withTransportOverrides(channels.transportOverrides())
        : spec;
  }

  /** Refuses a plan that would lose the savepoint's channel state or unpublished output. */
  private static PlannedJob adaptToBase(JobSpec spec, PlannedJob planned, Deployment.Base base) {
    var change = new JobChange(spec, planned.plan(), base.plan());
    JobChange adapted = change.adaptToBase(base, base.plan());
    if (adapted == null) {
      throw new RefusalException(
          "the savepoint has records in its channels, so the job must keep its sources, keyed operators, sinks, state types, parallelism and transports: change them with job update once it runs");
    }
    String droppedOutput = change.findDroppedOutput(base);
    if (droppedOutput != null) {
      throw new RefusalException("the savepoint " + droppedOutput);
    }
    return new PlannedJob(planned.jobId(), adapted.plan(), planned.readParameterNames());
  }

  private CompletableFuture<PlannedJob> reserveName(
      String name, Supplier<CompletableFuture<PlannedJob>> submission) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new RefusalException("job name=\"" + name + "\" does not match " + NAME_PATTERN);
    }
    if (jobs.hasActiveJob(name) || !reservedNames.add(name)) {
      throw new RefusalException(
          "a job named " + name + " exists: cancel it, or choose another name");
    }
    return submission.get().whenCompleteAsync((_, _) -> reservedNames.remove(name), context);
  }

  /**
   * The first attempt follows that of {@code base}, so that the job's checkpoint ids are above all
   * that the base refers to. {@code importState} takes the job's id.
   */
  private CompletableFuture<PlannedJob> startJob(
      JobSpec request,
      Deployment.@Nullable Base base,
      Function<String, CompletableFuture<?>> importState) {
    long sequence = jobs.createSequence();
    JobSpec spec =
        planning.resolveParallelism(
            new JobSpec(
                createJobId(request.name(), sequence),
                sequence,
                request.name(),
                request.jarObject(),
                request.parameters(),
                request.transportOverrides(),
                request.parallelism()));
    return planning
        .planJob(spec, base == null ? null : base.plan())
        .thenApply(planned -> base == null ? planned : adaptToBase(spec, planned, base))
        .thenCompose(planned -> importState.apply(spec.id()).thenApply(_ -> planned))
        .thenCompose(planned -> addJob(spec, planned, base));
  }

  private CompletableFuture<PlannedJob> addJob(
      JobSpec spec, PlannedJob planned, Deployment.@Nullable Base base) {
    JobPlan plan = planned.plan();
    List<NodeAddress> workers = Placer.selectWorkers(plan, context.listAvailableWorkers());
    if (workers.isEmpty()) {
      throw new RefusalException("no worker is available");
    }
    int attempt = base == null ? 1 : CheckpointIds.getAttempt(base.checkpointId()) + 1;
    Placement placement = WriteGroups.assignObjects(Placer.placeTasks(plan, workers, null), spec);
    var deployment = new Deployment(spec, attempt, plan, placement, base);
    var record = new JobRecord(1, JobRecord.State.RUNNING, deployment, List.of());
    var result = new CompletableFuture<PlannedJob>();
    context.continueAfter(
        context.saveRecord(record),
        _ -> {
          jobs.addJob(record, 0);
          result.complete(planned);
        });
    return result;
  }
}
