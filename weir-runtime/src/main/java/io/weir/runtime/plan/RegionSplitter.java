package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.graph.Input;
import io.weir.api.graph.LogicalGraph;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.graph.Output;
import io.weir.api.graph.RegionDeclaration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Divides a logical graph into one for each region: its sinks and all of their ancestors. */
final class RegionSplitter {
  private final LogicalGraph graph;
  private final Map<String, BitSet> nodesByRegion = new LinkedHashMap<>();

  /** Throws an IllegalArgumentException if the regions could disagree about a record. */
  RegionSplitter(Job job, Map<String, String> parameters) {
    var builder = new Graph();
    job.buildGraph(builder, new Parameters(parameters));
    graph = builder.toLogicalGraph();
    graph.nodes().forEach(node -> passServerIds(node, parameters));
    var main = new BitSet();
    nodesByRegion.put(RegionDeclaration.MAIN, main);
    graph.regions().forEach(region -> nodesByRegion.put(region.name(), new BitSet()));
    for (Node node : graph.nodes()) {
      if (node.operation() instanceof Operation.Write) {
        addAncestors(node, getNodes(findSinkRegion(node)));
      }
    }
    if (main.isEmpty()) {
      throw new IllegalArgumentException(
          graph.regions().isEmpty()
              ? "the job has no sink: end a stream with writeTo"
              : "the main region has no sink: leave at least one out of addRegion");
    }
    for (Node node : graph.nodes().reversed()) {
      if (listRegions(node).isEmpty() && !(node.operation() instanceof Operation.Stateless)) {
        addAncestors(node, main);
      }
    }
    // A stateless operator that feeds no sink runs once, behind the first copy of its producer.
    for (Node node : graph.nodes()) {
      if (listRegions(node).isEmpty()) {
        getNodes(listRegions(PhysicalGraph.getProducer(node)).getFirst()).set(node.index());
      }
    }
    graph.nodes().forEach(this::checkCopies);
  }

  private static void passServerIds(Node node, Map<String, String> parameters) {
    if (node.operation() instanceof Operation.Read<?> read
        && read.source() instanceof ServerIdProvider source) {
      source.adoptServerIds(parameters);
    } else if (node.operation() instanceof Operation.Write<?> write
        && write.sink() instanceof ServerIdProvider sink) {
      sink.adoptServerIds(parameters);
    }
  }

  LogicalGraph getUndividedGraph() {
    return graph;
  }

  /** Returns the names, the main region's first. */
  List<String> listRegionNames() {
    return List.copyOf(nodesByRegion.keySet());
  }

  /** Returns the graph of one region. Its {@code regions} hold only that one's declaration. */
  LogicalGraph extractRegion(String name) {
    var nodes = new ArrayList<Node>();
    var copies = new HashMap<Integer, Node>();
    for (Node node : graph.nodes()) {
      if (getNodes(name).get(node.index())) {
        List<Input> inputs =
            node.inputs().stream().map(input -> copyInput(input, input.port(), copies)).toList();
        nodes.add(new Node(nodes.size(), node.name(), node.operation(), inputs, node.transport()));
        copies.put(node.index(), nodes.getLast());
      } else {
        discardSideOutputs(node, copies, nodes);
      }
    }
    Optional<RegionDeclaration> declaration =
        graph.regions().stream().filter(region -> region.name().equals(name)).findFirst();
    return new LogicalGraph(
        nodes,
        graph.parallelismById(),
        graph.stateSettingsById(),
        declaration.map(RegionDeclaration::checkpointInterval).orElse(graph.checkpointInterval()),
        declaration.stream().toList(),
        graph.metrics());
  }

  /** A side output needs a consumer also where {@code consumer} does not run. */
  private static void discardSideOutputs(
      Node consumer, Map<Integer, Node> copies, List<Node> nodes) {
    for (Input input : consumer.inputs()) {
      Node producer = input.output().node();
      if (input.output().tag() != null && copies.containsKey(producer.index())) {
        nodes.add(
            new Node(
                nodes.size(),
                producer.name() + "/discard",
                PhysicalGraph.DISCARD,
                List.of(copyInput(input, 0, copies)),
                null));
      }
    }
  }

  private static Input copyInput(Input input, int port, Map<Integer, Node> copies) {
    Output output = input.output();
    return new Input(
        port,
        new Output(
            requireNonNull(copies.get(output.node().index())), output.tag(), output.transport()),
        input.type(),
        input.key());
  }

  private static void addAncestors(Node node, BitSet members) {
    if (!members.get(node.index())) {
      members.set(node.index());
      node.inputs().forEach(input -> addAncestors(input.output().node(), members));
    }
  }

  private BitSet getNodes(String regionName) {
    BitSet nodes = nodesByRegion.get(regionName);
    if (nodes == null) {
      throw new IllegalStateException(
          "buildGraph is not deterministic: it built no region " + regionName);
    }
    return nodes;
  }

  private String findSinkRegion(Node sink) {
    return graph.regions().stream()
        .filter(region -> region.sinkIds().contains(sink.name()))
        .map(RegionDeclaration::name)
        .findFirst()
        .orElse(RegionDeclaration.MAIN);
  }

  private List<String> listRegions(Node node) {
    return nodesByRegion.keySet().stream()
        .filter(name -> getNodes(name).get(node.index()))
        .toList();
  }

  private void checkCopies(Node node) {
    String cause =
        switch (node.operation()) {
          case Operation.Read<?> read when read.eventTime().idleTimeoutMillis() > 0 ->
              "its idle timeout makes the lateness of a record depend on timing";
          case Operation.Read<?> read when read.source().hasVariableEnd() ->
              "each of its readers would choose another end of the input";
          case Operation.MapAsync<?, ?> _ ->
              "each copy would call the service, and could get other results";
          case Operation.ProcessKeys<?, ?, ?> _, Operation.Combining _ ->
              "only sources, stateless operators and temporal joins give the same results in each copy";
          default -> null;
        };
    if (cause != null && listRegions(node).size() > 1) {
      throw new IllegalArgumentException(
          "cannot copy operator %s into the regions %s, because %s: put the sinks behind it into one region"
              .formatted(node.name(), listRegions(node), cause));
    }
  }
}
