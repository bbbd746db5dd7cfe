package io.weir.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.InitialIdentities;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.update.RewindRules;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plans under which a job's regions have written their state, by region name. */
public final class RegionPlans {
  /** The plan of a region that an update removes. */
  public static final JobPlan EMPTY_PLAN = new JobPlan(List.of(), List.of(), 0);

  /** A vertex of the region {@code regionName}, as it appears in a plan of another. */
  public record Selection(String regionName, int vertexIndex, JobPlan.Vertex vertex) {}

  private final Map<String, JobPlan> plans;

  /** These differ from {@code plans} in the regions that have not committed since an update. */
  private final Map<String, JobPlan> deployedPlans;

  /**
   * The deployed plans of the regions that have no checkpoint. Unlike an added region, such a
   * region has yet to read its sources from their start.
   */
  private final Map<String, JobPlan> unstartedPlans;

  public RegionPlans(Map<String, JobPlan> plans) {
    this(plans, Map.of());
  }

  /** A region without state has no entry in {@code plans}. */
  public RegionPlans(Map<String, JobPlan> plans, Map<String, JobPlan> deployedPlans) {
    this.plans = new TreeMap<>(plans);
    this.deployedPlans = Map.copyOf(deployedPlans);
    unstartedPlans = new TreeMap<>(deployedPlans);
    unstartedPlans.keySet().removeAll(plans.keySet());
  }

  public @Nullable JobPlan findPlan(String regionName) {
    return plans.get(regionName);
  }

  /**
   * Refuses the request that has planned {@code targets}; see {@link UpdateCheck#checkOverrides}.
   */
  public void checkOverrides(List<RegionChange> targets, Map<String, String> presentParameters) {
    var allPlans = new ArrayList<>(plans.values());
    allPlans.addAll(deployedPlans.values());
    targets.forEach(target -> allPlans.add(target.plan()));
    try {
      UpdateCheck.checkOverrides(
          targets.getFirst().spec().parameters(), presentParameters, allPlans);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(String.valueOf(exception.getMessage()));
    }
  }

  /** See {@link InitialIdentities#keepIdentities} and {@link SourceStart#adoptStarts}. */
  JobPlan keepInitialPositions(JobPlan plan, Map<String, String> parameters) {
    JobPlan result = SourceStart.adoptStarts(plan, new TreeMap<>(deployedPlans).values(), true);
    var refusals = new UpdateRefusals(parameters);
    RewindRules.checkAddedWindows(plan, result, deployedPlans.values(), refusals);
    RewindRules.checkAddedVersions(plan, result, refusals);
    if (refusals.findMessage() instanceof String message) {
      throw new RefusalException(message);
    }
    for (JobPlan deployed : new TreeMap<>(deployedPlans).values()) {
      result = InitialIdentities.keepIdentities(result, deployed);
    }
    return result;
  }

  /** Returns all state that the region {@code regionName} can take, or null if there is none. */
  public @Nullable JobPlan mergePlans(String regionName) {
    List<JobPlan> ordered =
        listPlansByPreference(regionName).stream().map(Map.Entry::getValue).toList();
    if (ordered.isEmpty() || (ordered.size() == 1 && unstartedPlans.isEmpty())) {
      return ordered.isEmpty() ? null : ordered.getFirst();
    }
    var vertices = new LinkedHashMap<String, JobPlan.Vertex>();
    var operators = new LinkedHashMap<String, OperatorDescription>();

    for (JobPlan plan : ordered) {
      plan.vertices()
          .forEach(vertex -> vertices.merge(vertex.id(), vertex, RegionPlans::mergeStates));
      plan.operators().forEach(operator -> operators.putIfAbsent(operator.id(), operator));
    }
    // A plan also describes the operators of other regions, which may have state of an older one.
    for (JobPlan plan : ordered.reversed()) {
      Set<String> ownIds = plan.listOperatorIds();
      plan.operators().stream()
          .filter(operator -> ownIds.contains(operator.id()))
          .forEach(operator -> operators.put(operator.id(), operator));
    }
    // These miss no record, so the rules for a new operator on a running source do not apply.
    new TreeMap<>(deployedPlans)
        .entrySet().stream()
            .filter(entry -> !plans.containsKey(entry.getKey()) || isRewoundBeside(entry.getKey()))
            .flatMap(entry -> entry.getValue().operators().stream())
            .filter(operator -> operator instanceof OperatorDescription.Keyed)
            .forEach(operator -> operators.putIfAbsent(operator.id(), operator));
    return connectVertices(List.copyOf(vertices.values()))
        .withOperators(List.copyOf(operators.values()))
        .withInputRules(ordered.getFirst().inputRules());
  }

  /** Returns true if {@code target} takes state from another region, or leaves some to another. */
  public boolean needsTransfer(RegionChange target, List<RegionChange> allTargets) {
    String name = target.spec().region().name();
    JobPlan own = findPlan(name);
    Set<String> targetIds = target.plan().listOperatorIds();
    if (own == null) {
      JobPlan unstarted = unstartedPlans.get(name);
      return unstarted == null
          ? !plans.isEmpty()
          : targetIds.stream()
              .anyMatch(id -> hasState(id) && !unstarted.listOperatorIds().contains(id));
    }
    Set<String> ownIds = own.listOperatorIds();
    // An operator that is deployed but not in the region's checkpoint starts empty again.
    Set<String> deployedIds = deployedPlans.getOrDefault(name, own).listOperatorIds();
    return allTargets.stream()
        .flatMap(other -> other.plan().listOperatorIds().stream())
        .filter(this::hasState)
        .filter(id -> ownIds.contains(id) || !deployedIds.contains(id))
        .anyMatch(id -> ownIds.contains(id) != targetIds.contains(id));
  }

  /**
   * Refuses to give an operator of a region without a checkpoint the position of another region's
   * source, from which it would miss the earlier records.
   */
  public void checkUnstartedRegions(List<RegionChange> targets) {
    for (RegionChange target : targets) {
      if (findPlan(target.spec().region().name()) != null || needsTransfer(target, targets)) {
        unstartedPlans.forEach(
            (name, unstarted) -> {
              List<String> ids =
                  unstarted.listOperatorIds().stream()
                      .filter(target.plan().listOperatorIds()::contains)
                      .toList();
              if (ids.stream().anyMatch(this::hasState) && !ids.stream().allMatch(this::hasState)) {
                throw new RefusalException(
                    "region %s has committed no checkpoint, so its operators %s would miss the records that the other regions have read: keep its sinks until it has"
                        .formatted(name, ids.stream().filter(id -> !hasState(id)).toList()));
              }
            });
      }
    }
  }

  /** Refuses to return a source to a region that has dropped its positions, if another has not. */
  public void checkRemovedSources(List<RegionChange> targets) {
    for (RegionChange target : targets) {
      List<String> ids = listRemovedSourceIds(target);
      if (!ids.isEmpty()) {
        throw new RefusalException(
            "an earlier update removed source %s and its positions, and region %s has committed since: correct that update instead, or choose another id, which reads the log from the start"
                .formatted(ids.getFirst(), target.spec().region().name()));
      }
    }
  }

  /** Returns the ids in {@code target} of the sources whose removal its region has committed. */
  public List<String> listRemovedSourceIds(RegionChange target) {
    JobPlan own = plans.getOrDefault(target.spec().region().name(), EMPTY_PLAN);
    return target.plan().listOperatorIds().stream()
        .filter(id -> own.findOperator(id) instanceof OperatorDescription.RemovedSource)
        .toList();
  }

  /** Returns the vertices that hold the state of the operators of {@code target}. */
  public List<Selection> selectVertices(RegionChange target) {
    var selections = new ArrayList<Selection>();
    var candidates = new ArrayList<>(listPlansByPreference(target.spec().region().name()));
    if (Retention.hasMergedPaths(target.plan())
        || plans.values().stream().anyMatch(Retention::hasMergedPaths)) {
      // A shared join must come with the operators that have records with the same stamps.
      Set<String> stampedIds = Retention.listStampedIds(target.plan());
      candidates.sort(
          Comparator.comparingLong(
              candidate ->
                  -candidate.getValue().listOperatorIds().stream()
                      .filter(stampedIds::contains)
                      .count()));
    }
    for (String id : target.plan().listOperatorIds()) {
      for (Map.Entry<String, JobPlan> candidate : candidates) {
        int index = candidate.getValue().findStateVertex(id);
        if (index >= 0
            && selections.stream()
                .noneMatch(selection -> selection.vertex().listOperatorIds().contains(id))) {
          JobPlan.Vertex vertex = candidate.getValue().vertices().get(index);
          // Another copy of a source can hold a broadcast join that the selected one lacks.
          boolean duplicate =
              selections.stream()
                  .anyMatch(selection -> selection.vertex().id().equals(vertex.id()));
          selections.add(
              new Selection(
                  candidate.getKey(),
                  index,
                  copyVertex(vertex, duplicate ? id + "/state" : vertex.id(), vertex.states())));
        }
      }
    }
    return selections;
  }

  /**
   * Returns the plan of a checkpoint that consists of the {@link #selectVertices} of {@code
   * target}.
   */
  public JobPlan describeSelection(RegionChange target) {
    JobPlan merged = requireNonNull(mergePlans(target.spec().region().name()));
    JobPlan selected =
        connectVertices(selectVertices(target).stream().map(Selection::vertex).toList());
    return selected
        .withInputRules(merged.inputRules())
        .withOperators(
            merged.operators().stream()
                .filter(
                    operator ->
                        operator instanceof OperatorDescription.RemovedSource
                            || selected.listOperatorIds().contains(operator.id()))
                .toList());
  }

  /** Returns true if the region has not committed since a rewind, and another one has. */
  private boolean isRewoundBeside(String regionName) {
    return RewoundPlans.isRewound(plans.getOrDefault(regionName, EMPTY_PLAN))
        && !plans.values().stream().allMatch(RewoundPlans::isRewound);
  }

  private boolean hasState(String operatorId) {
    return plans.values().stream().anyMatch(plan -> plan.listOperatorIds().contains(operatorId));
  }

  /** Returns a plan with the edges that the regions have between {@code vertices}. */
  private JobPlan connectVertices(List<JobPlan.Vertex> vertices) {
    List<String> ids = vertices.stream().map(JobPlan.Vertex::id).toList();
    var edges = new LinkedHashSet<JobPlan.Edge>();
    for (JobPlan plan : plans.values()) {
      for (JobPlan.Edge edge : plan.edges()) {
        int source = ids.indexOf(plan.vertices().get(edge.sourceVertex()).id());
        int target = ids.indexOf(plan.vertices().get(edge.targetVertex()).id());
        if (source >= 0 && target >= 0) {
          edges.add(
              new JobPlan.Edge(
                  edge.name(), source, target, edge.routing(), edge.transport(), edge.scope()));
        }
      }
    }
    return new JobPlan(vertices, List.copyOf(edges), 0);
  }

  /** A region prefers its own copy of an operator. */
  private List<Map.Entry<String, JobPlan>> listPlansByPreference(String regionName) {
    return plans.entrySet().stream()
        .sorted(Comparator.comparing(candidate -> !candidate.getKey().equals(regionName)))
        .toList();
  }

  private static JobPlan.Vertex mergeStates(JobPlan.Vertex first, JobPlan.Vertex second) {
    var states = new LinkedHashMap<String, JobPlan.StateSchema>();
    Stream.concat(first.states().stream(), second.states().stream())
        .forEach(state -> states.putIfAbsent(state.name(), state));
    return copyVertex(first, first.id(), List.copyOf(states.values()));
  }

  private static JobPlan.Vertex copyVertex(
      JobPlan.Vertex vertex, String id, List<JobPlan.StateSchema> states) {
    return new JobPlan.Vertex(
        id,
        vertex.kind(),
        vertex.parallelism(),
        vertex.partitionCount(),
        vertex.operatorNames(),
        states);
  }
}
