package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;

/**
 * Checks that a temporal join can order its versions. It compares their input positions, which
 * follow the order of a stateful function's results only on that function's own edges.
 */
final class VersionOrder {
  private VersionOrder() {}

  static void checkEdges(PhysicalGraph graph) {
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      Node producer = graph.getVertices().get(edge.sourceVertex()).head();
      if (edge.consumer().operation() instanceof Operation.TemporalJoin
          && edge.input().port() == 1
          && edge.properties().statefulDepth() > 0
          && !PhysicalGraph.isStatefulProcess(producer)) {
        throw new IllegalArgumentException(
            "join %s could keep a stale version, because the results of a stateful function reach it through operator %s: key that operator's results by the join's key, and pass them through reduce(id, (previous, next) -> next)"
                .formatted(edge.consumer().name(), producer.name()));
      }
    }
  }
}
