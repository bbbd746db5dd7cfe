package io.weir.runtime.upgrade;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Keyed;
import io.weir.protocol.job.OperatorDescription.Kind;
import io.weir.protocol.job.OperatorDescription.Port;
import io.weir.protocol.job.OperatorDescription.Source;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes a plan of format version 1 whose graph cannot be built. Its vertices and edges give the
 * operators and their inputs. All other settings are assumed to be those of its successor, and
 * {@code InferredFloors} covers the lateness.
 */
public final class InferredDescriptions {
  private static final String FIRST_INPUT_SUFFIX = "/input-0";

  private InferredDescriptions() {}

  /** Returns true if the plan of {@code deployment} was made without the settings of its base. */
  public static boolean needsInference(Deployment deployment) {
    return deployment.base() != null
        && deployment.plan().isDescribed()
        && needsInference(deployment.base().plan());
  }

  /** Returns false for a described plan, and for a built savepoint, which has read no input. */
  static boolean needsInference(JobPlan plan) {
    return !plan.isDescribed() && !plan.edges().isEmpty();
  }

  static JobPlan describePlan(JobPlan plan, List<OperatorDescription> successors) {
    Map<String, OperatorDescription> successorById =
        successors.stream().collect(Collectors.toMap(OperatorDescription::id, value -> value));
    var descriptions = new ArrayList<OperatorDescription>();
    for (int index = 0; index < plan.vertices().size(); index++) {
      JobPlan.Vertex vertex = plan.vertices().get(index);
      if (vertex.kind() == JobPlan.VertexKind.SOURCE) {
        descriptions.add(
            successorById.get(vertex.id()) instanceof Source source
                ? source
                : new Source(vertex.id(), false, 0, false, ""));
      }
      Set<String> upstreamIds = collectIds(plan, index, new HashSet<>());
      for (String id : listKeyedIds(vertex)) {
        descriptions.add(describeKeyed(id, vertex, upstreamIds, successorById.get(id)));
      }
    }
    return plan.withOperators(descriptions);
  }

  /** {@link StateRules} checks the kind. An operator without a successor may have been a window. */
  private static Keyed describeKeyed(
      String id,
      JobPlan.Vertex vertex,
      Set<String> upstreamIds,
      @Nullable OperatorDescription successor) {
    if (!(successor instanceof Keyed keyed)) {
      return new Keyed(id, vertex.id(), Kind.WINDOW, true, List.of());
    }
    List<Port> ports =
        keyed.ports().stream()
            .map(
                port ->
                    new Port(
                        port.latenessMillis(),
                        port.upstreamIds().stream().filter(upstreamIds::contains).toList()))
            .toList();
    return new Keyed(id, vertex.id(), keyed.kind(), keyed.usesEventTime(), ports);
  }

  /** Adds the ids of a vertex and of all vertices before it to {@code ids}, and returns that. */
  private static Set<String> collectIds(JobPlan plan, int vertexIndex, Set<String> ids) {
    JobPlan.Vertex vertex = plan.vertices().get(vertexIndex);
    if (ids.add(vertex.id())) {
      ids.addAll(listKeyedIds(vertex));
      plan.edges().stream()
          .filter(edge -> edge.targetVertex() == vertexIndex)
          .forEach(edge -> collectIds(plan, edge.sourceVertex(), ids));
    }
    return ids;
  }

  private static List<String> listKeyedIds(JobPlan.Vertex vertex) {
    return vertex.operatorNames().stream()
        .filter(name -> StateRules.findSchema(vertex.states(), name + FIRST_INPUT_SUFFIX) != null)
        .toList();
  }
}
