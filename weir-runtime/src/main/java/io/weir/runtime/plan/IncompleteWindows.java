package io.weir.runtime.plan;

import static io.weir.protocol.job.SourceStart.NOTHING_SKIPPED;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SourceStart;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the windows that could contain a record before the {@link SourceStart} of a source. The
 * window's function is not called for them, so they change no declared state either.
 */
public final class IncompleteWindows {
  private final ToLongFunction<Node> skippedTimeFunction;
  private final BiFunction<Node, Windows.Aligned, WindowBounds> boundsFunction;

  /**
   * True at run time. The start was refused if a window took the results of sessions, so an update
   * has since connected them, and its options have accepted what they lack.
   */
  private final boolean acceptsSessions;

  private final Map<Integer, Long> missingTimesByNode = new HashMap<>();

  private IncompleteWindows(
      BiFunction<Node, Windows.Aligned, WindowBounds> boundsFunction,
      ToLongFunction<Node> skippedTimeFunction,
      boolean acceptsSessions) {
    this.acceptsSessions = acceptsSessions;
    this.boundsFunction = boundsFunction;
    this.skippedTimeFunction = skippedTimeFunction;
  }

  /** Returns the operation of {@code node}, with a function that skips its incomplete windows. */
  public static Operation guardOperation(Node node, JobPlan plan, CurrentRecord current) {
    Windows windows = findWindows(node);
    BiFunction<Node, Windows.Aligned, WindowBounds> boundsFunction =
        (window, aligned) ->
            WindowBounds.createBounds(aligned, plan.vertices().get(plan.findVertex(window.name())));
    long missingTime =
        windows == null
            ? NOTHING_SKIPPED
            : new IncompleteWindows(
                    boundsFunction,
                    source ->
                        SourceStart.readFrom(plan, source.name()) instanceof SourceStart start
                                && !start.exemptIds().contains(node.name())
                            ? start.maxSkippedTime()
                            : NOTHING_SKIPPED,
                    true)
                .findInputTime(node);
    if (missingTime == NOTHING_SKIPPED) {
      return node.operation();
    }
    // A session could continue one that has a missing record.
    long lastStart =
        windows instanceof Windows.Session session
            ? Times.addMillis(missingTime, session.gapMillis() - 1)
            : missingTime;
    return switch (node.operation()) {
      case Operation.AggregateWindows<?, ?, ?> aggregate -> guardAggregation(aggregate, lastStart);
      case Operation.GroupWindows<?, ?, ?, ?> group -> guardCoGroup(group, lastStart);
      case Operation.JoinWindows<?, ?, ?> join ->
          guardJoin(
              join,
              boundsFunction.apply(node, join.windows()).findLastTimestamp(lastStart),
              current);
      default -> node.operation();
    };
  }

  /** Returns null unless {@code node} is a window operator. */
  static @Nullable Windows findWindows(Node node) {
    return switch (node.operation()) {
      case Operation.AggregateWindows<?, ?, ?> aggregate -> aggregate.windows();
      case Operation.GroupWindows<?, ?, ?, ?> group -> group.windows();
      case Operation.JoinWindows<?, ?, ?> join -> join.windows();
      default -> null;
    };
  }

  /**
   * Returns the latest timestamp of a record that the inputs of {@code node} can lack: {@link
   * SourceStart#NOTHING_SKIPPED} for none, and {@link Times#END} if it has no bound.
   *
   * @param skippedTimeFunction returns that timestamp for a source
   */
  static long findMaxMissingTime(
      Node node,
      BiFunction<Node, Windows.Aligned, WindowBounds> boundsFunction,
      ToLongFunction<Node> skippedTimeFunction) {
    return new IncompleteWindows(boundsFunction, skippedTimeFunction, false).findInputTime(node);
  }

  private long findInputTime(Node node) {
    long time = NOTHING_SKIPPED;
    for (Input input : node.inputs()) {
      if (!UpstreamSources.isVersionInput(node, input)) {
        Node producer = input.output().node();
        Long outputTime = missingTimesByNode.get(producer.index());
        if (outputTime == null) {
          outputTime = findOutputTime(producer);
          missingTimesByNode.put(producer.index(), outputTime);
        }
        time = Math.max(time, outputTime);
      }
    }
    return time;
  }

  private long findOutputTime(Node node) {
    if (node.operation() instanceof Operation.Read) {
      return skippedTimeFunction.applyAsLong(node);
    }
    long time = findInputTime(node);
    if (time == NOTHING_SKIPPED || time == Times.END) {
      return time;
    }
    if (node.operation() instanceof Operation.IntervalJoin<?, ?, ?> join) {
      return Times.addMillis(time, Math.max(0, Math.max(join.upperMillis(), -join.lowerMillis())));
    }
    return switch (findWindows(node)) {
      case null -> time;
      case Windows.Session _ -> acceptsSessions ? time : Times.END;
      case Windows.Aligned aligned -> boundsFunction.apply(node, aligned).findLastTimestamp(time);
    };
  }

  private static <K, A, R> Operation guardAggregation(
      Operation.AggregateWindows<K, A, R> aggregate, long lastStart) {
    Operation.EarlyResults<K, A, R> early = aggregate.early();
    return new Operation.AggregateWindows<>(
        aggregate.windows(),
        aggregate.aggregation(),
        guardFunction(aggregate.function(), lastStart),
        aggregate.states(),
        early == null
            ? null
            : new Operation.EarlyResults<>(
                early.delayMillis(), guardFunction(early.function(), lastStart)));
  }

  private static <K, A, R> WindowFunction<K, A, R> guardFunction(
      WindowFunction<K, A, R> function, long lastStart) {
    return new WindowFunction<>() {
      @Override
      public void processWindow(Window window, A accumulator, KeyedContext<K, R> context) {
        if (window.start() > lastStart) {
          function.processWindow(window, accumulator, context);
        }
      }

      @Override
      public OptionalLong getPrefetchNamespace(Window window) {
        return function.getPrefetchNamespace(window);
      }

      @Override
      public Duration getSpeculationLead() {
        return function.getSpeculationLead();
      }
    };
  }

  private static <K, T, U, R> Operation guardCoGroup(
      Operation.GroupWindows<K, T, U, R> group, long lastStart) {
    return new Operation.GroupWindows<K, T, U, R>(
        group.windows(),
        (window, left, right, context) -> {
          if (window.start() > lastStart) {
            group.function().processWindow(window, left, right, context);
          }
        },
        group.states());
  }

  /** The timestamp of a result is the last millisecond of its window. */
  private static <T, U, R> Operation guardJoin(
      Operation.JoinWindows<T, U, R> join, long lastTimestamp, CurrentRecord current) {
    return new Operation.JoinWindows<T, U, R>(
        join.windows(),
        (left, right, output) -> {
          if (current.timestamp > lastTimestamp) {
            join.function().joinRecords(left, right, output);
          }
        });
  }
}
