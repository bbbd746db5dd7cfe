package io.weir.runtime.plan;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the operators before an input port. */
public final class UpstreamSources {
  private UpstreamSources() {}

  /** Returns the sources whose records, or results of them, reach {@code port} of {@code node}. */
  public static List<Node> listRecordSources(Node node, int port) {
    return selectSources(
        listOperators(node, port, (consumer, input) -> !isVersionInput(consumer, input)));
  }

  /** Returns the sources whose time reaches {@code port}, also as that of a join's versions. */
  public static List<Node> listTimeSources(Node node, int port) {
    return selectSources(listOperators(node, port, (_, _) -> true));
  }

  /**
   * Returns the operators before {@code port}, on the paths whose inputs {@code follows} accepts.
   */
  public static List<Node> listOperators(Node node, int port, BiPredicate<Node, Input> follows) {
    var operators = new ArrayList<Node>();
    var indexes = new HashSet<Integer>();
    addProducers(node, input -> input.port() == port, indexes, operators);
    for (int index = 0; index < operators.size(); index++) {
      Node consumer = operators.get(index);
      addProducers(consumer, input -> follows.test(consumer, input), indexes, operators);
    }
    return operators;
  }

  public static Set<String> collectNames(List<Node> nodes) {
    return nodes.stream().map(Node::name).collect(Collectors.toCollection(HashSet::new));
  }

  static boolean isVersionInput(Node consumer, Input input) {
    return consumer.operation() instanceof Operation.TemporalJoin && input.port() == 1;
  }

  private static void addProducers(
      Node consumer, Predicate<Input> filter, Set<Integer> indexes, List<Node> operators) {
    for (Input input : consumer.inputs()) {
      if (filter.test(input) && indexes.add(input.output().node().index())) {
        operators.add(input.output().node());
      }
    }
  }

  private static List<Node> selectSources(List<Node> operators) {
    return operators.stream().filter(node -> node.operation() instanceof Operation.Read).toList();
  }
}
