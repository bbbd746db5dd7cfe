package io.weir.runtime.plan;

import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.upgrade.SinkRules;
import io.weir.runtime.upgrade.StateDeclaration;
import io.weir.runtime.upgrade.StateRules;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Completes the plan of an earlier release from the graph that it was made for. That graph never
 * runs, so the planner's refusals do not apply to it.
 */
public final class StoredPlans {
  private StoredPlans() {}

  /** Throws an IllegalArgumentException if {@code plan} shows that it has another graph. */
  public static JobPlan describePlan(JobPlan plan, PhysicalGraph graph) {
    checkEqual(
        "edges", plan.edges(), JobPlan.Edge::name, graph.getEdges(), PhysicalGraph.Edge::name);
    checkEqual(
        "operators",
        plan.vertices(),
        JobPlan.Vertex::id,
        graph.getVertices(),
        vertex -> vertex.head().name());
    for (int index = 0; index < plan.vertices().size(); index++) {
      checkStates(plan.vertices().get(index), graph, graph.getVertices().get(index));
    }
    if (!plan.needsPreviousCode()) {
      return FunctionCatalog.addEntries(graph, plan, null, new UpdateRefusals(Map.of()));
    }
    JobPlan described =
        plan.isDescribed()
            ? plan
            : plan.withOperators(OperatorDescriptions.describeOperators(graph));
    described = RetentionCatalog.addEntries(graph, described, null, new UpdateRefusals(Map.of()));
    return described.withVertices(
        described.vertices().stream().map(SinkRules::markUntaggedTypes).toList());
  }

  /** Releases differ in the reorder buffers that they plan for one graph. */
  private static void checkStates(
      JobPlan.Vertex stored, PhysicalGraph graph, PhysicalGraph.Vertex vertex) {
    for (StateDeclaration declaration :
        StateCatalog.listDeclarations(graph, vertex, stored.parallelism())) {
      JobPlan.StateSchema schema = StateRules.findSchema(stored.states(), declaration.name());
      if (!declaration.name().equals(StateDeclaration.REORDER_BUFFER)
          && (schema == null
              || !schema.layout().equals(declaration.layout())
              || !schema.valueSchemas().getLast().equals(Codecs.getSchema(declaration.type())))) {
        throw new IllegalArgumentException(
            "operator %s has not stored %s as %s with type=%s"
                .formatted(
                    stored.id(),
                    declaration.name(),
                    declaration.layout(),
                    declaration.type().getName()));
      }
    }
  }

  private static <S, B> void checkEqual(
      String subject,
      List<S> stored,
      Function<S, String> storedName,
      List<B> built,
      Function<B, String> builtName) {
    List<String> storedNames = stored.stream().map(storedName).toList();
    List<String> builtNames = built.stream().map(builtName).toList();
    if (!storedNames.equals(builtNames)) {
      throw new IllegalArgumentException(
          "the stored %s are %s instead of %s".formatted(subject, storedNames, builtNames));
    }
  }
}
