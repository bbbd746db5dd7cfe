package io.weir.runtime.edge;

import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.ChannelContext;
import io.weir.runtime.channel.ChannelState;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.plan.PhysicalGraph;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Everything that a task's outgoing edge is built from.
 *
 * @param channelMemoryBytes the task's heap for its channels
 * @param channelFactory takes the index of a target task
 * @param unsentFrames those of the restored checkpoint, by target task
 */
public record EdgeSetup(
    PhysicalGraph graph,
    int edgeIndex,
    OperatorContext context,
    long channelMemoryBytes,
    IntFunction<ChannelContext> channelFactory,
    Map<Integer, ChannelState> unsentFrames) {
  PhysicalGraph.Edge getEdge() {
    return graph.getEdges().get(edgeIndex);
  }

  JobPlan.Edge getPlannedEdge() {
    return context.deployment().plan().edges().get(edgeIndex);
  }

  JobPlan.Vertex getTargetVertex() {
    return context.deployment().plan().vertices().get(getEdge().targetVertex());
  }

  /** Returns the encoder of an edge to a keyed operator. */
  RecordEncoder createEncoder() {
    PhysicalGraph.Edge edge = getEdge();
    return new RecordEncoder(
        getTargetVertex(),
        edge.consumer(),
        edge.input(),
        context.record(),
        graph.carriesStamps(edge));
  }
}
