package io.weir.runtime.operator.window;

import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.join.IntervalJoinOperator;
import io.weir.runtime.operator.keyed.KeyedSetup;
import java.util.List;

/** Chooses the operator for windows and interval joins. */
public final class CombiningOperators {
  private CombiningOperators() {}

  @SuppressWarnings("unchecked")
  public static Operator createOperator(Operation.Combining operation, KeyedSetup setup) {
    return switch (operation) {
      case Operation.AggregateWindows<?, ?, ?> aggregate ->
          createAggregator((Operation.AggregateWindows<Object, Object, Object>) aggregate, setup);
      case Operation.GroupWindows<?, ?, ?, ?> group ->
          new WindowOperator(
              setup,
              group.windows(),
              group.states(),
              new RecordPanes.Grouped(
                  setup, (Operation.GroupWindows<Object, Object, Object, Object>) group));
      case Operation.JoinWindows<?, ?, ?> join ->
          new WindowOperator(
              setup,
              join.windows(),
              List.of(),
              new RecordPanes.Joined(setup, (Operation.JoinWindows<Object, Object, Object>) join));
      case Operation.IntervalJoin<?, ?, ?> join ->
          new IntervalJoinOperator(setup, (Operation.IntervalJoin<Object, Object, Object>) join);
    };
  }

  private static Operator createAggregator(
      Operation.AggregateWindows<Object, Object, Object> operation, KeyedSetup setup) {
    return switch (operation.windows()) {
      case Windows.Aligned aligned ->
          new WindowOperator(
              setup, aligned, operation.states(), new AccumulatorPanes(setup, aligned, operation));
      case Windows.Session session -> new SessionWindowOperator(setup, session, operation);
    };
  }
}
