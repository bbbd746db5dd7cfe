package io.weir.runtime.plan;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.job.TimeRanges;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the windows that could contain a record before the {@link SourceStart} of a source. The
 * window's function is not called for them, so they change no declared state either.
 */
public final class IncompleteWindows {
  private final Function<Node, TimeRanges> skippedTimeFunction;
  private final BiFunction<Node, Windows.Aligned, WindowBounds> boundsFunction;

  /**
   * True at run time. The start was refused if a window took the results of sessions, so an update
   * has since connected them, and its options have accepted what they lack.
   */
  private final boolean acceptsSessions;

  private final Map<Integer, TimeRanges> missingTimesByNode = new HashMap<>();

  private IncompleteWindows(
      BiFunction<Node, Windows.Aligned, WindowBounds> boundsFunction,
      Function<Node, TimeRanges> skippedTimeFunction,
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
    TimeRanges inputTimes =
        windows == null
            ? TimeRanges.EMPTY
            : new IncompleteWindows(
                    boundsFunction,
                    source ->
                        SourceStart.readFrom(plan, source.name()) instanceof SourceStart start
                                && !start.exemptIds().contains(node.name())
                            ? start.computeSkippedTimes()
                            : TimeRanges.EMPTY,
                    true)
                .findInputTimes(node);
    if (inputTimes.isEmpty()) {
      return node.operation();
    }
    // A session could continue one that has a missing record.
    TimeRanges missingTimes =
        windows instanceof Windows.Session session
            ? inputTimes.mapBounds(
                time -> time, time -> Times.addMillis(time, session.gapMillis() - 1))
            : inputTimes;
    return switch (node.operation()) {
      case Operation.AggregateWindows<?, ?, ?> aggregate ->
          guardAggregation(aggregate, missingTimes);
      case Operation.GroupWindows<?, ?, ?, ?> group -> guardCoGroup(group, missingTimes);
      case Operation.JoinWindows<?, ?, ?> join ->
          guardJoin(
              join,
              findResultTimes(missingTimes, boundsFunction.apply(node, join.windows())),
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
    return new IncompleteWindows(
            boundsFunction,
            source -> TimeRanges.createPrefix(skippedTimeFunction.applyAsLong(source)),
            false)
        .findInputTimes(node)
        .getMaxTime();
  }

  private TimeRanges findInputTimes(Node node) {
    TimeRanges times = TimeRanges.EMPTY;
    for (Input input : node.inputs()) {
      if (!UpstreamSources.isVersionInput(node, input)) {
        Node producer = input.output().node();
        TimeRanges outputTimes = missingTimesByNode.get(producer.index());
        if (outputTimes == null) {
          outputTimes = findOutputTimes(producer);
          missingTimesByNode.put(producer.index(), outputTimes);
        }
        times = times.addRanges(outputTimes);
      }
    }
    return times;
  }

  private TimeRanges findOutputTimes(Node node) {
    if (node.operation() instanceof Operation.Read) {
      return skippedTimeFunction.apply(node);
    }
    TimeRanges times = findInputTimes(node);
    if (times.isEmpty()) {
      return times;
    }
    if (node.operation() instanceof Operation.IntervalJoin<?, ?, ?> join) {
      long distanceMillis = Math.max(0, Math.max(join.upperMillis(), -join.lowerMillis()));
      return times.mapBounds(time -> time, time -> Times.addMillis(time, distanceMillis));
    }
    return switch (findWindows(node)) {
      case null -> times;
      case Windows.Session _ -> acceptsSessions ? times : TimeRanges.createPrefix(Times.END);
      case Windows.Aligned aligned -> findResultTimes(times, boundsFunction.apply(node, aligned));
    };
  }

  /** Returns a superset of the last milliseconds of the windows that overlap {@code times}. */
  private static TimeRanges findResultTimes(TimeRanges times, WindowBounds bounds) {
    return times.mapBounds(
        time -> time, time -> time == Times.END ? time : bounds.findLastTimestamp(time));
  }

  private static boolean isComplete(Window window, TimeRanges missingTimes) {
    return !missingTimes.overlapsRange(window.start(), window.end() - 1);
  }

  private static <K, A, R> Operation guardAggregation(
      Operation.AggregateWindows<K, A, R> aggregate, TimeRanges missingTimes) {
    Operation.EarlyResults<K, A, R> early = aggregate.early();
    return new Operation.AggregateWindows<>(
        aggregate.windows(),
        aggregate.aggregation(),
        guardFunction(aggregate.function(), missingTimes),
        aggregate.states(),
        early == null
            ? null
            : new Operation.EarlyResults<>(
                early.delayMillis(), guardFunction(early.function(), missingTimes)));
  }

  private static <K, A, R> WindowFunction<K, A, R> guardFunction(
      WindowFunction<K, A, R> function, TimeRanges missingTimes) {
    return new WindowFunction<>() {
      @Override
      public void processWindow(Window window, A accumulator, KeyedContext<K, R> context) {
        if (isComplete(window, missingTimes)) {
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
      Operation.GroupWindows<K, T, U, R> group, TimeRanges missingTimes) {
    return new Operation.GroupWindows<K, T, U, R>(
        group.windows(),
        (window, left, right, context) -> {
          if (isComplete(window, missingTimes)) {
            group.function().processWindow(window, left, right, context);
          }
        },
        group.states());
  }

  /** The timestamp of a result is the last millisecond of its window. */
  private static <T, U, R> Operation guardJoin(
      Operation.JoinWindows<T, U, R> join, TimeRanges resultTimes, CurrentRecord current) {
    return new Operation.JoinWindows<T, U, R>(
        join.windows(),
        (left, right, output) -> {
          if (!resultTimes.overlapsRange(current.timestamp, current.timestamp)) {
            join.function().joinRecords(left, right, output);
          }
        });
  }
}
