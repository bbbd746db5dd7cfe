package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Kind;
import io.weir.protocol.job.OperatorDescription.Port;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Derives from a graph the settings that an update is checked against. */
public final class OperatorDescriptions {
  private final PhysicalGraph graph;

  /** By node index, the stateful operators that its results have passed, itself included. */
  private final List<Set<String>> passedIdsByNode = new ArrayList<>();

  private final BitSet eventTimeUsers = new BitSet();

  private OperatorDescriptions(PhysicalGraph graph) {
    this.graph = graph;
    List<Node> nodes = graph.getLogicalGraph().nodes();
    nodes.forEach(node -> passedIdsByNode.add(collectPassedIds(node)));
    nodes.reversed().forEach(this::markEventTimeUsers);
  }

  public static List<OperatorDescription> describeOperators(PhysicalGraph graph) {
    var descriptions = new OperatorDescriptions(graph);
    return graph.getVertices().stream()
        .flatMap(
            vertex ->
                vertex.nodes().stream()
                    .filter(node -> !(node.operation() instanceof Operation.Stateless))
                    .map(node -> descriptions.describeOperator(node, vertex.head().name())))
        .toList();
  }

  /** Returns true if {@code node}, or an operator behind it, uses event time. */
  public static boolean usesEventTime(PhysicalGraph graph, Node node) {
    return describeOperators(graph).stream()
        .anyMatch(
            operator ->
                operator instanceof OperatorDescription.Keyed keyed
                    && keyed.usesEventTime()
                    && keyed.id().equals(node.name()));
  }

  private OperatorDescription describeOperator(Node node, String vertexId) {
    return switch (node.operation()) {
      case Operation.Read<?> read ->
          new OperatorDescription.Source(
              node.name(),
              read.eventTime().logTimeFromValues(),
              read.eventTime().latenessMillis(),
              read.source().isBounded(),
              "");
      case Operation.Write<?> write ->
          new OperatorDescription.Sink(
              node.name(), write.sink().getDestination(), write.sink().isKeyed());
      case Operation.ProcessKeys<?, ?, ?> _, Operation.MapAsync<?, ?> _ ->
          describeKeyed(node, vertexId, Kind.PROCESS);
      case Operation.TemporalJoin<?, ?, ?> _ -> describeKeyed(node, vertexId, Kind.TEMPORAL_JOIN);
      case Operation.IntervalJoin<?, ?, ?> _ -> describeKeyed(node, vertexId, Kind.INTERVAL_JOIN);
      case Operation.Combining _ -> describeKeyed(node, vertexId, Kind.WINDOW);
      case Operation.Stateless _ ->
          throw new IllegalArgumentException("operator " + node.name() + " is stateless");
    };
  }

  private OperatorDescription describeKeyed(Node node, String vertexId, Kind kind) {
    return new OperatorDescription.Keyed(
        node.name(),
        vertexId,
        kind,
        eventTimeUsers.get(node.index()),
        IntStream.range(0, PhysicalGraph.countPorts(node))
            .mapToObj(port -> describePort(node, port))
            .toList());
  }

  private Port describePort(Node node, int port) {
    return new Port(
        isVersionPort(node, port) ? 0 : graph.getInputProperties(node, port).latenessMillis(),
        node.inputs().stream()
            .filter(input -> input.port() == port)
            .flatMap(input -> passedIdsByNode.get(input.output().node().index()).stream())
            .distinct()
            .sorted()
            .toList());
  }

  private Set<String> collectPassedIds(Node node) {
    var ids = new TreeSet<String>();
    if (!(node.operation() instanceof Operation.Stateless)) {
      ids.add(node.name());
    }
    node.inputs().stream()
        .filter(input -> !isVersionPort(node, input.port()))
        .forEach(input -> ids.addAll(passedIdsByNode.get(input.output().node().index())));
    return ids;
  }

  /** Versions take effect at their log time, and are not passed on. */
  static boolean isVersionPort(Node node, int port) {
    return port == 1 && node.operation() instanceof Operation.TemporalJoin;
  }

  private void markEventTimeUsers(Node node) {
    if (eventTimeUsers.get(node.index()) || dependsOnWatermark(node.operation())) {
      eventTimeUsers.set(node.index());
      node.inputs().forEach(input -> eventTimeUsers.set(input.output().node().index()));
    }
  }

  static boolean dependsOnWatermark(Operation operation) {
    if (operation instanceof Operation.ProcessKeys<?, ?, ?> process) {
      return PhysicalGraph.handlesTimers(process.function())
          || process.states().stream().anyMatch(spec -> spec.timeToLive() != null);
    }
    return operation instanceof Operation.Combining || operation instanceof Operation.TemporalJoin;
  }
}
