package io.weir.api;

import io.weir.api.function.CoGroupFunction;
import io.weir.api.function.JoinFunction;
import io.weir.api.function.RecordContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Operation;
import io.weir.api.state.StateSpec;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/**
 * A keyed stream grouped into windows. Results have the window's last millisecond as their
 * timestamp. Session windows support only {@link #aggregate} and {@link #reduce}.
 */
public final class WindowedStream<K, T> {
  private final KeyedStream<K, T> stream;
  private final Windows windows;

  WindowedStream(KeyedStream<K, T> stream, Windows windows) {
    this.stream = stream;
    this.windows = windows;
  }

  /** Aggregates each window incrementally. */
  public <A> AggregatedStream<K, A> aggregate(Aggregation<? super T, A> aggregation) {
    return new AggregatedStream<>(stream, windows, aggregation);
  }

  /** Aggregates each window incrementally, with the components of an {@link Aggregation}. */
  public <A> AggregatedStream<K, A> aggregate(
      Class<A> accumulatorType,
      BiFunction<? super T, RecordContext, A> createAccumulator,
      BinaryOperator<A> mergeAccumulators) {
    return aggregate(new Aggregation<T, A>(accumulatorType, createAccumulator, mergeAccumulators));
  }

  /** Merges each window's records with an associative and commutative {@code function}. */
  public AggregatedStream<K, T> reduce(BinaryOperator<T> function) {
    return aggregate(Aggregation.reduce(stream.stream.type, function));
  }

  /**
   * Calls {@code function} with all records of a key and closed window, in the order of their
   * timestamps, partitions and offsets.
   */
  public <R> DataStream<R> process(
      String id, Class<R> resultType, WindowFunction<K, List<T>, R> function, StateSpec... states) {
    CoGroupFunction<K, T, Object, R> coGroup =
        (window, records, _, context) -> function.processWindow(window, records, context);
    var operation = new Operation.GroupWindows<>(getAlignedWindows(id), coGroup, List.of(states));
    return stream.addOperator(id, resultType, operation, stream.createInputs(0));
  }

  /**
   * Calls {@code function} with both streams' records of a key and closed window, ordered as in
   * {@link #process}. It also serves as an outer join.
   */
  public <U, R> DataStream<R> coGroup(
      String id,
      KeyedStream<K, U> other,
      Class<R> resultType,
      CoGroupFunction<K, T, U, R> function,
      StateSpec... states) {
    var operation = new Operation.GroupWindows<>(getAlignedWindows(id), function, List.of(states));
    return stream.addOperator(id, resultType, operation, stream.createJoinInputs(other));
  }

  /** Calls {@code function} for each pair of records that share a key and a closed window. */
  public <U, R> DataStream<R> join(
      String id, KeyedStream<K, U> other, Class<R> resultType, JoinFunction<T, U, R> function) {
    var operation = new Operation.JoinWindows<>(getAlignedWindows(id), function);
    return stream.addOperator(id, resultType, operation, stream.createJoinInputs(other));
  }

  private Windows.Aligned getAlignedWindows(String id) {
    if (windows instanceof Windows.Aligned aligned) {
      return aligned;
    }
    throw new IllegalArgumentException(
        "operator %s needs tumbling, sliding or calendar windows, not %s: aggregate the session instead"
            .formatted(id, windows));
  }
}
