package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.List;

/**
 * Checks that a temporal join can order its versions. It compares their input positions, which
 * follow the order of a stateful function's results only on that function's own edges.
 */
public final class VersionOrder {
  private VersionOrder() {}

  public static boolean carriesVersions(PhysicalGraph.Edge edge) {
    return edge.consumer().operation() instanceof Operation.TemporalJoin
        && edge.input().port() == 1;
  }

  /**
   * Returns true if a vertex takes its input in log time order. That delays no join, which waits
   * for the same partitions, but would delay other consumers and reorder the updates of an earlier
   * function.
   */
  public static boolean needsLogTimeOrder(PhysicalGraph graph, int vertexIndex) {
    Node head = graph.getVertices().get(vertexIndex).head();
    List<PhysicalGraph.Edge> outputs =
        graph.getEdges().stream().filter(edge -> edge.sourceVertex() == vertexIndex).toList();
    return PhysicalGraph.isStatefulProcess(head)
        && graph.getInputProperties(head, 0).updates() == StreamProperties.Updates.NONE
        && !outputs.isEmpty()
        && outputs.stream().allMatch(VersionOrder::carriesVersions);
  }

  static void checkEdges(PhysicalGraph graph) {
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      Node producer = graph.getVertices().get(edge.sourceVertex()).head();
      if (carriesVersions(edge)
          && edge.properties().statefulDepth() > 0
          && !PhysicalGraph.isStatefulProcess(producer)) {
        throw new IllegalArgumentException(
            "join %s could keep a stale version, because the results of a stateful function reach it through operator %s: key that operator's results by the join's key, and pass them through reduce(id, (previous, next) -> next)"
                .formatted(edge.consumer().name(), producer.name()));
      }
    }
  }
}
