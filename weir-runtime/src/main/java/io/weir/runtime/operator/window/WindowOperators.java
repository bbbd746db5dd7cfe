package io.weir.runtime.operator.window;

import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.keyed.KeyedSetup;
import java.util.List;

/** Chooses the operator and the pane format for each kind of window operation. */
public final class WindowOperators {
  private WindowOperators() {}

  public static Operator createAggregator(
      KeyedSetup setup, Operation.AggregateWindows<Object, Object, Object> operation) {
    return switch (operation.windows()) {
      case Windows.Aligned aligned ->
          new WindowOperator(
              setup,
              aligned,
              operation.states(),
              new AccumulatorPanes(setup, aligned, operation),
              operation.early());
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
        null);
  }

  public static Operator createJoin(
      KeyedSetup setup, Operation.JoinWindows<Object, Object, Object> operation) {
    return new WindowOperator(
        setup, operation.windows(), List.of(), new RecordPanes.Joined(setup, operation), null);
  }
}
