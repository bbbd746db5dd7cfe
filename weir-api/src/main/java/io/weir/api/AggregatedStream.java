package io.weir.api;

import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Operation;
import io.weir.api.state.StateSpec;
import java.time.Duration;
import java.util.List;

/** One accumulator for each key and window that has records. */
public final class AggregatedStream<K, A> {
  private final KeyedStream<K, ?> stream;
  private final Windows windows;
  private final Aggregation<?, A> aggregation;

  AggregatedStream(KeyedStream<K, ?> stream, Windows windows, Aggregation<?, A> aggregation) {
    this.stream = stream;
    this.windows = windows;
    this.aggregation = aggregation;
  }

  /**
   * Calls {@code function} once the watermark reaches a window's end, in window order for each key.
   * Results have the window's last millisecond as their timestamp.
   *
   * @param states keyed state that outlives the windows
   */
  public <R> DataStream<R> process(
      String id, Class<R> resultType, WindowFunction<K, A, R> function, StateSpec... states) {
    var operation =
        new Operation.AggregateWindows<>(windows, aggregation, function, List.of(states), null);
    return stream.addOperator(id, resultType, operation, stream.createInputs(0));
  }

  /**
   * Like {@link #process} with {@code finalFunction}, but also calls {@code earlyFunction} while a
   * tumbling or calendar window waits for late records: once the log time is {@code delay} past its
   * end, and again within {@code delay} of log time after a record has changed a key's accumulator.
   *
   * <p>The early calls depend on the arrival order, and the final one does not. So {@code
   * earlyFunction} may only read the {@code states}, and the results may feed only keyed sinks, in
   * which each replaces the previous one of its key and window.
   *
   * @param delay from 1 ms to below the lateness of the input
   */
  public <R> DataStream<R> processWithEarlyResults(
      String id,
      Class<R> resultType,
      Duration delay,
      WindowFunction<K, A, R> earlyFunction,
      WindowFunction<K, A, R> finalFunction,
      StateSpec... states) {
    if (!(windows instanceof Windows.Tumbling || windows instanceof Windows.Calendar)) {
      throw new IllegalArgumentException(
          "the early results of operator %s need tumbling or calendar windows, not %s: use process"
              .formatted(id, windows));
    }
    if (delay.toMillis() < 1) {
      throw new IllegalArgumentException(
          "delay=" + delay + " of the early results of operator " + id + " is below 1 ms");
    }
    var early = new Operation.EarlyResults<>(delay.toMillis(), earlyFunction);
    var operation =
        new Operation.AggregateWindows<>(
            windows, aggregation, finalFunction, List.of(states), early);
    return stream.addOperator(id, resultType, operation, stream.createInputs(0));
  }
}
