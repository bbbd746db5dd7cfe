package io.weir.runtime.operator.window;

import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.operator.keyed.KeyedSetup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the operator and the pane format for each kind of window operation. */
public final class WindowOperators {
  private WindowOperators() {}

  /** {@code edges} is null if the output of the task cannot be captured. */
  public static Operator createAggregator(
      KeyedSetup setup,
      Operation.AggregateWindows<Object, Object, Object> operation,
      OutputCapture.@Nullable Edges edges) {
    return switch (operation.windows()) {
      case Windows.Aligned aligned -> {
        var panes = new AccumulatorPanes(setup, aligned, operation);
        yield new WindowOperator(
            setup,
            aligned,
            operation.states(),
            panes,
            operation.early(),
            Speculation.createSpeculation(setup, operation, panes, edges));
      }
      case Windows.Session session -> new SessionWindowOperator(setup, session, operation);
    };
  }

  public static Operator createCoGroup(
      KeyedSetup setup, Operation.GroupWindows<Object, Object, Object, Object> operation) {
    return new WindowOperator(
        setup,
        operation.windows(),
        operation.states(),
        new RecordPanes.Grouped(setup, operation),
        null,
        null);
  }

  public static Operator createJoin(
      KeyedSetup setup, Operation.JoinWindows<Object, Object, Object> operation) {
    return new WindowOperator(
        setup,
        operation.windows(),
        List.of(),
        new RecordPanes.Joined(setup, operation),
        null,
        null);
  }
}
