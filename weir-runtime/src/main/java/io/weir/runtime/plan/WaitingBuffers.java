package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the buffers in which records wait for log time, and that only a pause of single partitions
 * can bound. See journal/waiting-records.md.
 */
public final class WaitingBuffers {
  /**
   * A temporal join's waiting records, or the buffers in front of another operator.
   *
   * @param inputIds the sources whose records, or results of them, wait in it
   * @param awaitedIds the sources whose time releases those
   */
  public record Buffer(Node node, Set<String> inputIds, Set<String> awaitedIds) {}

  private WaitingBuffers() {}

  /** Omits the joins that can pause their input, because their versions arrive nevertheless. */
  public static List<Buffer> listBuffers(PhysicalGraph graph) {
    Set<String> sortedNames = VersionOrder.findSortedOperators(graph);
    var buffers = new ArrayList<Buffer>();
    for (Node node : graph.getLogicalGraph().nodes()) {
      List<Node> awaited =
          sortedNames.contains(node.name())
              ? UpstreamSources.listTimeSources(node, 0)
              : listAwaitedJoins(graph, node).stream()
                  .flatMap(join -> UpstreamSources.listTimeSources(join, 1).stream())
                  .toList();
      if (!awaited.isEmpty()) {
        buffers.add(
            new Buffer(
                node,
                UpstreamSources.collectNames(UpstreamSources.listRecordSources(node, 0)),
                UpstreamSources.collectNames(awaited)));
      }
    }
    return buffers.stream()
        .filter(buffer -> !isJoin(buffer.node()) || canStopAwaitedSources(buffer, buffers))
        .toList();
  }

  /** A record that waits in a join holds later ones in the reorder buffers behind it. */
  private static List<Node> listAwaitedJoins(PhysicalGraph graph, Node node) {
    if (isJoin(node)) {
      return List.of(node);
    }
    return graph.needsStampOrder(node) || graph.needsOffsetOrder(node)
        ? VersionOrder.listOperatorsBefore(node).stream().filter(WaitingBuffers::isJoin).toList()
        : List.of();
  }

  /** A stopped source fills each buffer that awaits it, which then stops its own inputs. */
  private static boolean canStopAwaitedSources(Buffer paused, List<Buffer> buffers) {
    var stoppedIds = new HashSet<>(paused.inputIds());
    for (int previousCount = 0; previousCount < stoppedIds.size(); ) {
      previousCount = stoppedIds.size();
      for (Buffer buffer : buffers) {
        if (!Collections.disjoint(buffer.awaitedIds(), stoppedIds)) {
          stoppedIds.addAll(buffer.inputIds());
        }
      }
    }
    return !Collections.disjoint(paused.awaitedIds(), stoppedIds);
  }

  private static boolean isJoin(Node node) {
    return node.operation() instanceof Operation.TemporalJoin;
  }
}
