package io.weir.simulation;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** How all nodes of one zone fail at the same instant. */
enum ZoneLoss {
  KILLED,
  PAUSED,

  /** They reach each other, the store and the sinks, but no other zone. */
  CUT_OFF,

  /** Like {@link #CUT_OFF}, without the store. */
  CUT_OFF_FROM_STORE;

  void applyTo(SimulatedCluster cluster, String zone, long nowNanos, int durationMillis) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis);
    List<SimulatedNode> nodes = List.copyOf(cluster.nodes.values());
    List<SimulatedNode> others = nodes.stream().filter(node -> !isIn(node, zone)).toList();
    for (SimulatedNode node : nodes.stream().filter(member -> isIn(member, zone)).toList()) {
      switch (this) {
        case KILLED -> cluster.restartNode(node.getLocalAddress().id(), durationMillis);
        case PAUSED -> node.pausedUntilNanos = endNanos;
        case CUT_OFF -> cutLinks(node, others, endNanos);
        case CUT_OFF_FROM_STORE -> {
          cutLinks(node, others, endNanos);
          node.storeOutageUntilNanos = endNanos;
        }
      }
    }
  }

  static boolean isIn(SimulatedNode node, String zone) {
    return node.getLocalAddress().zone().equals(zone);
  }

  private static void cutLinks(SimulatedNode node, List<SimulatedNode> others, long endNanos) {
    for (SimulatedNode other : others) {
      node.cutUntilNanos.put(other.getLocalAddress().id(), endNanos);
      other.cutUntilNanos.put(node.getLocalAddress().id(), endNanos);
    }
  }
}
