package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the operators that must sort or number their records, so that a temporal join can order its
 * versions by their input positions. {@link OrderCheck} refuses the graphs in which that fails.
 */
public final class VersionOrder {
  private VersionOrder() {}

  public static boolean carriesVersions(PhysicalGraph.Edge edge) {
    return edge.consumer().operation() instanceof Operation.TemporalJoin
        && edge.input().port() == 1;
  }

  /** Returns true if a vertex takes its input in log time order. */
  public static boolean needsLogTimeOrder(PhysicalGraph graph, int vertexIndex) {
    return findSortedOperators(graph).contains(graph.getVertices().get(vertexIndex).head().name());
  }

  /**
   * Returns the names of the operators that take their input in log time order. Those are the
   * stateful functions that send versions. To keep the order of emission, each stateful function
   * before a sorted operator is sorted too, as is each operator behind one that depends on order.
   */
  public static Set<String> findSortedOperators(PhysicalGraph graph) {
    var names = new HashSet<String>();
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      Node producer = graph.getVertices().get(edge.sourceVertex()).head();
      if (carriesVersions(edge) && PhysicalGraph.isStatefulProcess(producer)) {
        names.add(producer.name());
      }
    }
    for (int previousCount = 0; previousCount < names.size(); ) {
      previousCount = names.size();
      for (Node node : graph.getLogicalGraph().nodes()) {
        if (PhysicalGraph.dependsOnOrder(node)) {
          Set<String> functionNames = UpstreamSources.collectNames(listFunctionsBefore(node));
          if (names.contains(node.name()) || !Collections.disjoint(names, functionNames)) {
            names.add(node.name());
            names.addAll(functionNames);
          }
        }
      }
    }
    return names;
  }

  /** Returns true if the results of timers can reach {@code function} or come from it. */
  public static boolean dependsOnTimers(Node function) {
    return Stream.concat(Stream.of(function), listFunctionsBefore(function).stream())
        .anyMatch(PhysicalGraph::hasTimers);
  }

  /** Returns the stateful functions whose results reach {@code node} without an aggregation. */
  public static List<Node> listFunctionsBefore(Node node) {
    return listOperatorsBefore(node).stream().filter(PhysicalGraph::isStatefulProcess).toList();
  }

  /** Returns the operators whose results reach port 0 of {@code node} without an aggregation. */
  public static List<Node> listOperatorsBefore(Node node) {
    return listOperatorsBefore(node, 0);
  }

  static List<Node> listOperatorsBefore(Node node, int port) {
    return UpstreamSources.listOperators(
        node,
        port,
        (consumer, input) ->
            input.port() == 0 && !(consumer.operation() instanceof Operation.Combining));
  }

  /** Returns true if {@code node} emits results without input positions that become versions. */
  public static boolean needsSequenceNumbers(PhysicalGraph graph, Node node) {
    return node.operation() instanceof Operation.Combining
        && graph.getEdges().stream()
            .filter(VersionOrder::carriesVersions)
            .flatMap(edge -> listOperatorsBefore(edge.consumer(), 1).stream())
            .anyMatch(upstream -> upstream.index() == node.index());
  }

  /**
   * Returns true if the results of one record of {@code node} can reach a join's versions or a
   * sorted function on different channels, or a window that must order them.
   */
  public static boolean needsResultPaths(PhysicalGraph graph, Node node) {
    Set<String> sortedNames = findSortedOperators(graph);
    return graph.getEdges().stream()
        .filter(edge -> mergesPaths(graph, edge, sortedNames) || listsTiedRecords(edge))
        .flatMap(edge -> listOperatorsBefore(edge.consumer(), edge.input().port()).stream())
        .anyMatch(upstream -> upstream.index() == node.index());
  }

  private static boolean mergesPaths(
      PhysicalGraph graph, PhysicalGraph.Edge edge, Set<String> sortedNames) {
    Node consumer = edge.consumer();
    boolean sorted =
        PhysicalGraph.isStatefulProcess(consumer) && sortedNames.contains(consumer.name());
    StreamProperties input = graph.getInputProperties(consumer, edge.input().port());
    // United aggregations have no partition that could take several paths, but their results tie.
    return input.order() == StreamProperties.Order.MULTIPLE_PATHS
        ? sorted || carriesVersions(edge)
        : sorted && input.updates() == StreamProperties.Updates.NEED_STAMPS;
  }

  /** Returns true if a window stores the records of {@code edge}, and their offsets can tie. */
  private static boolean listsTiedRecords(PhysicalGraph.Edge edge) {
    Operation operation = edge.consumer().operation();
    return (operation instanceof Operation.GroupWindows
            || operation instanceof Operation.JoinWindows)
        && listOperatorsBefore(edge.consumer(), edge.input().port()).stream()
            .filter(upstream -> !(upstream.operation() instanceof Operation.Read))
            .anyMatch(OrderCheck::canMultiplyRecords);
  }

  /**
   * Returns true if the sorter of {@code node} may order records without an origin by their result
   * paths. A path that a stateful function before it ignored contradicts that function's emission
   * order.
   */
  public static boolean canCompareAllPaths(PhysicalGraph graph, Node node) {
    return graph.getInputProperties(node, 0).order() == StreamProperties.Order.MULTIPLE_PATHS
        && listFunctionsBefore(node).stream()
            .allMatch(function -> emitsInPathOrder(graph, function));
  }

  private static boolean emitsInPathOrder(PhysicalGraph graph, Node function) {
    StreamProperties input = graph.getInputProperties(function, 0);
    // With Updates.NONE, every record has an origin, so the sorter compares its path.
    return !PhysicalGraph.hasTimers(function)
        && (input.order() == StreamProperties.Order.MULTIPLE_PATHS
            || input.updates() == StreamProperties.Updates.NONE);
  }

  /** Returns an interval join whose results reach {@code node} without an aggregation. */
  public static Optional<Node> findIntervalJoinBefore(Node node) {
    return listOperatorsBefore(node).stream()
        .filter(upstream -> upstream.operation() instanceof Operation.IntervalJoin)
        .findFirst();
  }
}
