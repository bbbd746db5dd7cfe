package io.weir.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.job.ArchivedJobs;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.job.JobTable;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.period.RecordWriter;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.planning.PlannedRegions;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.planning.RegionPlans;
import io.weir.coordinator.region.RecordBuilder;
import io.weir.coordinator.savepoint.SavepointImport;
import io.weir.coordinator.savepoint.Savepoints;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RecordSizes;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.update.PreviousCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts new jobs, with empty state or from a savepoint. Results complete in the mailbox. */
final class JobLauncher {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final RecordWriter writer;
  private final RecordBuilder builder;
  private final JobPlanning planning;
  private final Savepoints savepoints;
  private final JobTable jobs;
  private final ArchivedJobs archivedJobs;
  private final Set<String> reservedNames = new HashSet<>();

  /** The jobs whose first record is being written, which can outlast their submission. */
  private final Set<String> unwrittenNames = new HashSet<>();

  JobLauncher(
      LeadershipPeriod period,
      JobStore store,
      RecordWriter writer,
      RecordBuilder builder,
      JobPlanning planning,
      Savepoints savepoints,
      JobTable jobs,
      ArchivedJobs archivedJobs) {
    this.period = period;
    this.store = store;
    this.writer = writer;
    this.builder = builder;
    this.planning = planning;
    this.savepoints = savepoints;
    this.jobs = jobs;
    this.archivedJobs = archivedJobs;
  }

  CompletableFuture<PlannedJob> submitJob(JobSpec request) {
    if (request.parameters().containsKey(RuntimeParameters.RESET_SINKS)) {
      throw new RefusalException("--reset-sink needs --savepoint");
    }
    return reserveName(
        request.name(),
        () ->
            planJob(request, new RegionPlans(Map.of()))
                .thenCompose(this::reserveId)
                .thenCompose(planned -> addJob(planned, createRecords(planned, Map.of()))));
  }

  CompletableFuture<PlannedJob> restoreJob(
      JobSpec request,
      ObjectStore source,
      @Nullable String linkPrefix,
      @Nullable PreviousCode previousCode) {
    return reserveName(
        request.name(),
        () ->
            savepoints
                .readSavepoint(source)
                .thenCompose(
                    regions ->
                        findSavedJob(regions)
                            .thenCompose(job -> describeSavepoint(regions, job, previousCode)))
                .thenCompose(regions -> startFromSavepoint(request, source, regions, linkPrefix)));
  }

  /** Deletes the state that an aborted restore has copied, and prevents the reuse of its id. */
  void discardSubmission(String jobId) {
    jobs.raiseSequence(JobTable.parseSequence(jobId));
    // A deposed leader's listing may have missed the versions that its successor wrote.
    var _ =
        period.confirmPeriod().thenCompose(_ -> period.runInStore(() -> store.deleteState(jobId)));
  }

  /** Adds what a savepoint of an earlier release lacks, from the code that wrote it. */
  private CompletableFuture<Map<String, Savepoint>> describeSavepoint(
      Map<String, Savepoint> regions,
      Optional<JobSupervisor> savedJob,
      @Nullable PreviousCode previousCode) {
    var described = new TreeMap<String, Savepoint>();
    var descriptions = new ArrayList<CompletableFuture<?>>();
    regions.forEach(
        (name, region) -> {
          JobSpec writer =
              previousCode == null
                  ? savedJob.map(job -> findWriter(job, name, region)).orElse(null)
                  : previousCode.applyTo(createEmptySpec(name, region));
          descriptions.add(
              planning
                  .describePlan(region.plan(), region.plan().needsPreviousCode() ? writer : null)
                  .thenAccept(plan -> described.put(name, region.withDescription(plan, writer))));
        });
    return CompletableFuture.allOf(descriptions.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> described);
  }

  /** The result is the job of a savepoint, if this cluster has run it. */
  private CompletableFuture<Optional<JobSupervisor>> findSavedJob(Map<String, Savepoint> regions) {
    Savepoint main = requireNonNull(regions.get(RegionRole.MAIN.name()));
    String jobId = JobTable.createJobId(main.jobName(), main.jobSequence());
    return jobs.findRegion(jobId) == null
        ? archivedJobs.readJob(jobId)
        : CompletableFuture.completedFuture(jobs.findJob(jobId));
  }

  /** Returns the spec of the savepoint's job, if no request can have replaced it since. */
  private static @Nullable JobSpec findWriter(
      JobSupervisor job, String regionName, Savepoint saved) {
    return job.listRegions().stream()
        .map(region -> region.getRecord().deployment())
        .filter(
            deployment ->
                deployment.job().region().name().equals(regionName)
                    && deployment.plan().equals(saved.plan()))
        .filter(
            deployment ->
                deployment.attempt() == CheckpointIds.getAttempt(saved.checkpointId())
                    || (deployment.base() != null
                        && deployment.base().checkpointId() == saved.checkpointId()))
        .map(Deployment::job)
        .findFirst()
        .orElse(null);
  }

  private static JobSpec createEmptySpec(String regionName, Savepoint saved) {
    var main =
        new JobSpec(
            JobTable.createJobId(saved.jobName(), saved.jobSequence()),
            saved.jobSequence(),
            saved.jobName(),
            "",
            Map.of(),
            List.of(),
            0);
    var role = new RegionRole(regionName, List.of());
    return role.isDeclared() ? main.withRegion(main.createRegionId(regionName, 1), role) : main;
  }

  private CompletableFuture<PlannedJob> startFromSavepoint(
      JobSpec request,
      ObjectStore source,
      Map<String, Savepoint> regions,
      @Nullable String linkPrefix) {
    Savepoint savepoint = requireNonNull(regions.get(RegionRole.MAIN.name()));
    // Sinks fence by sequence, and the other cluster's clock may be ahead.
    jobs.raiseSequence(savepoint.jobSequence());
    var restore = new SavepointImport(period, store, savepoints, source, regions);
    Savepoint.Channels channels =
        regions.values().stream()
            .map(Savepoint::channels)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    var parameters = new LinkedHashMap<>(request.parameters());
    for (Savepoint region : regions.values()) {
      region
          .collectDestinations()
          .forEach(
              (sinkId, name) ->
                  parameters.put(RuntimeParameters.SAVED_DESTINATION_PREFIX + sinkId, name));
    }
    return planJob(
            applyChannelDefaults(request.withParameters(parameters), channels), restore.getPlans())
        .thenApply(restore::adaptRegions)
        .thenApply(JobLauncher::checkResetSinks)
        .thenCompose(this::reserveId)
        .thenCompose(
            planned ->
                restore
                    .importState(planned, linkPrefix)
                    .thenCompose(bases -> checkSinks(planned, bases))
                    .thenCompose(records -> addJob(planned, records)));
  }

  private static PlannedRegions checkResetSinks(PlannedRegions planned) {
    List<String> sinkIds =
        planned.regions().stream()
            .flatMap(region -> region.plan().vertices().stream())
            .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK)
            .map(JobPlan.Vertex::id)
            .toList();
    for (String id :
        RuntimeParameters.listResetSinkIds(planned.regions().getFirst().spec().parameters())) {
      if (!sinkIds.contains(id)) {
        throw new RefusalException(
            "--reset-sink \"%s\" is none of the job's sinks %s".formatted(id, sinkIds));
      }
    }
    return planned;
  }

  /** Returns the job's records. A refusal discards the imported state. */
  private CompletableFuture<List<RegionRecord>> checkSinks(
      PlannedRegions planned, Map<String, Deployment.Base> bases) {
    var checks = new ArrayList<CompletableFuture<RegionChange>>();
    for (RegionChange region : planned.regions()) {
      Deployment.Base base = bases.get(region.spec().region().name());
      // A built savepoint continues no job's output.
      checks.add(
          base == null || base.origin() == null
              ? CompletableFuture.completedFuture(region)
              : planning.checkRestore(region, base));
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> {
              List<RegionChange> regions = checks.stream().map(CompletableFuture::join).toList();
              return createRecords(
                  new PlannedRegions(regions, planned.readParameterNames()), bases);
            },
            period)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                discardSubmission(planned.describeJob().jobId());
              }
            },
            period);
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

  private CompletableFuture<PlannedJob> reserveName(
      String name, Supplier<CompletableFuture<PlannedJob>> submission) {
    if (!JobStore.NAME_PATTERN.matcher(name).matches()) {
      throw new RefusalException(
          "job name=\"" + name + "\" does not match " + JobStore.NAME_PATTERN);
    }
    jobs.checkName(name);
    if (jobs.hasActiveJob(name) || unwrittenNames.contains(name) || !reservedNames.add(name)) {
      throw new RefusalException(
          "a job named " + name + " exists: cancel it, or choose another name");
    }
    return archivedJobs
        .checkName(name)
        .thenCompose(_ -> submission.get())
        .whenCompleteAsync((_, _) -> reservedNames.remove(name), period);
  }

  private CompletableFuture<PlannedRegions> planJob(JobSpec request, RegionPlans previous) {
    long sequence = jobs.createSequence(request.name());
    JobSpec spec =
        planning.resolveParallelism(
            new JobSpec(
                JobTable.createJobId(request.name(), sequence),
                sequence,
                request.name(),
                request.jarObject(),
                request.parameters(),
                request.transportOverrides(),
                request.parallelism()));
    return PlannedRegions.planRegions(
        planning, spec, previous, name -> spec.createRegionId(name, 1));
  }

  /**
   * The job's first record may reach the store after any delay. This period outlasts the write of
   * the reservation, so every later one finds it, and then adopts or aborts the job before it
   * answers.
   */
  private CompletableFuture<PlannedRegions> reserveId(PlannedRegions planned) {
    String jobId = planned.regions().getFirst().spec().id();
    return period
        .runInStore(() -> store.putReservation(jobId))
        .thenCompose(_ -> period.confirmPeriod())
        .thenApply(_ -> planned);
  }

  /**
   * A region's first attempt follows that of its base, so that its checkpoint ids are above all
   * that the base refers to.
   */
  private List<RegionRecord> createRecords(
      PlannedRegions planned, Map<String, Deployment.Base> bases) {
    var records = new ArrayList<RegionRecord>();
    for (RegionChange region : planned.listInPlacementOrder()) {
      Deployment.Base base = bases.get(region.spec().region().name());
      records.add(
          builder.createFirstRecord(
              region,
              base,
              base == null ? 1 : CheckpointIds.getAttempt(base.checkpointId()) + 1,
              records));
    }
    RecordSizes.checkGrowth(List.of(), records);
    records.sort(Comparator.comparing(RegionRecord::getRegionId));
    return records;
  }

  private CompletableFuture<PlannedJob> addJob(PlannedRegions planned, List<RegionRecord> records) {
    var result = new CompletableFuture<PlannedJob>();
    String name = records.getFirst().deployment().job().name();
    unwrittenNames.add(name);
    period.continueAfter(
        writer.saveRecords(
            records,
            cause ->
                result.completeExceptionally(
                    new RefusalException(
                        cause + ". The job starts if the store accepts that write: see job list"))),
        _ -> {
          unwrittenNames.remove(name);
          records.forEach(record -> jobs.addRegion(record, 0));
          String jobId = planned.describeJob().jobId();
          var _ = period.runInStore(() -> store.deleteReservation(jobId));
          result.complete(planned.describeJob());
        });
    return result;
  }
}
