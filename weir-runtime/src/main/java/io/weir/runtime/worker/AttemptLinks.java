package io.weir.runtime.worker;

import io.weir.api.transport.EdgeLog;
import io.weir.api.transport.LogEdge;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RelayTable;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.checkpoint.CheckpointNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The links and edge logs that one attempt uses. A link that fails is not replaced, since it may
 * have lost frames. Thread-safe.
 */
final class AttemptLinks implements CheckpointNode.Peers {
  private record LinkKey(int workerIndex, String transport) {}

  private final WorkerServices services;
  private final Deployment deployment;
  private final Map<LinkKey, Link> links = new HashMap<>();
  private final Map<Integer, EdgeLog> logs = new TreeMap<>();
  private final RelayTable relays;
  private final int localIndex;
  private boolean closed;

  AttemptLinks(WorkerServices services, Deployment deployment, int localIndex) {
    this.services = services;
    this.deployment = deployment;
    this.localIndex = localIndex;
    relays = new RelayTable(deployment);
  }

  @Override
  public Link getLink(int workerIndex) {
    return getLink(workerIndex, Network.AUTO_TRANSPORT);
  }

  @Override
  public boolean relaysMarkersTo(int workerIndex) {
    return workerIndex != localIndex
        && deployment.plan().edges().stream()
            .anyMatch(edge -> countRelayedChannels(edge, workerIndex) > 0);
  }

  private synchronized Link getLink(int workerIndex, String transport) {
    return links.computeIfAbsent(
        new LinkKey(workerIndex, transport),
        _ ->
            services
                .network()
                .getLink(deployment.placement().workers().get(workerIndex), transport));
  }

  /** Returns the link on which this worker's end of {@code channel} sends. */
  Link getChannelLink(ChannelId channel) {
    JobPlan.Edge edge = deployment.plan().edges().get(channel.edgeIndex());
    int sourceIndex =
        deployment.placement().getWorkerIndex(edge.sourceVertex(), channel.sourceTask());
    int targetIndex =
        deployment.placement().getWorkerIndex(edge.targetVertex(), channel.targetTask());
    if (allowsRelay(edge)) {
      return getLink(relays.selectNextWorker(edge, sourceIndex, targetIndex, localIndex));
    }
    return getLink(localIndex == sourceIndex ? targetIndex : sourceIndex, edge.transport());
  }

  /** Returns true if a third worker forwards the frames of {@code channel}. */
  boolean usesRelay(ChannelId channel) {
    JobPlan.Edge edge = deployment.plan().edges().get(channel.edgeIndex());
    Placement placement = deployment.placement();
    int sourceIndex = placement.getWorkerIndex(edge.sourceVertex(), channel.sourceTask());
    int targetIndex = placement.getWorkerIndex(edge.targetVertex(), channel.targetTask());
    return allowsRelay(edge)
        && relays.selectNextWorker(edge, sourceIndex, targetIndex, sourceIndex) != targetIndex;
  }

  /** Counts the channels of {@code edge} that this worker relays to {@code targetIndex}. */
  int countRelayedChannels(JobPlan.Edge edge, int targetIndex) {
    List<List<Integer>> workerIndexes = deployment.placement().workerIndexes();
    int targetCount = Collections.frequency(workerIndexes.get(edge.targetVertex()), targetIndex);
    if (targetCount == 0 || !allowsRelay(edge)) {
      return 0;
    }
    int sourceCount = 0;
    for (int sourceIndex : workerIndexes.get(edge.sourceVertex())) {
      if (relays.selectNextWorker(edge, sourceIndex, targetIndex, sourceIndex) == localIndex) {
        sourceCount++;
      }
    }
    return sourceCount * targetCount;
  }

  synchronized boolean usesLink(Link link) {
    return links.containsValue(link);
  }

  synchronized @Nullable EdgeLog getEdgeLog(int edgeIndex) {
    JobPlan.Edge edge = deployment.plan().edges().get(edgeIndex);
    LogTransportProvider provider = services.logTransports().get(edge.transport());
    if (provider == null) {
      return null;
    }
    if (closed) {
      throw new IllegalStateException("attempt=" + deployment.attempt() + " has stopped");
    }
    return logs.computeIfAbsent(
        edgeIndex,
        _ ->
            provider.openLog(
                new LogEdge(
                    deployment.job().region().qualifyName(deployment.job().name()),
                    edge.name(),
                    deployment.job().parameters())));
  }

  synchronized void closeLogs() {
    closed = true;
    logs.values().forEach(log -> services.scheduler().executeBlocking(log::close));
    logs.clear();
  }

  private boolean allowsRelay(JobPlan.Edge edge) {
    return edge.transport().equals(Network.AUTO_TRANSPORT)
        || services.logTransports().containsKey(edge.transport());
  }
}
