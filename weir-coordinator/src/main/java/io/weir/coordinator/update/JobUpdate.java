package io.weir.coordinator.update;

import io.weir.coordinator.job.CutPolicy;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.planning.PlannedRegions;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.planning.RegionPlans;
import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.region.Outcome;
import io.weir.coordinator.region.RecordBuilder;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.RepairLog;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.update.PreviousCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One update of a job: plans its regions, and replaces the present ones at a cut. */
public final class JobUpdate {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final RecordBuilder builder;
  private final JobPlanning planning;
  private final JobSupervisor job;
  private final JobSpec spec;
  private final @Nullable PreviousCode previousCode;

  /** The deployments at the time of the request, by region name. */
  private final Map<String, Deployment> deployments = new TreeMap<>();

  JobUpdate(
      LeadershipPeriod period,
      JobStore store,
      RecordBuilder builder,
      JobPlanning planning,
      JobSupervisor job,
      JobSpec spec,
      @Nullable PreviousCode previousCode) {
    this.previousCode = previousCode;
    this.period = period;
    this.store = store;
    this.builder = builder;
    this.planning = planning;
    this.job = job;
    this.spec = selectCut(spec).requiresEqualOffsets() ? spec : job.acceptUnequalEnds(spec);
    job.listRegions()
        .forEach(
            region -> deployments.put(region.getRole().name(), region.getRecord().deployment()));
  }

  /** Returns what a change of the results needs under the {@code spec} of its own request. */
  public static CutPolicy selectCut(JobSpec spec) {
    return "true".equals(spec.parameters().get(RuntimeParameters.ALLOW_UNEQUAL_OFFSETS))
        ? CutPolicy.PREFERRED
        : CutPolicy.REQUIRED;
  }

  /** The result completes in the mailbox. */
  public CompletableFuture<PlannedJob> runUpdate() {
    return runUpdate(true);
  }

  /** Like {@link #runUpdate}, but is refused if the job has been stopped in the meantime. */
  CompletableFuture<PlannedJob> updateRunningJob() {
    return runUpdate(false);
  }

  private CompletableFuture<PlannedJob> runUpdate(boolean resumes) {
    CompletableFuture<PlannedJob> result =
        describeStatePlans()
            .thenCompose(
                previous ->
                    PlannedRegions.planRegions(
                            planning, createPlanningSpec(), previous, this::getRegionId)
                        .thenCompose(
                            planned ->
                                CompletableFuture.allOf(
                                        compareKeys(previous, planned), warmUpWorkers(planned))
                                    .thenCompose(_ -> prepareRegions(planned))
                                    .thenCompose(_ -> replaceRegions(previous, planned, resumes))
                                    .thenApply(_ -> planned.describeJob())));
    job.listRegions().forEach(region -> region.trackUpdate(result));
    return result;
  }

  private CompletableFuture<RegionPlans> describeStatePlans() {
    var plans = new HashMap<String, JobPlan>();
    var deployedPlans = new HashMap<String, JobPlan>();
    var descriptions = new ArrayList<CompletableFuture<?>>();
    for (RegionSupervisor region : job.listRegions()) {
      JobPlan plan = job.findStatePlan(region);
      deployedPlans.put(region.getRole().name(), region.getRecord().deployment().plan());
      if (plan != null) {
        descriptions.add(
            describePlan(plan, region.getRecord().deployment())
                .thenAccept(described -> plans.put(region.getRole().name(), described)));
      }
    }
    return CompletableFuture.allOf(descriptions.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new RegionPlans(plans, deployedPlans));
  }

  private CompletableFuture<JobPlan> describePlan(JobPlan plan, Deployment deployment) {
    if (previousCode != null && plan.needsPreviousCode()) {
      return planning.describePlan(plan, previousCode.applyTo(deployment.job()));
    }
    // An earlier request has checked the deployed code against this state.
    return changesResults() || !plan.isDescribed() || plan.equals(deployment.plan())
        ? planning.describePlan(plan, deployment)
        : CompletableFuture.completedFuture(plan);
  }

  private String getRegionId(String name) {
    Deployment present = deployments.get(name);
    return present == null ? spec.createRegionId(name, job.getNextAttempt()) : present.job().id();
  }

  /** Omits a failing region, whose state may be that of earlier code. */
  private CompletableFuture<?> compareKeys(RegionPlans previous, PlannedRegions planned) {
    var comparisons = new ArrayList<CompletableFuture<?>>();
    for (RegionSupervisor region : job.listRegions()) {
      Deployment deployment = region.getRecord().deployment();
      if (changesResults()
          && !region.readHistory().isFailing()
          && deployment.plan().equals(job.findStatePlan(region))
          && previous.findPlan(region.getRole().name()) instanceof JobPlan previousPlan
          && planned.findRegion(region.getRole().name()) instanceof RegionChange change) {
        comparisons.add(planning.compareKeys(change, deployment.job(), previousPlan));
      }
    }
    return CompletableFuture.allOf(comparisons.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> warmUpWorkers(PlannedRegions planned) {
    RegionChange main = planned.regions().getFirst();
    return planning.warmUpWorkers(
        main.spec(), main.plan(), job.getMainRegion().getRecord().deployment());
  }

  private CompletableFuture<?> prepareRegions(PlannedRegions planned) {
    var previews = new ArrayList<Deployment>();
    var preparations = new ArrayList<CompletableFuture<?>>();
    for (RegionChange change : planned.listInPlacementOrder()) {
      RegionSupervisor region = job.findRegion(change.spec().id());
      Deployment current = region == null ? null : region.getRecord().deployment();
      previews.add(builder.previewDeployment(change, current, List.copyOf(previews)));
      if (region != null) {
        preparations.add(region.prepareUpdate(change, previews.getLast().placement()));
      }
    }
    return CompletableFuture.allOf(preparations.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> replaceRegions(
      RegionPlans previous, PlannedRegions planned, boolean resumes) {
    for (RegionSupervisor region : job.listRegions()) {
      Deployment current = region.getRecord().deployment();
      Deployment expected = deployments.get(region.getRole().name());
      if (expected == null
          || (!resumes && region.getRecord().getTargetState() != RegionRecord.State.RUNNING)
          || !current.plan().equals(expected.plan())
          || !current.job().equals(expected.job())) {
        throw new RefusalException("job " + spec.name() + " was changed by another request");
      }
    }
    previous.checkOverrides(planned.regions(), job.getSpec().parameters());
    previous.checkUnstartedRegions(planned.regions());
    return job.requestHalt(
        job.listRegions(),
        region ->
            new HaltRequest.Update(
                Objects.requireNonNullElse(
                    planned.findRegion(region.getRole().name()),
                    new RegionChange(
                        spec, RegionPlans.EMPTY_PLAN, previous.findPlan(region.getRole().name())))),
        // A refused job reads nothing, so its regions cannot reach equal offsets.
        changesResults() && job.findRefusal() == null ? selectCut(spec) : CutPolicy.UNUSED,
        (outcomes, attempt) -> createRecords(previous, planned, outcomes, attempt));
  }

  private JobSpec createPlanningSpec() {
    var parameters = new TreeMap<>(spec.parameters());
    if (keepsCheckedSinks()) {
      parameters.put(RuntimeParameters.UNCHANGED_SINKS, "true");
    }
    // The plan of a savepoint's base may lack the descriptions of its sinks.
    for (Deployment deployment : deployments.values()) {
      Deployment.Base base = deployment.base();
      Deployment.Origin origin = base == null ? null : base.origin();
      if (origin != null) {
        origin
            .destinationBySinkId()
            .forEach(
                (sinkId, name) ->
                    parameters.put(RuntimeParameters.SAVED_DESTINATION_PREFIX + sinkId, name));
      }
    }
    return spec.withParameters(parameters);
  }

  /**
   * Returns true if the sinks have the connections that this format's planning has checked before.
   * With others, the lack of an answer may be a mistake in the update.
   */
  private boolean keepsCheckedSinks() {
    return selectConnectionParameters(spec).equals(selectConnectionParameters(job.getSpec()))
        && deployments.values().stream().allMatch(deployment -> deployment.plan().isDescribed());
  }

  /** Returns the Kafka settings, the addresses, the URLs and the secrets. */
  private static Map<String, String> selectConnectionParameters(JobSpec spec) {
    Map<String, String> masked = new SecretMask(spec.parameters()).maskParameters();
    return spec.parameters().entrySet().stream()
        .filter(
            parameter ->
                parameter.getKey().startsWith("kafka.")
                    || parameter.getValue().contains("://")
                    || parameter.getValue().matches(".*[^:]:[0-9]{1,5}\\s*")
                    || !parameter.getValue().equals(masked.get(parameter.getKey())))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private boolean changesResults() {
    return !spec.computeCodeDigest().equals(job.getSpec().computeCodeDigest());
  }

  private CompletableFuture<List<RegionRecord>> createRecords(
      RegionPlans previous, PlannedRegions planned, List<Outcome> outcomes, int attempt) {
    var sourceCheckpoints = new TreeMap<String, SourceCheckpoint>();
    for (Outcome outcome : outcomes) {
      JobSpec present = outcome.region().getRecord().deployment().job();
      checkRepairs(outcome, planned);
      Deployment.Base base = outcome.base();
      if (base != null) {
        sourceCheckpoints.put(
            present.region().name(),
            new SourceCheckpoint(
                store.getObjectStore(),
                present.id(),
                base,
                outcome.region().getRecord().deployment().base()));
      }
    }
    return new StateTransfer(
            period,
            store,
            previous,
            sourceCheckpoints,
            CheckpointIds.createAssembledId(attempt, job.getMainRegion().getRecord().version()))
        .transferState(planned.regions(), !changesResults())
        .thenApply(
            bases -> {
              var records = new ArrayList<RegionRecord>();
              var outcomesByName = new HashMap<String, Outcome>();
              for (Outcome outcome : outcomes) {
                String name = outcome.region().getRole().name();
                outcomesByName.put(name, outcome);
                if (planned.findRegion(name) == null) {
                  records.add(removeRegion(outcome.region().getRecord()));
                }
              }
              for (RegionChange region : planned.listInPlacementOrder()) {
                String name = region.spec().region().name();
                records.add(
                    createRecord(
                        region, outcomesByName.get(name), bases.get(name), records, attempt));
              }
              records.sort(Comparator.comparing(RegionRecord::getRegionId));
              return records;
            });
  }

  /** {@code outcome} is null for an added region. */
  private RegionRecord createRecord(
      RegionChange region,
      @Nullable Outcome outcome,
      Deployment.@Nullable Base assembled,
      List<RegionRecord> siblings,
      int attempt) {
    if (outcome == null) {
      return builder.createFirstRecord(region, assembled, attempt, siblings);
    }

    return replaceBase(builder.createNextRecord(outcome, attempt, siblings), assembled);
  }

  private RegionRecord replaceBase(RegionRecord record, Deployment.@Nullable Base assembled) {
    if (assembled != null && !record.deployment().repairs().isEmpty()) {
      throw createRepairRefusal();
    }
    return assembled == null
        ? record
        : record.withDeployment(record.deployment().withBase(assembled));
  }

  /** A region that takes over an operator gets its checkpoint, which lacks a pending repair. */
  private void checkRepairs(Outcome outcome, PlannedRegions planned) {
    Deployment.Base base = outcome.base();
    for (Repair repair :
        new RepairLog(outcome.region().getRecord())
            .applyCheckpoint(base == null ? 0 : base.checkpointId())
            .listPending()) {
      for (RegionChange target : planned.regions()) {
        Deployment present = deployments.get(target.spec().region().name());
        if (target.plan().findVertex(repair.getVertexId()) >= 0
            && (present == null || present.plan().findVertex(repair.getVertexId()) < 0)) {
          throw createRepairRefusal();
        }
      }
    }
  }

  private RefusalException createRepairRefusal() {
    return new RefusalException(
        "job " + spec.name() + " has a pending repair: keep its regions until that is applied");
  }

  private static RegionRecord removeRegion(RegionRecord record) {
    Deployment last = record.deployment();
    return new RegionRecord(
        record.version(),
        RegionRecord.State.CANCELLED,
        new Deployment(
            last.job(),
            last.attempt(),
            RegionPlans.EMPTY_PLAN,
            new Placement(List.of(), List.of()),
            null),
        List.of());
  }
}
