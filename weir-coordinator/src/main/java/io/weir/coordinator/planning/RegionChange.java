package io.weir.coordinator.planning;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.RuntimeParameters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The spec and plan of a region's next attempt.
 *
 * @param statePlan the plan whose state {@code plan} can restore, or null for no state
 * @param rewinds true if the attempt restores its base as {@link RewoundPlans} describes it
 */
public record RegionChange(
    JobSpec spec, JobPlan plan, @Nullable JobPlan statePlan, boolean rewinds) {
  public RegionChange(JobSpec spec, JobPlan plan, @Nullable JobPlan statePlan) {
    this(spec, plan, statePlan, false);
  }

  public RegionChange asRewind() {
    return new RegionChange(spec, plan, statePlan, true);
  }

  public static RegionChange keepDeployment(Deployment deployment) {
    // The base would adopt the descriptions of its successor, which say nothing about it.
    Deployment.Base base = deployment.base();
    return new RegionChange(
        deployment.job(),
        deployment.plan(),
        base != null && base.lacksSettingsFor(deployment.plan()) ? base.plan() : deployment.plan());
  }

  /**
   * Returns the form of this change that can start from {@code base}, or null.
   *
   * @param compatiblePlan a plan that is known to restore {@code base}
   */
  public @Nullable RegionChange adaptToBase(
      Deployment.@Nullable Base base, JobPlan compatiblePlan) {
    RegionChange routed = keepSinkRouting(base);
    if (base != null && rewinds) {
      return canRestore(base.discardState()) ? routed : null;
    }
    if (base == null || (!base.unaligned() && canRestore(base))) {
      return routed;
    }
    JobPlan required = base.unaligned() ? base.plan() : compatiblePlan;
    JobPlan adapted = routed.plan.keepPartitionCounts(required);
    return adapted.keepsChannelsOf(required)
            && keepsOperatorsOf(required, base)
            && (!base.unaligned() || describeRoutingChange(base).isEmpty())
        ? new RegionChange(spec, adapted, statePlan)
        : null;
  }

  /**
   * Returns the sinks of {@code earlier} whose output must be published before this change, since
   * it conflicts with that output, or removes or replaces them without the permission to drop it.
   */
  public List<String> listSinksToPublish(JobPlan earlier) {
    return listSinkIds(earlier).stream()
        .filter(id -> dropsOutput(id, earlier) || findConflict(plan, id, earlier) != null)
        .toList();
  }

  /** Returns why a start from {@code base} would drop or reorder committed output, or null. */
  public @Nullable String findDroppedOutput(Deployment.@Nullable Base base) {
    if (base == null || !base.unpublished()) {
      return null;
    }
    List<String> sinkIds =
        listSinkIds(base.plan()).stream().filter(id -> dropsOutput(id, base.plan())).toList();
    if (!sinkIds.isEmpty()) {
      return "may hold unpublished output of the sinks %s: keep them, or pass --allow-dropped-output"
          .formatted(sinkIds);
    }
    String conflict = describeRoutingChange(base);
    return conflict.isEmpty() ? null : "may hold unpublished output" + conflict;
  }

  /** Returns a sentence about a sink that cannot take the records of {@code base}, or "". */
  public String describeRoutingChange(Deployment.@Nullable Base base) {
    return base == null ? "" : describeConflict(keepSinkRouting(base).plan, base.plan());
  }

  /** Does so for {@code successor}, a form of this change's plan, after {@code earlier}. */
  public String describeConflict(JobPlan successor, JobPlan earlier) {
    for (String id : listSinkIds(earlier)) {
      String conflict = findConflict(successor, id, earlier);
      if (conflict != null) {
        return ". Sink %s cannot take its earlier records, since %s".formatted(id, conflict);
      }
    }
    return "";
  }

  private @Nullable String findConflict(JobPlan successor, String sinkId, JobPlan earlier) {
    return listSinkIds(successor).contains(sinkId)
        ? SinkRouting.findConflict(successor, earlier.adoptDescriptions(statePlan), sinkId)
        : null;
  }

  private boolean dropsOutput(String sinkId, JobPlan earlier) {
    var description = earlier.adoptDescriptions(statePlan).findOperator(sinkId);
    boolean kept =
        listSinkIds(plan).contains(sinkId)
            && (description == null || description.equals(plan.findOperator(sinkId)));
    return !kept && !"true".equals(spec.parameters().get(RuntimeParameters.ALLOW_DROPPED_OUTPUT));
  }

  private static List<String> listSinkIds(JobPlan plan) {
    return plan.vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK)
        .map(JobPlan.Vertex::id)
        .toList();
  }

  private RegionChange keepSinkRouting(Deployment.@Nullable Base base) {
    return base != null && (base.unaligned() || base.unpublished())
        ? new RegionChange(spec, SinkRouting.keepRouting(plan, base.plan(), statePlan), statePlan)
        : this;
  }

  private boolean canRestore(Deployment.Base base) {
    return base.plan().adoptDescriptions(statePlan).equals(statePlan);
  }

  /**
   * Records in channels depend on the settings that they were sent under. If {@code base} is not
   * what the plan was checked against, so may all state.
   */
  private boolean keepsOperatorsOf(JobPlan required, Deployment.Base base) {
    return required.adoptDescriptions(statePlan).operators().stream()
        .allMatch(
            old ->
                canRestore(base)
                    ? old.hasSameChannels(plan.findOperator(old.id()))
                    : old.equals(plan.findOperator(old.id())));
  }
}
