package io.weir.coordinator.update;

import io.weir.api.connector.StartPosition;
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
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.update.RewindRules;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.state.checkpoint.RewindGapCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One rewind of a job. It replaces all regions in one record, with plans whose sources have new
 * starts, and bases of which only the sinks are restored. No state survives that depends on the
 * regions' offsets, so it needs no cut. Results complete in the mailbox.
 */
public final class JobRewind {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final RecordBuilder builder;
  private final JobPlanning planning;
  private final JobSupervisor job;
  private final JobSpec spec;
  private final StartPosition position;

  /** The deployments at the time of the request, by region name. */
  private final Map<String, Deployment> deployments = new TreeMap<>();

  /** The plans under which the regions have written their state, by region name. */
  private final Map<String, JobPlan> statePlans = new TreeMap<>();

  JobRewind(
      LeadershipPeriod period,
      JobStore store,
      RecordBuilder builder,
      JobPlanning planning,
      JobSupervisor job,
      JobSpec spec,
      StartPosition position) {
    this.period = period;
    this.store = store;
    this.builder = builder;
    this.planning = planning;
    this.job = job;
    this.spec = spec;
    this.position = position;
    for (RegionSupervisor region : job.listRegions()) {
      deployments.put(region.getRole().name(), region.getRecord().deployment());
      if (job.findStatePlan(region) instanceof JobPlan plan) {
        statePlans.put(region.getRole().name(), plan);
      }
    }
  }

  /** Plans the rewind and changes nothing. The result's notices say what it would do. */
  public CompletableFuture<RewindResult> previewRewind() {
    return planRegions()
        .thenCompose(
            planned ->
                predictRefusal(planned)
                    .thenApply(
                        refusals ->
                            new RewindResult(describeRewind(planned), refusals.findMessage())));
  }

  public CompletableFuture<RewindResult> runRewind() {
    CompletableFuture<RewindResult> result =
        planRegions()
            .thenCompose(
                planned ->
                    replaceRegions(planned)
                        .thenApply(_ -> new RewindResult(describeRewind(planned), null)));
    job.listRegions().forEach(region -> region.trackUpdate(result));
    return result;
  }

  private CompletableFuture<PlannedRegions> planRegions() {
    if (statePlans.values().stream()
        .anyMatch(plan -> plan.needsPreviousCode() || !plan.isDescribed())) {
      throw createRefusal("has committed no checkpoint with a description of its graph: update it");
    }
    var parameters = new TreeMap<>(spec.parameters());
    parameters.put(RuntimeParameters.REWIND_POSITION, position.formatText());
    var deployedPlans = new TreeMap<String, JobPlan>();
    deployments.forEach(
        (name, deployment) ->
            deployedPlans.put(name, RewoundPlans.discardState(deployment.plan())));
    var keptPlans = new TreeMap<>(statePlans);
    keptPlans.replaceAll((_, plan) -> RewoundPlans.discardState(plan));
    var previous = new RegionPlans(keptPlans, deployedPlans);
    return PlannedRegions.planRegions(
            planning,
            spec.withParameters(parameters),
            previous,
            name -> deployments.getOrDefault(name, getMainDeployment()).job().id())
        .thenApply(
            planned -> {
              List<RegionChange> regions = planned.regions();
              if (regions.size() != deployments.size()
                  || regions.stream()
                      .anyMatch(
                          region ->
                              !deployments.containsKey(region.spec().region().name())
                                  || previous.needsTransfer(region, regions))) {
                throw createRefusal("cannot change its regions in a rewind: update it first");
              }
              return planned;
            });
  }

  private Deployment getMainDeployment() {
    return job.getMainRegion().getRecord().deployment();
  }

  private PlannedJob describeRewind(PlannedRegions planned) {
    PlannedJob described = planned.describeJob();
    var notices = new ArrayList<>(described.notices());
    notices.addAll(
        RewindRules.describeEffects(
            statePlans.values(), planned.regions().stream().map(RegionChange::plan).toList()));
    return described.withNotices(notices);
  }

  private UpdateRefusals checkState(PlannedRegions planned) {
    new RegionPlans(statePlans).checkOverrides(planned.regions(), job.getSpec().parameters());
    var refusals = new UpdateRefusals(spec.parameters());
    RewindRules.checkDroppedState(statePlans.values(), refusals);
    return refusals;
  }

  /**
   * Checks the positions of a stopped region against its checkpoint, and those of any other against
   * its tasks' last reports, since a later commit can delete its checkpoint at any time.
   */
  private CompletableFuture<UpdateRefusals> predictRefusal(PlannedRegions planned) {
    UpdateRefusals refusals = checkState(planned);
    var stopped = new ArrayList<Deployment>();
    for (RegionSupervisor region : job.listRegions()) {
      Deployment deployment = region.getRecord().deployment();
      if (region.getRecord().state() == RegionRecord.State.STOPPED) {
        checkNoRepairs(deployment);
        stopped.add(deployment);
      } else {
        checkReportedOffsets(region, getPlan(planned, deployment), refusals);
      }
    }
    return period
        .runInStore(
            () -> {
              for (Deployment deployment : stopped) {
                new RewindGapCheck(store.getObjectStore(), deployment, deployment.base())
                    .checkPlan(getPlan(planned, deployment), refusals);
              }
            })
        .thenApplyAsync(_ -> refusals, period);
  }

  private static void checkReportedOffsets(
      RegionSupervisor region, JobPlan plan, UpdateRefusals refusals) {
    for (JobPlan.Vertex source : plan.vertices()) {
      if (SourceStart.readFrom(plan, source.id()) instanceof SourceStart start
          && start.skipsRecords()) {
        Map<Integer, Long> offsets = region.readReports().collectOffsets(source.id());
        if (offsets.size() == start.offsets().size()) {
          RewindRules.checkUnreadRecords(
              source.id(), start, region.getRecord().deployment().plan(), offsets, refusals);
        }
      }
    }
  }

  private static JobPlan getPlan(PlannedRegions planned, Deployment deployment) {
    return Objects.requireNonNull(planned.findRegion(deployment.job().region().name())).plan();
  }

  private void checkNoRepairs(Deployment deployment) {
    if (!deployment.repairs().isEmpty()) {
      throw createRefusal("has a pending repair: resume or update it, so that it applies that");
    }
  }

  private CompletableFuture<?> replaceRegions(PlannedRegions planned) {
    for (RegionSupervisor region : job.listRegions()) {
      Deployment current = region.getRecord().deployment();
      Deployment expected = deployments.get(region.getRole().name());
      if (expected == null
          || !current.plan().equals(expected.plan())
          || !current.job().equals(expected.job())) {
        throw createRefusal("was changed by another request");
      }
    }
    throwIfRefused(checkState(planned));
    return job.requestHalt(
        job.listRegions(),
        region ->
            new HaltRequest.Update(
                Objects.requireNonNull(planned.findRegion(region.getRole().name())).asRewind()),
        CutPolicy.UNUSED,
        (outcomes, attempt) ->
            period
                .runInStore(() -> checkPositions(outcomes, planned))
                .whenCompleteAsync((_, _) -> {}, period)
                .thenApply(_ -> createRecords(outcomes, planned, attempt)));
  }

  /** Refuses to skip records that the job has not processed. Blocks. */
  private void checkPositions(List<Outcome> outcomes, PlannedRegions planned) throws IOException {
    var refusals = new UpdateRefusals(spec.parameters());
    for (Outcome outcome : outcomes) {
      String regionName = outcome.region().getRole().name();
      Deployment deployment = Objects.requireNonNull(deployments.get(regionName));
      new RewindGapCheck(store.getObjectStore(), deployment, outcome.base())
          .checkPlan(getPlan(planned, deployment), refusals);
    }
    throwIfRefused(refusals);
  }

  private List<RegionRecord> createRecords(
      List<Outcome> outcomes, PlannedRegions planned, int attempt) {
    var records = new ArrayList<RegionRecord>();
    for (RegionChange region : planned.listInPlacementOrder()) {
      Outcome outcome =
          outcomes.stream()
              .filter(each -> each.region().getRole().name().equals(region.spec().region().name()))
              .findFirst()
              .orElseThrow();
      Deployment.Base base = outcome.base();
      RegionRecord record = builder.createNextRecord(outcome, attempt, records);
      checkNoRepairs(record.deployment());
      records.add(
          base == null
              ? record
              : record.withDeployment(record.deployment().withBase(base.discardState())));
    }
    records.sort(Comparator.comparing(RegionRecord::getRegionId));
    return records;
  }

  private static void throwIfRefused(UpdateRefusals refusals) {
    if (refusals.findMessage() instanceof String message) {
      throw new RefusalException(message);
    }
  }

  private RefusalException createRefusal(String reason) {
    return new RefusalException("job " + spec.name() + " " + reason);
  }
}
