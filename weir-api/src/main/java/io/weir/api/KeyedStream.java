package io.weir.api;

import io.weir.api.function.AsyncFunction;
import io.weir.api.function.JoinFunction;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.graph.Input;
import io.weir.api.graph.Key;
import io.weir.api.graph.MergeException;
import io.weir.api.graph.Operation;
import io.weir.api.state.StateSpec;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/** A stream partitioned by key. */
public final class KeyedStream<K, T> {
  private static final Duration MAX_JOIN_BOUND = Duration.ofDays(365_000);

  final DataStream<T> stream;
  final Key<T, K> key;
  private final boolean ordered;

  KeyedStream(DataStream<T> stream, Key<T, K> key, boolean ordered) {
    this.stream = stream;
    this.key = key;
    this.ordered = ordered;
  }

  /**
   * Makes {@link #process} see the records of one key and input partition in offset order, even
   * after an earlier shuffle by another key. A function with state or timers whose results reach a
   * keyed sink does so without this call.
   */
  public KeyedStream<K, T> inSourceOrder() {
    return new KeyedStream<>(stream, key, true);
  }

  /**
   * Calls {@code function} for each record and timer, with access to the declared {@code states} of
   * the current key.
   */
  public <R> DataStream<R> process(
      String id, Class<R> resultType, ProcessFunction<K, T, R> function, StateSpec... states) {
    var operation = new Operation.ProcessKeys<>(function, List.of(states), ordered);
    return addOperator(id, resultType, operation, createInputs(0));
  }

  /**
   * Replaces each record by the result of a call to an external service. Each task runs several
   * calls at once, and emits their results in the order of its input. The key selects the task.
   * Results are published exactly once, but a call can be repeated.
   */
  public <R> DataStream<R> mapAsync(
      String id, Class<R> resultType, AsyncFunction<? super T, R> function, AsyncOptions options) {
    return addOperator(
        id, resultType, new Operation.MapAsync<>(function, options), createInputs(0));
  }

  /**
   * Keeps a running aggregate for each key, and emits what {@code createResult} makes of the key
   * and the accumulator after each record. All but a key's last result depend on the arrival order.
   */
  public <A, R> DataStream<R> aggregate(
      String id,
      Aggregation<? super T, A> aggregation,
      Class<R> resultType,
      BiFunction<? super K, ? super A, ? extends R> createResult) {
    var spec = new ValueSpec<>("accumulator", aggregation.type());
    return process(
        id,
        resultType,
        (value, context) -> {
          ValueState<A> state = context.getState(spec);
          A previous = state.get();
          A addition = aggregation.createAccumulator().apply(value, context);
          A accumulator;
          try {
            accumulator =
                previous == null
                    ? addition
                    : aggregation.mergeAccumulators().apply(previous, addition);
          } catch (RuntimeException | AssertionError failure) {
            throw new MergeException(failure);
          }
          state.set(accumulator);
          context.emit(createResult.apply(context.getKey(), accumulator));
        },
        spec);
  }

  /** Emits, after each record, the result of merging all of its key's records so far. */
  public DataStream<T> reduce(String id, BinaryOperator<T> function) {
    return aggregate(
        id, Aggregation.reduce(stream.type, function), stream.type, (_, reduced) -> reduced);
  }

  /** Groups each key's records into event-time windows. */
  public WindowedStream<K, T> window(Windows windows) {
    return new WindowedStream<>(this, windows);
  }

  /**
   * Joins each record with the version of its key that was in effect at its time.
   *
   * <p>A record waits until the log time of every partition of {@code versions} has passed its own.
   * It then takes the last version, by (log time, partition, offset), whose log time is at most the
   * record's timestamp and at most the record's log time.
   */
  public <V, R> DataStream<R> joinTemporal(
      String id,
      KeyedStream<K, V> versions,
      Class<R> resultType,
      TemporalJoinFunction<T, V, R> function) {
    return addOperator(
        id, resultType, new Operation.TemporalJoin<>(function, false), createJoinInputs(versions));
  }

  /**
   * Gives the same result as {@link #joinTemporal} without shuffling this stream, by sending every
   * version to every task. This stream must come from one source through stateless operators only.
   */
  public <V, R> DataStream<R> joinBroadcast(
      String id,
      KeyedStream<K, V> versions,
      Class<R> resultType,
      TemporalJoinFunction<T, V, R> function) {
    return addOperator(
        id, resultType, new Operation.TemporalJoin<>(function, true), createJoinInputs(versions));
  }

  /**
   * Joins each record with those of its key in {@code other} whose timestamp is from {@code
   * lowerBound} to {@code upperBound}, both inclusive, after its own. A pair is emitted when its
   * second record arrives, with the later of the two timestamps.
   */
  public <U, R> DataStream<R> joinInterval(
      String id,
      KeyedStream<K, U> other,
      Duration lowerBound,
      Duration upperBound,
      Class<R> resultType,
      JoinFunction<T, U, R> function) {
    if (lowerBound.compareTo(upperBound) > 0
        || lowerBound.abs().compareTo(MAX_JOIN_BOUND) > 0
        || upperBound.abs().compareTo(MAX_JOIN_BOUND) > 0) {
      throw new IllegalArgumentException(
          "interval join %s needs lowerBound=%s at most upperBound=%s, and both within %d days"
              .formatted(id, lowerBound, upperBound, MAX_JOIN_BOUND.toDays()));
    }
    var operation =
        new Operation.IntervalJoin<>(lowerBound.toMillis(), upperBound.toMillis(), function);
    return addOperator(id, resultType, operation, createJoinInputs(other));
  }

  List<Input> createInputs(int port) {
    return stream.createInputs(port, key);
  }

  <R> DataStream<R> addOperator(
      String id, Class<R> resultType, Operation operation, List<Input> inputs) {
    return new DataStream<>(
        stream.graph, stream.graph.addOperator(id, operation, inputs), resultType);
  }

  List<Input> createJoinInputs(KeyedStream<K, ?> other) {
    var inputs = new ArrayList<>(createInputs(0));
    inputs.addAll(other.createInputs(1));
    return inputs;
  }
}
