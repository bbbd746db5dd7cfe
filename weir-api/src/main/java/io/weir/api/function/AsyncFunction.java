package io.weir.api.function;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Obtains one result for each record from an external service. Weir calls these methods in the
 * task, one at a time, so they must not wait for that service.
 */
@FunctionalInterface
public interface AsyncFunction<T, R> {
  /**
   * Starts one attempt of the call for {@code value}. Any thread may complete the future, with a
   * result other than null. If it fails, or times out and is cancelled, Weir repeats the call, as
   * it does after a recovery. An exception that this method throws fails the job. {@code context}
   * stays valid after it has returned.
   */
  CompletableFuture<R> startCall(T value, RecordContext context);

  /**
   * Returns the result for a {@code value} whose last allowed attempt has failed with {@code
   * cause}. By default, the job fails and restarts from its checkpoint.
   */
  default R handleFailure(T value, Throwable cause) {
    throw new CompletionException("the last attempt of a call has failed: " + cause, cause);
  }

  /**
   * Creates a client before the task's first call. Planning and standbys also build the job's
   * graph, and never call this method.
   */
  default void open() {}

  /** Releases what {@link #open} has created, after the running attempts have been cancelled. */
  default void close() {}
}
