package io.weir.api.graph;

import io.weir.api.Aggregation;
import io.weir.api.AsyncOptions;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.api.connector.Sink;
import io.weir.api.connector.Source;
import io.weir.api.function.AsyncFunction;
import io.weir.api.function.CoGroupFunction;
import io.weir.api.function.FlatMapFunction;
import io.weir.api.function.JoinFunction;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.MapSpec;
import io.weir.api.state.StateSpec;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What an operator does, with the user's functions. */
public sealed interface Operation {
  /** An operation that runs in the task of its input. */
  sealed interface Stateless extends Operation {
    Object function();
  }

  /** An operation whose results derive from several records, and so have no input position. */
  sealed interface Combining extends Operation {}

  /** A map. */
  record Convert<T, R>(Function<? super T, ? extends R> function) implements Stateless {}

  /** A filter. */
  record Filter<T>(Predicate<? super T> function) implements Stateless {}

  /** A flat-map. */
  record FlatMap<T, R>(FlatMapFunction<T, R> function) implements Stateless {}

  /** A source. */
  record Read<T>(Source<T> source, EventTime<T> eventTime) implements Operation {}

  /** A keyed process function. */
  record ProcessKeys<K, T, R>(
      ProcessFunction<K, T, R> function, List<StateSpec> states, boolean ordered)
      implements Operation {}

  /** An asynchronous map. */
  record MapAsync<T, R>(AsyncFunction<T, R> function, AsyncOptions options) implements Operation {}

  /** A window aggregation. */
  record AggregateWindows<K, A, R>(
      Windows windows,
      Aggregation<?, A> aggregation,
      WindowFunction<K, A, R> function,
      List<StateSpec> states,
      @Nullable EarlyResults<K, A, R> early)
      implements Combining {
    /**
     * Returns the function's {@link WindowFunction#getSpeculationLead}, up to the input's {@code
     * latenessMillis}, or 0 if the windows or the states preclude speculation.
     */
    public long getSpeculationLeadMillis(long latenessMillis) {
      return (windows instanceof Windows.Aligned && !(windows instanceof Windows.Sliding))
              && states.stream().noneMatch(MapSpec.class::isInstance)
          ? Math.clamp(
              TimeUnit.MILLISECONDS.convert(function.getSpeculationLead()), 0, latenessMillis)
          : 0;
    }
  }

  /** See {@link io.weir.api.AggregatedStream#processWithEarlyResults}. */
  record EarlyResults<K, A, R>(long delayMillis, WindowFunction<K, A, R> function) {}

  /** A function of all records that one or two inputs have in a window. */
  record GroupWindows<K, T, U, R>(
      Windows.Aligned windows, CoGroupFunction<K, T, U, R> function, List<StateSpec> states)
      implements Combining {}

  /** A window join. */
  record JoinWindows<T, U, R>(Windows.Aligned windows, JoinFunction<T, U, R> function)
      implements Combining {}

  /** An interval join. The inclusive bounds apply to the right timestamp minus the left one. */
  record IntervalJoin<T, U, R>(long lowerMillis, long upperMillis, JoinFunction<T, U, R> function)
      implements Combining {}

  /** A keyed or broadcast temporal join. */
  record TemporalJoin<T, V, R>(TemporalJoinFunction<T, V, R> function, boolean broadcast)
      implements Operation {}

  /** A sink. */
  record Write<T>(Sink<T> sink) implements Operation {}
}
