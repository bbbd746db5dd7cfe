package io.weir.runtime.worker;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.Link;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import java.util.HashMap;
import java.util.Map;

/**
 * Forwards frames between other workers. It holds the bundles of an edge back until it has all
 * markers for a worker, whose tasks cannot finish the checkpoint earlier. Thread-safe.
 */
final class FrameRelay {
  /** The channels of one edge that lead through this worker to another one. */
  private static final class Route {
    final BundlingLink link;
    final int channelCount;
    long markerCount;

    Route(BundlingLink link, int channelCount) {
      this.link = link;
      this.channelCount = channelCount;
    }
  }

  private final Deployment deployment;
  private final AttemptLinks links;
  private final Map<Long, Route> routes = new HashMap<>();

  FrameRelay(Deployment deployment, AttemptLinks links) {
    this.deployment = deployment;
    this.links = links;
  }

  /** Forwards {@code frame} to a worker. {@code bundled} is true if it arrived in a bundle. */
  synchronized void forwardFrame(int workerIndex, byte[] frame, boolean bundled) {
    byte type = Frames.getType(frame);
    if (Frames.isDeferred(frame)) {
      Link link =
          type == Frames.GRANT
              ? links.getLink(workerIndex)
              : getRoute(Frames.getEdgeIndex(frame), workerIndex).link;
      link.bufferMessage(frame);
      return;
    }
    if (type == Frames.GRANT) {
      links.getLink(workerIndex).sendMessage(frame);
      return;
    }
    Route route = getRoute(Frames.getEdgeIndex(frame), workerIndex);
    if (bundled) {
      route.link.openBundle();
    } else {
      route.link.closeBundle();
    }
    route.link.sendMessage(frame);
    // A marker that requires empty channels waits for credit, which may depend on a held frame.
    if (type == Frames.MARKER
        && (++route.markerCount % route.channelCount == 0
            || Marker.readFrom(frame).requiresEmptyChannels())) {
      route.link.closeBundle();
    }
  }

  /** Ends a bundle that has no marker, and so has none to wait for. */
  synchronized void flushRoutes() {
    routes.values().forEach(route -> route.link.closeBundle());
  }

  private Route getRoute(int edgeIndex, int workerIndex) {
    long key = (long) workerIndex * deployment.plan().edges().size() + edgeIndex;
    Route route = routes.get(key);
    if (route == null) {
      JobPlan.Edge edge = deployment.plan().edges().get(edgeIndex);
      route =
          new Route(
              new BundlingLink(links.getLink(workerIndex)),
              links.countRelayedChannels(edge, workerIndex));
      routes.put(key, route);
    }
    return route;
  }
}
