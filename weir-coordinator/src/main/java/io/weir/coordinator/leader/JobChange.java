package io.weir.coordinator.leader;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The spec and plan of a job's next attempt.
 *
 * @param statePlan the plan whose state {@code plan} can restore, or null for no state
 */
record JobChange(JobSpec spec, JobPlan plan, @Nullable JobPlan statePlan) {
  static JobChange keepDeployment(Deployment deployment) {
    return new JobChange(deployment.job(), deployment.plan(), deployment.plan());
  }

  /**
   * Returns the form of this change that can start from {@code base}, or null.
   *
   * @param compatiblePlan a plan that is known to restore {@code base}
   */
  @Nullable JobChange adaptToBase(Deployment.@Nullable Base base, JobPlan compatiblePlan) {
    JobChange routed = keepSinkRouting(base);
    if (base == null || (!base.unaligned() && canRestore(base))) {
      return routed;
    }
    JobPlan required = base.unaligned() ? base.plan() : compatiblePlan;
    JobPlan adapted = routed.plan.keepPartitionCounts(required);
    return adapted.keepsChannelsOf(required) && keepsOperatorsOf(required, base)
        ? new JobChange(spec, adapted, statePlan)
        : null;
  }

  /**
   * Returns the sinks of {@code earlier} whose output must be published before this change, since
   * it removes or replaces them without the permission to drop output.
   */
  List<String> listSinksToPublish(JobPlan earlier) {
    if ("true".equals(spec.parameters().get(RuntimeParameters.ALLOW_DROPPED_OUTPUT))) {
      return List.of();
    }
    return earlier.vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK && !keepsSink(vertex, earlier))
        .map(JobPlan.Vertex::id)
        .toList();
  }

  /** Returns why a start from {@code base} would drop committed output, or null. */
  @Nullable String findDroppedOutput(Deployment.@Nullable Base base) {
    JobPlan routed = keepSinkRouting(base).plan.withOperators(plan.operators());
    List<String> sinkIds =
        base != null && base.unpublished()
            ? new JobChange(spec, routed, statePlan).listSinksToPublish(base.plan())
            : List.of();
    return sinkIds.isEmpty()
        ? null
        : "may hold unpublished output of the sinks %s: keep them, or pass --allow-dropped-output%s"
            .formatted(sinkIds, describeRoutingChange(base));
  }

  /** Returns a sentence about a change that the job's code does not show, or "". */
  String describeRoutingChange(Deployment.@Nullable Base base) {
    List<String> sinkIds =
        base == null
            ? List.of()
            : SinkRouting.listSinksLimitedIn(keepSinkRouting(base).plan, base.plan());
    return sinkIds.isEmpty()
        ? ""
        : ". The destinations of the sinks %s may now consider different keys equal, as through a trigger or a key column's type, so their records would move to one shard: undo that change until the job has published its output"
            .formatted(sinkIds);
  }

  private boolean keepsSink(JobPlan.Vertex sink, JobPlan earlier) {
    int index = plan.findVertex(sink.id());
    var description = earlier.adoptDescriptions(statePlan).findOperator(sink.id());
    return index >= 0
        && plan.vertices().get(index).kind() == JobPlan.VertexKind.SINK
        && SinkRouting.usesFirstShard(plan, sink.id())
            == SinkRouting.usesFirstShard(earlier, sink.id())
        && (description == null || description.equals(plan.findOperator(sink.id())));
  }

  private JobChange keepSinkRouting(Deployment.@Nullable Base base) {
    return base != null && (base.unaligned() || base.unpublished())
        ? new JobChange(spec, SinkRouting.keepRouting(plan, base.plan(), statePlan), statePlan)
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
