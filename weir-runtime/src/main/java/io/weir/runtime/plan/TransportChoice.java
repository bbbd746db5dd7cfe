package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses an edge's transport: the last matching override, then the stream's choice, then the
 * subgraph's.
 */
final class TransportChoice {
  private record Rule(Pattern edgePattern, String transport) {}

  private final List<Rule> rules = new ArrayList<>();

  /** Parses {@code EDGE_PATTERN=NAME} entries, in which {@code *} matches any text. */
  TransportChoice(List<String> overrides, List<PhysicalGraph.Edge> edges) {
    List<String> edgeNames = edges.stream().map(PhysicalGraph.Edge::name).distinct().toList();
    for (String override : overrides) {
      int separator = override.lastIndexOf('=');
      if (separator < 1 || separator == override.length() - 1) {
        throw new IllegalArgumentException(
            "transport override \"" + override + "\" is not EDGE_PATTERN=NAME");
      }
      String glob = override.substring(0, separator);
      Pattern pattern =
          Pattern.compile(
              Arrays.stream(glob.split("\\*+", -1))
                  .map(Pattern::quote)
                  .collect(Collectors.joining(".*")));
      if (edges.stream()
          .flatMap(edge -> Stream.concat(streamNames(edge), streamFusedInput(edge)))
          .noneMatch(pattern.asMatchPredicate())) {
        throw new IllegalArgumentException(
            "transport pattern \"" + glob + "\" matches none of the edges " + edgeNames);
      }
      rules.add(new Rule(pattern, override.substring(separator + 1)));
    }
  }

  static TransportChoice createForJob(JobSpec job, List<PhysicalGraph> regions) {
    return new TransportChoice(
        job.transportOverrides(),
        regions.stream().flatMap(region -> region.getEdges().stream()).toList());
  }

  String chooseTransport(PhysicalGraph.Edge edge) {
    return rules.reversed().stream()
        .filter(rule -> streamNames(edge).anyMatch(rule.edgePattern().asMatchPredicate()))
        .map(Rule::transport)
        .findFirst()
        .or(() -> Optional.ofNullable(edge.input().output().transport()))
        .or(() -> Optional.ofNullable(edge.consumer().transport()))
        .orElse(Network.AUTO_TRANSPORT);
  }

  /** An edge behind a broadcast join also has the name that it would have behind a keyed one. */
  private static Stream<String> streamNames(PhysicalGraph.Edge edge) {
    Node producer = findStatefulProducer(edge.input().output().node());
    return PhysicalGraph.isBroadcastJoin(producer)
        ? Stream.of(edge.name(), producer.name() + "->" + edge.consumer().name())
        : Stream.of(edge.name());
  }

  /** A pattern may name the first input of a broadcast join, which needs no transport. */
  private static Stream<String> streamFusedInput(PhysicalGraph.Edge edge) {
    return Stream.of(edge.consumer())
        .filter(PhysicalGraph::isBroadcastJoin)
        .map(
            join ->
                findStatefulProducer(PhysicalGraph.getProducer(join)).name() + "->" + join.name());
  }

  private static Node findStatefulProducer(Node node) {
    return node.operation() instanceof Operation.Stateless
        ? findStatefulProducer(PhysicalGraph.getProducer(node))
        : node;
  }
}
