package io.weir.api.function;

/**
 * Handles the records and timers of a keyed stream. Only declared state survives a failure, not
 * fields.
 */
@FunctionalInterface
public interface ProcessFunction<K, T, R> {
  void processRecord(T value, ProcessContext<K, R> context);

  /** Handles a timer of the current key. Timers fire in timestamp order. */
  default void handleTimer(long timestamp, ProcessContext<K, R> context) {}

  /**
   * Handles a wall-clock timer of the current key. The event time of the call, and so of its
   * results, is the function's watermark.
   */
  default void handleWallClockTimer(long epochMillis, ProcessContext<K, R> context) {}
}
