package io.weir.protocol.job;

import java.util.List;

/**
 * Describes a checkpoint of which a rewind keeps only the sinks. The other vertices get ids that no
 * graph can have, so the planner and the tasks treat the graph's sources and keyed operators as new
 * ones.
 */
public final class RewoundPlans {
  private static final String SUFFIX = "/rewound";

  private RewoundPlans() {}

  /** Keeps the indexes of the vertices, by which a checkpoint names its tasks. Idempotent. */
  public static JobPlan discardState(JobPlan plan) {
    return plan.withVertices(plan.vertices().stream().map(RewoundPlans::discardState).toList())
        .withOperators(
            plan.operators().stream()
                .filter(operator -> operator instanceof OperatorDescription.Sink)
                .toList());
  }

  /** Returns true for a result of {@link #discardState}. */
  public static boolean isRewound(JobPlan plan) {
    return plan.vertices().stream().anyMatch(vertex -> vertex.id().endsWith(SUFFIX));
  }

  /** Returns the ids of the operators whose state a rewind of {@code plan} drops. */
  public static List<String> listStatefulIds(JobPlan plan) {
    return plan.operators().stream()
        .filter(
            operator -> operator instanceof OperatorDescription.Keyed keyed && plan.hasState(keyed))
        .map(OperatorDescription::id)
        .toList();
  }

  private static JobPlan.Vertex discardState(JobPlan.Vertex vertex) {
    if (vertex.kind() == JobPlan.VertexKind.SINK || vertex.id().endsWith(SUFFIX)) {
      return vertex;
    }
    return new JobPlan.Vertex(
        vertex.id() + SUFFIX,
        vertex.kind(),
        vertex.parallelism(),
        vertex.partitionCount(),
        List.of(),
        // Without this entry, the plan would count as one of release 0.2.0.
        List.of(Retention.createEntry(Retention.HELD_RECORDS, List.of())));
  }
}
