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
import io.weir.coordinator.state.RepairLog;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.update.RewindRules;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.state.checkpoint.RewindGapCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One rewind of a job. It replaces all regions in one record, with plans whose sources have new
 * starts, and bases of which only the sinks are restored. No state survives that depends on the
 * regions' offsets, so it needs no cut. Results complete in the mailbox.
 */
public final class JobRewind {
  /** Pins the checkpoints that a rewind would take now, until the result of {@code action}. */
  public interface CheckpointReader {
    CompletableFuture<RewindResult> readCheckpoints(
        Function<Map<RegionSupervisor, Deployment.Base>, CompletableFuture<RewindResult>> action);
  }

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
  public CompletableFuture<RewindResult> previewRewind(CheckpointReader checkpoints) {
    return planRegions()
        .thenCompose(
            planned ->
                checkpoints.readCheckpoints(
                    pinned ->
                        predictRefusal(planned, pinned)
                            .thenApply(
                                refusals ->
                                    new RewindResult(
                                        describeRewind(planned), refusals.findMessage()))));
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

  private CompletableFuture<UpdateRefusals> predictRefusal(
      PlannedRegions planned, Map<RegionSupervisor, Deployment.Base> pinned) {
    checkUnchanged();
    UpdateRefusals refusals = checkState(planned);
    var checks = new ArrayList<RewindGapCheck>();
    for (RegionSupervisor region : job.listRegions()) {
      Deployment.Base base = pinned.getOrDefault(region, region.getRecord().deployment().base());
      checkNoRepairs(
          new RepairLog(region.getRecord())
              .applyCheckpoint(base == null ? 0 : base.checkpointId())
              .listPending());
      checks.add(createGapCheck(region, base));
    }
    return checkPositions(checks, planned, refusals);
  }

  private RewindGapCheck createGapCheck(RegionSupervisor region, Deployment.@Nullable Base base) {
    return new RewindGapCheck(
        store.getObjectStore(),
        Objects.requireNonNull(deployments.get(region.getRole().name())),
        base);
  }

  /** Adds to {@code refusals} the records that the job would skip without processing them. */
  private CompletableFuture<UpdateRefusals> checkPositions(
      List<RewindGapCheck> checks, PlannedRegions planned, UpdateRefusals refusals) {
    return period
        .runInStore(
            () -> {
              for (RewindGapCheck check : checks) {
                check.checkPlan(getPlan(planned, check.deployment()), refusals);
              }
            })
        .whenCompleteAsync((_, _) -> {}, period)
        .thenApply(_ -> refusals);
  }

  private static JobPlan getPlan(PlannedRegions planned, Deployment deployment) {
    return Objects.requireNonNull(planned.findRegion(deployment.job().region().name())).plan();
  }

  private void checkNoRepairs(List<Repair> pendingRepairs) {
    if (!pendingRepairs.isEmpty()) {
      throw createRefusal("has a pending repair: resume or update it, so that it applies that");
    }
  }

  private void checkUnchanged() {
    for (RegionSupervisor region : job.listRegions()) {
      Deployment current = region.getRecord().deployment();
      Deployment expected = deployments.get(region.getRole().name());
      if (expected == null
          || !current.plan().equals(expected.plan())
          || !current.job().equals(expected.job())) {
        throw createRefusal("was changed by another request");
      }
    }
  }

  private CompletableFuture<?> replaceRegions(PlannedRegions planned) {
    checkUnchanged();
    throwIfRefused(checkState(planned));
    return job.requestHalt(
        job.listRegions(),
        region ->
            new HaltRequest.Update(
                Objects.requireNonNull(planned.findRegion(region.getRole().name())).asRewind()),
        CutPolicy.UNUSED,
        (outcomes, attempt) ->
            checkPositions(
                    outcomes.stream()
                        .map(each -> createGapCheck(each.region(), each.base()))
                        .toList(),
                    planned,
                    new UpdateRefusals(spec.parameters()))
                .thenAccept(JobRewind::throwIfRefused)
                .thenApply(_ -> createRecords(outcomes, planned, attempt)));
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
      checkNoRepairs(record.deployment().repairs());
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
