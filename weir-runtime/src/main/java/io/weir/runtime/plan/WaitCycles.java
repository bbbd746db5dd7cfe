package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the buffers that would wait forever if they paused their input. */
public final class WaitCycles {
  private WaitCycles() {}

  /**
   * Returns true if a pause of port 0 of {@code node} can stop a source of the versions that its
   * records wait for, in {@code node} if that is a temporal join and otherwise in one before it.
   */
  public static boolean canBlockAwaitedVersions(PhysicalGraph graph, Node node) {
    List<Node> joins = graph.getLogicalGraph().nodes().stream().filter(WaitCycles::isJoin).toList();
    if (joins.isEmpty()) {
      return false;
    }
    Set<String> pausedIds = findPausedSources(node);
    for (int previousCount = 0; previousCount < pausedIds.size(); ) {
      previousCount = pausedIds.size();
      for (Node join : joins) {
        if (!Collections.disjoint(findVersionSources(join), pausedIds)) {
          pausedIds.addAll(findPausedSources(join));
        }
      }
    }
    var awaitedIds = new HashSet<String>();
    (isJoin(node) ? List.of(node) : UpstreamSources.listOperators(node, 0, (_, _) -> true))
        .stream()
            .filter(WaitCycles::isJoin)
            .forEach(join -> awaitedIds.addAll(findVersionSources(join)));
    return !Collections.disjoint(awaitedIds, pausedIds);
  }

  private static Set<String> findPausedSources(Node node) {
    return UpstreamSources.collectNames(UpstreamSources.listRecordSources(node, 0));
  }

  private static Set<String> findVersionSources(Node join) {
    return UpstreamSources.collectNames(UpstreamSources.listTimeSources(join, 1));
  }

  private static boolean isJoin(Node node) {
    return node.operation() instanceof Operation.TemporalJoin;
  }
}
