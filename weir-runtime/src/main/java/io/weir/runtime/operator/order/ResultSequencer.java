package io.weir.runtime.operator.order;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.ResultPath;
import java.util.function.Consumer;

/**
 * Gives the results of a window or an interval join ascending sequence numbers in place of offsets.
 * Of the versions with one log time, a temporal join then keeps the last emitted one, whichever
 * tasks they pass. The results of one record are numbered in their {@link ResultPath}s. It stores
 * nothing, since the numbers start with the attempt.
 */
public final class ResultSequencer {
  private static final int COUNTER_BITS = 40;

  private final CurrentRecord current;
  private long nextNumber;

  public ResultSequencer(OperatorContext context) {
    current = context.record();
    nextNumber = (long) context.deployment().attempt() << COUNTER_BITS;
  }

  public Consumer<Object> wrapConsumer(Consumer<Object> consumer) {
    return value -> {
      long offset = current.offset;
      current.offset = nextNumber++;
      try {
        consumer.accept(value);
      } finally {
        current.offset = offset;
      }
    };
  }

  /** Numbers the results of {@code node}, a task's first operator or a broadcast join. */
  public Consumer<Object> extendPaths(Node node, Consumer<Object> consumer) {
    // A source does not reset the path that its broadcast join has loaded.
    boolean startsPaths = node.operation() instanceof Operation.Read;
    int operatorIndex = getPathIndex(node);
    return value -> {
      ResultPath parent = startsPaths ? ResultPath.EMPTY : current.getResultPath();
      current.setResultPath(parent.createChild(operatorIndex, nextNumber++));
      try {
        consumer.accept(value);
      } finally {
        current.setResultPath(parent);
      }
    };
  }

  /**
   * Numbers the values within a call of {@link #extendPaths}. The last number stays in effect, so
   * that paths ascend in the order in which the task writes its records.
   */
  public Consumer<Object> advancePaths(Consumer<Object> consumer) {
    return value -> {
      current.setResultPath(current.getResultPath().createSibling(nextNumber++));
      consumer.accept(value);
    };
  }

  /**
   * An update can change a node's index between two results of an interval join, so those have a
   * constant. A stateful function's index is below that of every operator before it, so that its
   * results keep the order of its input even if one path is a prefix of the next.
   */
  private static int getPathIndex(Node node) {
    if (node.operation() instanceof Operation.Combining) {
      return ResultPath.AGGREGATION_INDEX;
    }
    return PhysicalGraph.isStatefulProcess(node) ? -node.index() : node.index();
  }
}
