package io.weir.coordinator.planning;

import io.weir.api.connector.ServerIdProvider;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SourceStart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The specs and plans of all regions of a job.
 *
 * @param regions the main one first
 */
public record PlannedRegions(List<RegionChange> regions, List<String> readParameterNames) {
  /**
   * Plans the main region, which names the others, and then those. The result completes in the
   * mailbox.
   *
   * @param regionIds returns the {@link JobSpec#id} for the name of a declared region
   */
  public static CompletableFuture<PlannedRegions> planRegions(
      JobPlanning planning, JobSpec spec, RegionPlans previous, UnaryOperator<String> regionIds) {
    BiFunction<String, String, CompletableFuture<PlannedJob>> planner =
        (id, name) ->
            planning.planJob(
                spec.withRegion(id, new RegionRole(name, List.of())), previous.mergePlans(name));
    return planner
        .apply(spec.id(), RegionRole.MAIN.name())
        .thenCompose(
            main -> {
              var plans = new LinkedHashMap<String, CompletableFuture<PlannedJob>>();
              plans.put(RegionRole.MAIN.name(), CompletableFuture.completedFuture(main));
              main.declaredRegionNames()
                  .forEach(name -> plans.put(name, planner.apply(regionIds.apply(name), name)));
              return CompletableFuture.allOf(plans.values().toArray(CompletableFuture<?>[]::new))
                  .thenApply(_ -> combinePlans(spec, plans, previous));
            });
  }

  /** Returns the result that a client gets. */
  public PlannedJob describeJob() {
    return new PlannedJob(
            regions.getFirst().spec().id(),
            regions.getFirst().plan(),
            readParameterNames,
            regions.stream().skip(1).map(region -> region.spec().region().name()).toList())
        .withNotices(describeNewStarts());
  }

  private List<String> describeNewStarts() {
    var sentencesById = new TreeMap<String, String>();
    for (RegionChange region : regions) {
      for (JobPlan.Vertex vertex : region.plan().vertices()) {
        if (SourceStart.readFrom(region.plan(), vertex.id()) instanceof SourceStart start
            && regions.stream()
                .map(RegionChange::statePlan)
                .allMatch(stored -> stored == null || stored.findVertex(vertex.id()) < 0)) {
          sentencesById.put(vertex.id(), start.describeStart(vertex.id()));
        }
      }
    }
    return List.copyOf(sentencesById.values());
  }

  /** Small regions choose their workers first, so that the others can avoid those. */
  public List<RegionChange> listInPlacementOrder() {
    return regions.stream()
        .sorted(Comparator.comparing(region -> !RegionPlacer.isSmall(region.spec(), region.plan())))
        .toList();
  }

  public @Nullable RegionChange findRegion(String name) {
    return regions.stream()
        .filter(region -> region.spec().region().name().equals(name))
        .findFirst()
        .orElse(null);
  }

  private static PlannedRegions combinePlans(
      JobSpec spec, Map<String, CompletableFuture<PlannedJob>> plans, RegionPlans previous) {
    List<PlannedJob> all = plans.values().stream().map(CompletableFuture::join).toList();
    var parameters = new LinkedHashMap<>(spec.parameters());
    parameters.remove(RuntimeParameters.UNCHANGED_SINKS);
    parameters.remove(RuntimeParameters.REWIND_POSITION);
    List<JobPlan> resolvedPlans = all.stream().map(PlannedJob::plan).toList();
    parameters
        .keySet()
        .removeIf(name -> name.startsWith(RuntimeParameters.SAVED_DESTINATION_PREFIX));
    parameters.keySet().removeIf(name -> name.startsWith(ServerIdProvider.PARAMETER_PREFIX));
    for (PlannedJob planned : all) {
      planned
          .serverIds()
          .forEach(
              (address, id) ->
                  parameters.putIfAbsent(ServerIdProvider.PARAMETER_PREFIX + address, id));
    }
    var regions = new ArrayList<RegionChange>();
    plans.forEach(
        (name, result) -> {
          PlannedJob planned = result.join();
          List<String> sharedIds =
              planned.plan().vertices().stream()
                  .filter(
                      vertex -> vertex.kind() == JobPlan.VertexKind.SOURCE && isShared(vertex, all))
                  .map(JobPlan.Vertex::id)
                  .toList();
          regions.add(
              new RegionChange(
                  spec.withParameters(parameters)
                      .withRegion(planned.jobId(), new RegionRole(name, sharedIds)),
                  previous.keepInitialPositions(
                      SourceStart.adoptStarts(planned.plan(), resolvedPlans, false), parameters),
                  previous.findPlan(name)));
        });
    return new PlannedRegions(
        regions,
        all.stream().flatMap(planned -> planned.readParameterNames().stream()).distinct().toList());
  }

  private static boolean isShared(JobPlan.Vertex source, List<PlannedJob> regions) {
    List<Integer> partitionCounts =
        regions.stream()
            .flatMap(region -> region.plan().vertices().stream())
            .filter(vertex -> vertex.id().equals(source.id()))
            .map(JobPlan.Vertex::partitionCount)
            .toList();
    if (Set.copyOf(partitionCounts).size() > 1) {
      throw new RefusalException(
          "source "
              + source.id()
              + " gained partitions while the job was planned: repeat the command");
    }
    return partitionCounts.size() > 1;
  }
}
