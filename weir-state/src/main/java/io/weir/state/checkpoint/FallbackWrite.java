package io.weir.state.checkpoint;

import io.weir.api.io.Backoff;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an object that the log has not taken, to the store and to the log concurrently, until one
 * of them confirms it. Either may stay silent for minutes.
 */
final class FallbackWrite {
  private static final Logger LOGGER = LoggerFactory.getLogger(FallbackWrite.class);
  private static final Backoff PUT_BACKOFF = new Backoff(10, 1000);
  private static final Backoff APPEND_TIMEOUT = new Backoff(300, 10_000);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  enum Destination {
    LOG,
    STORE
  }

  /**
   * What the writes of one worker share.
   *
   * @param putInProgress limits the threads and the memory that wait for a silent store
   */
  record Context(
      ObjectStore store, BoundLog log, Scheduler scheduler, AtomicBoolean putInProgress) {}

  /** Fails with any exception other than an I/O error. Cancelling it ends the retries. */
  final CompletableFuture<Destination> result = new CompletableFuture<>();

  private final Context context;
  private final String objectName;
  private final byte[] bytes;

  FallbackWrite(Context context, String objectName, byte[] bytes) {
    this.context = context;
    this.objectName = objectName;
    this.bytes = bytes;
  }

  /** {@code allowsAppend} is false unless the leader has verified the log's binding. */
  void startWrite(boolean allowsAppend) {
    executeStep(() -> tryPut(0));
    if (allowsAppend) {
      scheduleRetry(POLL_NANOS, () -> tryAppend(0));
    }
  }

  private void tryPut(int failureCount) {
    if (!context.putInProgress().compareAndSet(false, true)) {
      scheduleRetry(POLL_NANOS, () -> tryPut(failureCount));
      return;
    }
    try {
      try {
        context.store().putObject(objectName, ObjectContent.wrapBytes(bytes));
      } finally {
        context.putInProgress().set(false);
      }
      result.complete(Destination.STORE);
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot write object={}: {}", objectName, exception.toString());
      scheduleRetry(
          TimeUnit.MILLISECONDS.toNanos(PUT_BACKOFF.computeDelayMillis(failureCount)),
          () -> tryPut(failureCount + 1));
    }
  }

  /** The whole object is a full snapshot, which needs no earlier record. */
  private void tryAppend(int failureCount) {
    long timeoutMillis = APPEND_TIMEOUT.computeDelayMillis(failureCount);
    long startNanos = context.scheduler().getNanoTime();
    long checkpointId = StoreLayout.parseCheckpointId(objectName);
    if (context.log().tryAppend(objectName, checkpointId, bytes, timeoutMillis)) {
      result.complete(Destination.LOG);
      return;
    }
    boolean timedOut =
        context.scheduler().getNanoTime() - startNanos
            >= TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    context.log().probeUrgently();
    scheduleRetry(POLL_NANOS, () -> tryAppend(timedOut ? failureCount + 1 : failureCount));
  }

  private void scheduleRetry(long delayNanos, Runnable retry) {
    context
        .scheduler()
        .scheduleAction(
            delayNanos,
            () -> {
              if (!result.isDone()) {
                executeStep(retry);
              }
            });
  }

  private void executeStep(Runnable step) {
    context
        .scheduler()
        .executeBlocking(
            () -> {
              try {
                step.run();
              } catch (RuntimeException exception) {
                result.completeExceptionally(exception);
              }
            });
  }
}
