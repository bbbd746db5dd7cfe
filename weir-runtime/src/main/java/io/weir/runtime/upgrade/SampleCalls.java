package io.weir.runtime.upgrade;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs calls of a job's code in a thread of their own, since one may never return for a generated
 * record. See journal/bugs/key-sample-hangs-planning.md.
 */
public final class SampleCalls {
  /** The timeout passes in this many waits, so that a pause of the process counts as only one. */
  private static final int WAIT_COUNT = 100;

  private final Duration callTimeout;
  private final AtomicLong callCount = new AtomicLong();
  private volatile boolean abandoned;

  public SampleCalls(Duration callTimeout) {
    this.callTimeout = callTimeout;
  }

  /** Must precede each call. It ends the task if an earlier call has timed out. */
  public void startCall() {
    if (abandoned) {
      throw new CancellationException();
    }
    callCount.incrementAndGet();
  }

  /** Returns false if a call of {@code task} has timed out. Its thread is then interrupted. */
  public boolean runTask(Runnable task) {
    var result = new FutureTask<>(task, true);
    Thread.ofPlatform().name("weir-key-samples").daemon().start(result);
    try {
      for (int waitCount = 0; waitCount < WAIT_COUNT; ) {
        long startCallCount = callCount.get();
        try {
          return result.get(callTimeout.toNanos() / WAIT_COUNT, TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          waitCount = startCallCount > 0 && startCallCount == callCount.get() ? waitCount + 1 : 0;
        }
      }
      return false;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while sampling a key function", exception);
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof Error error) {
        throw error;
      }
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception);
    } finally {
      abandoned = true;
      result.cancel(true);
    }
  }
}
