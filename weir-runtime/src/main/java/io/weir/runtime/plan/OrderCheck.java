package io.weir.runtime.plan;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses the graphs whose order the runtime cannot keep. Only planning calls it: a refused graph
 * that an earlier release stored must still be built, described and drained. See
 * journal/order-refusals.md.
 */
public final class OrderCheck {
  private static final String ADD_REDUCE = "pass them through reduce(id, (previous, next) -> next)";

  private OrderCheck() {}

  /** Throws an IllegalArgumentException that names the change after which the order is kept. */
  public static void checkGraph(PhysicalGraph graph) {
    graph.getEdges().forEach(edge -> checkVersionEdge(graph, edge));
    Set<String> sortedNames = VersionOrder.findSortedOperators(graph);
    for (Node node : graph.getLogicalGraph().nodes()) {
      if (!sortedNames.contains(node.name())) {
        continue;
      }
      checkIntervalJoins(graph, node);
      checkStatelessFunction(graph, node);
      if (PhysicalGraph.isStatefulProcess(node) && !VersionOrder.canCompareAllPaths(graph, node)) {
        checkBranches(node);
        checkShuffles(node);
      }
    }
  }

  /** Input positions follow the order of a stateful function's results only on its own edges. */
  private static void checkVersionEdge(PhysicalGraph graph, PhysicalGraph.Edge edge) {
    Node producer = graph.getVertices().get(edge.sourceVertex()).head();
    if (VersionOrder.carriesVersions(edge)
        && edge.properties().statefulDepth() > 0
        && !PhysicalGraph.isStatefulProcess(producer)) {
      throw new IllegalArgumentException(
          "join %s could keep a stale version, because the results of a stateful function reach it through operator %s: key that operator's results by the join's key, and %s"
              .formatted(edge.consumer().name(), producer.name(), ADD_REDUCE));
    }
  }

  /** The log times of an interval join's results do not ascend, so a sort reorders them. */
  private static void checkIntervalJoins(PhysicalGraph graph, Node sorted) {
    Optional<Node> join = VersionOrder.findIntervalJoinBefore(sorted);
    if (join.isEmpty() || emitsOnlyVersions(graph, sorted)) {
      return;
    }
    String addWindow =
        "put the results of %s in timestamp order: key them by its key, and emit each from window(Windows.tumbling(Duration.ofMillis(1))).process"
            .formatted(join.get().name());
    throw new IllegalArgumentException(
        "operator %s would reorder the results of interval join %s, because %s"
            .formatted(
                sorted.name(),
                join.get().name(),
                emitsVersions(graph, sorted)
                    ? "it takes them in log time order to emit versions, and its results have other consumers too: "
                        + addWindow
                    : "it is connected to a function that emits versions, and so takes its input in log time order: give those results a sink and functions of their own, or "
                        + addWindow));
  }

  /** A sorter replaces the stamps of its records, and only a stateful function emits new ones. */
  private static void checkStatelessFunction(PhysicalGraph graph, Node sorted) {
    if (isStateless(sorted) && graph.emitsStamps(sorted)) {
      throw new IllegalArgumentException(
          "function %s takes its input in log time order, because it is connected to a function that emits versions, and without state it cannot pass that order on: remove its inSourceOrder(), which its consumers do not need"
              .formatted(sorted.name()));
    }
  }

  /** The copies of one result have one stamp, and each branch has its own channels. */
  private static void checkBranches(Node function) {
    var usedOutputs = new HashSet<List<Object>>();
    List<Input> inputs =
        Stream.concat(Stream.of(function), listStatelessOperatorsBefore(function).stream())
            .flatMap(consumer -> consumer.inputs().stream())
            .filter(input -> input.port() == 0)
            .toList();
    for (Input input : inputs) {
      Node producer = input.output().node();
      // Each result of a stateful operator has its own stamp, so its side outputs do not tie.
      var tag = Optional.ofNullable(isStateless(producer) ? null : input.output().tag());
      if (!usedOutputs.add(List.of(producer.index(), tag)) && emitsWithoutOrigin(producer)) {
        throw new IllegalArgumentException(
            "function %s could take the results of one timer, window or interval join in any order, because they branch at operator %s and are united again: replace the branches by one flatMap, or let a window or a stateful function emit each branch to its own side output"
                .formatted(function.name(), producer.name()));
      }
    }
  }

  /** The results of one stateless call have one stamp, and a further shuffle separates them. */
  private static void checkShuffles(Node function) {
    String names =
        listStatelessOperatorsBefore(function).stream()
            .filter(node -> !PhysicalGraph.isFused(node, 0))
            .flatMap(shuffled -> listStatelessOperatorsBefore(shuffled).stream())
            .filter(node -> canMultiplyRecords(node) && emitsWithoutOrigin(node))
            .map(Node::name)
            .distinct()
            .collect(Collectors.joining(", "));
    if (!names.isEmpty()) {
      throw new IllegalArgumentException(
          "function %s could take the results of one timer, window or interval join in any order, because a stateless operator can turn one into several, which then pass two shuffles: directly behind %s, key the results by the key of the preceding window, interval join or stateful function, and %s"
              .formatted(function.name(), names, ADD_REDUCE));
    }
  }

  private static boolean emitsVersions(PhysicalGraph graph, Node node) {
    return graph.getEdges().stream()
        .filter(VersionOrder::carriesVersions)
        .anyMatch(edge -> reachesConsumer(node, edge));
  }

  private static boolean emitsOnlyVersions(PhysicalGraph graph, Node node) {
    return !(node.operation() instanceof Operation.Write)
        && graph.getEdges().stream()
            .filter(
                edge ->
                    edge.consumer().operation() instanceof Operation.Write
                        || edge.consumer().operation() instanceof Operation.Combining)
            .noneMatch(edge -> reachesConsumer(node, edge));
  }

  private static boolean reachesConsumer(Node node, PhysicalGraph.Edge edge) {
    return VersionOrder.listOperatorsBefore(edge.consumer(), edge.input().port()).stream()
        .anyMatch(upstream -> upstream.index() == node.index());
  }

  /** Returns the stateless operators that reach port 0 of {@code node} only through others. */
  private static List<Node> listStatelessOperatorsBefore(Node node) {
    return UpstreamSources.listOperators(
            node, 0, (consumer, input) -> input.port() == 0 && isStateless(consumer))
        .stream()
        .filter(OrderCheck::isStateless)
        .toList();
  }

  /** Returns true if the operator's results keep the stamp of their input record. */
  private static boolean isStateless(Node node) {
    return !(node.operation() instanceof Operation.Read)
        && !(node.operation() instanceof Operation.Combining)
        && !PhysicalGraph.isStatefulProcess(node);
  }

  static boolean canMultiplyRecords(Node node) {
    return !(node.operation() instanceof Operation.Convert)
        && !(node.operation() instanceof Operation.Filter)
        && !(node.operation() instanceof Operation.MapAsync);
  }

  private static boolean emitsWithoutOrigin(Node node) {
    return Stream.concat(Stream.of(node), VersionOrder.listOperatorsBefore(node).stream())
        .anyMatch(
            producer ->
                producer.operation() instanceof Operation.Combining
                    || PhysicalGraph.hasTimers(producer));
  }
}
