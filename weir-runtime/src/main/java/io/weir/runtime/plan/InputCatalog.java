package io.weir.runtime.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.graph.Output;
import io.weir.protocol.update.InputGraph;
import io.weir.protocol.update.InputGraph.Connection;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/** Derives the {@link InputGraph} of a job's regions. */
final class InputCatalog {
  private InputCatalog() {}

  static InputGraph describeInputs(List<PhysicalGraph> regions) {
    var inputsById = new LinkedHashMap<String, List<Connection>>();
    var retainingIds = new HashSet<String>();
    for (PhysicalGraph region : regions) {
      Set<String> sortedIds = VersionOrder.findSortedOperators(region);
      for (Node node : region.getLogicalGraph().nodes()) {
        if (!node.inputs().isEmpty() && !(node.operation() instanceof Operation.Stateless)) {
          inputsById.put(
              node.name(),
              node.inputs().stream().map(input -> describeInput(node, input)).toList());
          if (retainsRecords(region, node, sortedIds)) {
            retainingIds.add(node.name());
          }
        }
      }
    }
    return new InputGraph(inputsById, retainingIds);
  }

  private static Connection describeInput(Node consumer, Input input) {
    var statelessPath = new StringBuilder();
    Output output = input.output();
    while (output.node().operation() instanceof Operation.Stateless) {
      String name = output.node().name();
      statelessPath.insert(0, name.substring(name.lastIndexOf('/')) + formatTag(output));
      output = output.node().inputs().getFirst().output();
    }
    return new Connection(
        output.node().name(),
        formatTag(output),
        statelessPath.toString(),
        consumer.name(),
        UpstreamSources.isVersionInput(consumer, input) ? InputGraph.VERSION_PORT : input.port());
  }

  private static String formatTag(Output output) {
    return output.tag() == null ? "" : ":" + URLEncoder.encode(output.tag().name(), UTF_8);
  }

  /** A reorder buffer holds the records that follow one that waits before it. */
  private static boolean retainsRecords(PhysicalGraph region, Node node, Set<String> sortedIds) {
    if (node.operation() instanceof Operation.Write) {
      return false;
    }
    return node.operation() instanceof Operation.Combining
        || PhysicalGraph.hasTimers(node)
        || holdsInput(node, sortedIds)
        || ((region.needsOffsetOrder(node) || region.needsStampOrder(node))
            && UpstreamSources.listOperators(node, 0, (_, input) -> input.port() == 0).stream()
                .anyMatch(producer -> holdsInput(producer, sortedIds)));
  }

  private static boolean holdsInput(Node node, Set<String> sortedIds) {
    return PhysicalGraph.delaysRecords(node) || sortedIds.contains(node.name());
  }
}
