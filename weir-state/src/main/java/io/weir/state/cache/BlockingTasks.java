package io.weir.state.cache;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Joins blocking work without waiting for a queued action, so that one thread suffices. */
public final class BlockingTasks {
  private BlockingTasks() {}

  /** Runs {@code task} unless another thread has begun it, and returns its result. */
  public static <T> T completeTask(FutureTask<T> task) {
    task.run();
    try {
      return task.get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the store", exception);
    }
  }
}
