package io.weir.runtime.checkpoint;

import io.weir.api.io.Backoff;
import io.weir.protocol.concurrent.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a blocking step of a checkpoint's write until it succeeds or the attempt is abandoned.
 *
 * @param resultListener runs in the mailbox
 * @param cleanup runs once {@code step} will not be called again
 */
record StoreWrite<T>(
    CheckpointContext context,
    long checkpointId,
    BooleanSupplier abandoned,
    Step<T> step,
    Consumer<T> resultListener,
    Runnable cleanup) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreWrite.class);
  private static final Backoff BACKOFF = new Backoff(10, 1000);

  interface Step<T> {
    T runStep() throws IOException;
  }

  void startWrite() {
    context.scheduler().executeBlocking(() -> tryWrite(0));
  }

  private void tryWrite(int failureCount) {
    try {
      T result = step.runStep();
      context.mailbox().execute(() -> resultListener.accept(result));
    } catch (IOException | UncheckedIOException exception) {
      scheduleRetry(failureCount, exception);
      return;
    } catch (RuntimeException exception) {
      context
          .mailbox()
          .execute(
              () -> {
                throw exception;
              });
    }
    cleanup.run();
  }

  private void scheduleRetry(int failureCount, Exception cause) {
    long backoffMillis = BACKOFF.computeDelayMillis(failureCount);
    LOGGER.warn(
        "job={} checkpoint={} retries its write in {} ms: {}",
        context.deployment().job().name(),
        checkpointId,
        backoffMillis,
        cause.toString());
    Scheduler scheduler = context.scheduler();
    scheduler.scheduleAction(
        TimeUnit.MILLISECONDS.toNanos(backoffMillis),
        () -> {
          if (abandoned.getAsBoolean()) {
            cleanup.run();
          } else {
            scheduler.executeBlocking(() -> tryWrite(failureCount + 1));
          }
        });
  }
}
