package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The sources whose backlog a source must not outrun, because its records would only accumulate in
 * an operator's state. See journal/input-alignment.md.
 *
 * @param awaitedIds the sources whose slowest partition releases this source's records
 * @param lookupIds the sources whose records look up this source's versions. Only their fastest
 *     partition limits it, since that one would otherwise wait for the slowest.
 */
public record SourceAlignment(String sourceId, Set<String> awaitedIds, Set<String> lookupIds) {
  public static SourceAlignment deriveAlignment(PhysicalGraph graph, Node source) {
    Set<String> sortedNames = VersionOrder.findSortedOperators(graph);
    var awaitedIds = new HashSet<String>();
    var lookupIds = new HashSet<String>();
    for (Node node : graph.getLogicalGraph().nodes()) {
      boolean join = node.operation() instanceof Operation.TemporalJoin;
      if (join && receivesRecords(node, source)) {
        awaitedIds.addAll(UpstreamSources.collectNames(UpstreamSources.listTimeSources(node, 1)));
      }
      if (join && receivesRecords(node, 1, source)) {
        lookupIds.addAll(UpstreamSources.collectNames(UpstreamSources.listRecordSources(node, 0)));
      }
      if (!join
          && (OperatorDescriptions.dependsOnWatermark(node.operation())
              || sortedNames.contains(node.name()))
          && receivesRecords(node, source)) {
        for (int port = 0; port < PhysicalGraph.countPorts(node); port++) {
          awaitedIds.addAll(
              UpstreamSources.collectNames(UpstreamSources.listTimeSources(node, port)));
        }
      }
    }
    return new SourceAlignment(source.name(), Set.copyOf(awaitedIds), Set.copyOf(lookupIds));
  }

  /** Returns true if the records of one partition wait for the source's other partitions. */
  public boolean alignsPartitions() {
    return awaitedIds.contains(sourceId);
  }

  private static boolean receivesRecords(Node node, Node source) {
    return receivesRecords(node, 0, source) || receivesRecords(node, 1, source);
  }

  private static boolean receivesRecords(Node node, int port, Node source) {
    List<Node> sources = UpstreamSources.listRecordSources(node, port);
    return UpstreamSources.collectNames(sources).contains(source.name());
  }
}
