package io.weir.testing.job;

import io.weir.api.function.AsyncFunction;
import io.weir.api.function.RecordContext;
import io.weir.api.graph.Operation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits in real time for each attempt of {@code function}, so that no other thread enters the
 * driver's virtual time.
 */
record BlockingCalls<T, R>(AsyncFunction<T, R> function, Duration timeout)
    implements AsyncFunction<T, R> {
  static <T, R> Operation wrapOperation(Operation.MapAsync<T, R> map) {
    return new Operation.MapAsync<>(
        new BlockingCalls<>(map.function(), map.options().timeout()), map.options());
  }

  @Override
  public CompletableFuture<R> startCall(T value, RecordContext context) {
    CompletableFuture<R> attempt = function.startCall(value, context);
    CompletableFuture<R> outcome =
        attempt.copy().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    var _ = outcome.handle((_, _) -> attempt.cancel(true)).join();
    return outcome;
  }

  @Override
  public R handleFailure(T value, Throwable cause) {
    return function.handleFailure(value, cause);
  }

  @Override
  public void open() {
    function.open();
  }

  @Override
  public void close() {
    function.close();
  }
}
