package io.weir.runtime.plan;

import io.weir.api.RejectedRecord;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;

/** Finds the branches of a source that do not pass the broadcast join in its vertex. */
public final class JoinBypasses {
  private JoinBypasses() {}

  /** Returns true if accepted records, or results of them, leave the vertex on such a branch. */
  public static boolean hasBypass(PhysicalGraph graph, int vertexIndex) {
    return graph.getEdges().stream()
        .anyMatch(edge -> edge.sourceVertex() == vertexIndex && bypassesJoin(edge.input()));
  }

  private static boolean bypassesJoin(Input input) {
    Node producer = input.output().node();
    return producer.operation() instanceof Operation.Read
        ? !RejectedRecord.TAG.equals(input.output().tag())
        : !PhysicalGraph.isBroadcastJoin(producer) && bypassesJoin(producer.inputs().getFirst());
  }
}
