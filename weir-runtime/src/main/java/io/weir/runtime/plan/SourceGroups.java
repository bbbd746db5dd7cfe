package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.protocol.job.OperatorDescription;
import java.util.BitSet;
import java.util.List;

/** Groups the sources whose records meet in operators that use event time. */
public final class SourceGroups {
  /** The group of a source that feeds no such operator. */
  public static final int NONE = -1;

  private SourceGroups() {}

  /** Returns the lowest vertex index in the group of {@code source}, or {@link #NONE}. */
  public static int findGroup(PhysicalGraph graph, Node source) {
    List<String> consumerIds = listEventTimeUsers(graph);
    var members = new BitSet();
    members.set(
        graph.getVertices().stream()
            .map(vertex -> vertex.head().name())
            .toList()
            .indexOf(source.name()));
    for (int previousCount = 0; previousCount < members.cardinality(); ) {
      previousCount = members.cardinality();
      for (PhysicalGraph.Edge edge : graph.getEdges()) {
        if (consumerIds.contains(edge.consumer().name())
            && (members.get(edge.sourceVertex()) || members.get(edge.targetVertex()))) {
          members.set(edge.sourceVertex());
          members.set(edge.targetVertex());
        }
      }
    }
    return members.cardinality() == 1 ? NONE : members.nextSetBit(0);
  }

  /** Returns the ids of the operators that use event time. */
  public static List<String> listEventTimeUsers(PhysicalGraph graph) {
    return OperatorDescriptions.describeOperators(graph).stream()
        .filter(
            operator ->
                operator instanceof OperatorDescription.Keyed keyed && keyed.usesEventTime())
        .map(OperatorDescription::id)
        .toList();
  }
}
