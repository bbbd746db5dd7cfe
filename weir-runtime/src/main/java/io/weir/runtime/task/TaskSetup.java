package io.weir.runtime.task;

import io.weir.api.graph.Operation;
import io.weir.api.transport.EdgeLog;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.channel.ChannelContext;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.channel.FrameDeferral;
import io.weir.runtime.edge.EdgeSetup;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.pacing.EdgeDemand;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.state.keyed.KeyedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a task is built from.
 *
 * @param graph this task's own instance, with its own function objects
 * @param channelMemoryBytes the current heap for the credits of all its input channels, and half as
 *     much for its output batches
 * @param store null for a task without keyed state, and for one whose store is still loading
 * @param reserveBytes the heap for input beyond the credit windows while the store loads
 */
public record TaskSetup(
    TaskHost host,
    PhysicalGraph graph,
    int vertexIndex,
    OperatorContext context,
    LongSupplier channelMemoryBytes,
    @Nullable KeyedStore store,
    long reserveBytes) {
  /** Returns the setup of the outgoing edge {@code edgeIndex}. */
  public EdgeSetup createEdgeSetup(int edgeIndex) {
    return new EdgeSetup(
        graph,
        edgeIndex,
        context,
        channelMemoryBytes.getAsLong(),
        targetTask -> createChannelContext(edgeIndex, context.getTaskIndex(), targetTask),
        ChannelSnapshots.readOutputStates(this, edgeIndex));
  }

  /** Returns the logs of the task's incoming and outgoing edges. */
  List<EdgeLog> listEdgeLogs() {
    var logs = new ArrayList<EdgeLog>();
    for (int index = 0; index < getPlan().edges().size(); index++) {
      JobPlan.Edge edge = getPlan().edges().get(index);
      boolean adjacent = edge.sourceVertex() == vertexIndex || edge.targetVertex() == vertexIndex;
      EdgeLog log = adjacent ? host.getEdgeLog(index) : null;
      if (log != null) {
        logs.add(log);
      }
    }
    return logs;
  }

  JobPlan getPlan() {
    return context.deployment().plan();
  }

  /**
   * Returns the context of the channel from {@code sourceTask} to {@code targetTask}, one of which
   * is this task.
   */
  ChannelContext createChannelContext(int edgeIndex, int sourceTask, int targetTask) {
    var id =
        new ChannelId(
            context.deployment().job().getFrameKey(),
            context.deployment().attempt(),
            edgeIndex,
            sourceTask,
            targetTask);
    return new ChannelContext(
        id,
        host.getLink(id),
        usesNetwork(id),
        selectDeferral(id),
        context.scheduler()::getNanoTime,
        host.getEdgeLog(edgeIndex),
        context.storage(),
        context.signals(),
        context.wakeUp());
  }

  /** A sink's input comes in bursts, which no earlier frame predicts. */
  private FrameDeferral.Policy selectDeferral(ChannelId channel) {
    int targetVertex = getPlan().edges().get(channel.edgeIndex()).targetVertex();
    if (host.getEdgeLog(channel.edgeIndex()) != null) {
      return FrameDeferral.Policy.NEVER;
    }
    if (getPlan().vertices().get(targetVertex).kind() == JobPlan.VertexKind.SINK) {
      return FrameDeferral.Policy.ONLY_REPORTS;
    }
    Operation operation = graph.getEdges().get(channel.edgeIndex()).consumer().operation();
    if (EdgeDemand.findAlignedWindows(operation) != null) {
      return FrameDeferral.Policy.ALWAYS;
    }
    return host.usesRelay(channel) ? FrameDeferral.Policy.WHILE_SLOW : FrameDeferral.Policy.NEVER;
  }

  private boolean usesNetwork(ChannelId channel) {
    JobPlan.Edge edge = getPlan().edges().get(channel.edgeIndex());
    return edge.transport().equals(Network.AUTO_TRANSPORT)
        ? !getHostLabel(edge.sourceVertex(), channel.sourceTask())
            .equals(getHostLabel(edge.targetVertex(), channel.targetTask()))
        : edge.scope() == TransportScope.CLUSTER;
  }

  private String getHostLabel(int vertex, int taskIndex) {
    Placement placement = context.deployment().placement();
    return placement.workers().get(placement.getWorkerIndex(vertex, taskIndex)).hostLabel();
  }
}
