package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;

/** Refuses the graphs in which a wall-clock timer could overtake a record. */
final class WallClockCheck {
  private WallClockCheck() {}

  /** Throws an IllegalArgumentException that names the change which the graph needs. */
  static void checkGraph(PhysicalGraph graph) {
    for (Node node : graph.getLogicalGraph().nodes()) {
      if (PhysicalGraph.hasWallClockTimers(node)) {
        checkProducers(node);
        checkUnsorted(graph, node);
      }
    }
  }

  private static void checkProducers(Node function) {
    for (Node producer : VersionOrder.listOperatorsBefore(function)) {
      if (producer.operation() instanceof Operation.Combining
          || (producer.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
              && PhysicalGraph.handlesTimers(process.function()))) {
        throw new IllegalArgumentException(
            "the wall-clock timers of function %s could fire while operator %s holds their key's records, since windows, interval joins and event-time timers emit later: let %1$s take the input of %2$s, or use event-time timers"
                .formatted(function.name(), producer.name()));
      }
    }
  }

  private static void checkUnsorted(PhysicalGraph graph, Node function) {
    if (VersionOrder.findSortedOperators(graph).contains(function.name())) {
      throw new IllegalArgumentException(
          "function %s takes its input in log time order, because it emits versions or is connected to a function that does, and its wall-clock timers have no position in that order: move them to a function with a sink of its own, whose input passes none of those functions"
              .formatted(function.name()));
    }
  }
}
