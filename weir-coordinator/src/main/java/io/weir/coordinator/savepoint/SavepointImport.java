package io.weir.coordinator.savepoint;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.job.CutPolicy;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.PlannedRegions;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.planning.RegionPlans;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.update.JobUpdate;
import io.weir.coordinator.update.SourceCheckpoint;
import io.weir.coordinator.update.StateTransfer;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.SavepointMarkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives the regions of a new job the state of a savepoint's regions. */
public final class SavepointImport {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final Savepoints savepoints;
  private final ObjectStore source;
  private final List<Savepoint> savedRegions;
  private final Map<String, Deployment.Base> bases = new TreeMap<>();
  private final RegionPlans plans;

  public SavepointImport(
      LeadershipPeriod period,
      JobStore store,
      Savepoints savepoints,
      ObjectStore source,
      Map<String, Savepoint> regions) {
    this.period = period;
    this.store = store;
    this.savepoints = savepoints;
    this.source = source;
    savedRegions = List.copyOf(regions.values());
    regions.forEach((name, region) -> bases.put(name, region.createBase()));
    plans = new RegionPlans(collectBasePlans());
  }

  public RegionPlans getPlans() {
    return plans;
  }

  /** Refuses plans that would lose the savepoint's channel state, output or records. */
  public PlannedRegions adaptRegions(PlannedRegions planned) {
    plans.checkOverrides(planned.regions(), Map.of());
    JobSpec spec = planned.regions().getFirst().spec();
    if (JobUpdate.selectCut(spec) == CutPolicy.REQUIRED
        && savedRegions.stream()
            .anyMatch(region -> region.hasUnequalOffsets() && !region.hasCodeOf(spec))) {
      throw new RefusalException(
          "the savepoint's regions are at unequal offsets, so another JAR or other parameters would apply to different records in each: change them with job update once the job runs, or pass --allow-unequal-offsets");
    }
    bases.forEach(
        (name, base) -> {
          if (planned.findRegion(name) == null) {
            var _ = adaptToBase(new RegionChange(spec, RegionPlans.EMPTY_PLAN, base.plan()), base);
          }
        });
    return new PlannedRegions(
        planned.regions().stream()
            .map(region -> adaptToBase(region, bases.get(region.spec().region().name())))
            .toList(),
        planned.readParameterNames());
  }

  /**
   * Returns the bases by region name. The result completes in the mailbox.
   *
   * @param linkPrefix see {@code Leader.restoreJob}; it applies to the main region
   */
  public CompletableFuture<Map<String, Deployment.Base>> importState(
      PlannedRegions planned, @Nullable String linkPrefix) {
    var sourceCheckpoints = new TreeMap<String, SourceCheckpoint>();
    var copies = new ArrayList<CompletableFuture<?>>();
    bases.forEach(
        (name, base) -> {
          RegionChange region = planned.findRegion(name);
          if (region != null) {
            JobSpec spec = region.spec();
            SavepointLink link =
                linkPrefix == null || spec.region().isDeclared()
                    ? null
                    : new SavepointLink(linkPrefix, base.checkpointId());
            copies.add(savepoints.importCheckpoint(source, base, spec, link));
            sourceCheckpoints.put(
                name, new SourceCheckpoint(store.getObjectStore(), spec.id(), base, null));
          } else {
            sourceCheckpoints.put(
                name, new SourceCheckpoint(source, Savepoint.getRegionId(name), base, null));
          }
        });
    copies.add(
        period.runInStore(
            () ->
                SavepointMarkers.readFrom(source, Savepoint.JOB_ID)
                    .writeTo(store.getObjectStore(), planned.describeJob().jobId())));
    // A saved checkpoint can itself be an assembled one, at the end of its attempt's ids.
    int attempt =
        2
            + bases.values().stream()
                .mapToInt(base -> CheckpointIds.getAttempt(base.checkpointId()))
                .max()
                .orElseThrow();
    var transfer =
        new StateTransfer(
            period,
            store,
            addDeployedPlans(planned),
            sourceCheckpoints,
            CheckpointIds.createAssembledId(attempt, 0));
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> transfer.transferState(planned.regions(), hasSameCode(planned)), period)
        .thenApply(
            assembled -> {
              bases.putAll(assembled);
              return bases;
            })
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                planned
                    .regions()
                    .forEach(
                        region -> {
                          var _ = period.runInStore(() -> store.deleteState(region.spec().id()));
                        });
              }
            },
            period);
  }

  /** All regions have the same digest, unless an earlier release omitted it. */
  private boolean hasSameCode(PlannedRegions planned) {
    JobSpec spec = planned.regions().getFirst().spec();
    return savedRegions.stream().anyMatch(region -> region.hasCodeOf(spec));
  }

  private Map<String, JobPlan> collectBasePlans() {
    return bases.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, base -> base.getValue().plan()));
  }

  /**
   * A savepoint has no deployed plans. If it has the code digest of {@code planned}, its regions
   * had deployed the same operators, including those that their checkpoints lack.
   */
  private RegionPlans addDeployedPlans(PlannedRegions planned) {
    if (savedRegions.stream().noneMatch(Savepoint::hasUnequalOffsets) || !hasSameCode(planned)) {
      return plans;
    }
    return new RegionPlans(
        collectBasePlans(),
        planned.regions().stream()
            .filter(region -> bases.containsKey(region.spec().region().name()))
            .collect(
                Collectors.toMap(region -> region.spec().region().name(), RegionChange::plan)));
  }

  private static RegionChange adaptToBase(RegionChange change, Deployment.@Nullable Base base) {
    RegionChange adapted = base == null ? change : change.adaptToBase(base, base.plan());
    if (adapted == null) {
      throw new RefusalException(
          "the savepoint has records in its channels, so the job must keep its sources, keyed operators, sinks, state types, parallelism and transports: change them with job update once it runs");
    }
    String droppedOutput = change.findDroppedOutput(base);
    if (droppedOutput != null) {
      throw new RefusalException("the savepoint " + droppedOutput);
    }
    return adapted;
  }
}
