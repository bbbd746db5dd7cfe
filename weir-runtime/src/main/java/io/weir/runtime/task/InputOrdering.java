package io.weir.runtime.task;

import io.weir.api.graph.Node;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RestoredStamps;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.operator.order.LogTimeSorter;
import io.weir.runtime.operator.order.OrderedOperator;
import io.weir.runtime.operator.sink.SinkOperator;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.StreamProperties;
import io.weir.runtime.plan.VersionOrder;

/** Selects the buffers that order a task's input in front of its first operator. */
final class InputOrdering {
  final boolean sortsByLogTime;

  private final OperatorContext context;
  private final PhysicalGraph graph;
  private final Node head;
  private final InputGate gate;

  InputOrdering(TaskSetup setup, InputGate gate) {
    this.gate = gate;
    context = setup.context();
    graph = setup.graph();
    head = graph.getVertices().get(setup.vertexIndex()).head();
    sortsByLogTime = VersionOrder.needsLogTimeOrder(graph, setup.vertexIndex());
  }

  /**
   * Returns {@code operator} behind its restored buffers.
   *
   * @param awaitsLogTime see {@link OrderedOperator.Rules}
   */
  Operator wrapOperator(Operator operator, boolean awaitsLogTime) {
    boolean isSink = operator instanceof SinkOperator;
    boolean needsOffsetOrder = graph.needsOffsetOrder(head);
    TimeResets resets = TimeResets.findUpstream(context, head);
    Operator delegate =
        sortsByLogTime
            ? new LogTimeSorter(context, operator, resets, selectSorterOptions(isSink))
            : operator;
    var rules =
        new OrderedOperator.Rules(
            resets,
            !head.inputs().isEmpty() && graph.getInputProperties(head, 0).statefulDepth() > 0,
            awaitsLogTime,
            RestoredStamps.selectBufferRule(context.deployment(), graph, head));
    if (graph.needsStampOrder(head)) {
      return OrderedOperator.orderByStamp(
          context,
          delegate,
          gate::getFrontierStamp,
          graph.awaitsOffsets(head) ? gate::getFrontierOffset : null,
          isSink && !needsOffsetOrder,
          rules);
    }
    if (needsOffsetOrder) {
      return new OrderedOperator(context, delegate, gate::getFrontierOffset, rules);
    }
    return OrderedOperator.releaseRestoredRecords(context, delegate, isSink, rules);
  }

  private LogTimeSorter.Options selectSorterOptions(boolean isSink) {
    StreamProperties input = graph.getInputProperties(head, 0);
    return new LogTimeSorter.Options(
        input.updates() == StreamProperties.Updates.NEED_STAMPS,
        !input.needsReordering(),
        PhysicalGraph.hasTimers(head),
        isSink && !graph.needsOffsetOrder(head),
        isSink && VersionOrder.findIntervalJoinBefore(head).isPresent(),
        VersionOrder.canCompareAllPaths(graph, head));
  }
}
