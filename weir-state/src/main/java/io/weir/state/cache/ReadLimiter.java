package io.weir.state.cache;

import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Paces reads so that no second exceeds a {@link ReadLimit}. A demand read queues for its turn, and
 * a background read proceeds only when that queue is empty. Thread-safe.
 *
 * <p>It uses the system clock, since it blocks its caller and a simulated clock would stand still.
 */
final class ReadLimiter {
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Leaves room in each second for a burst and for requests that start late. */
  private static final double UTILIZATION = 0.9;

  /** A second can hold one read more than it has paid for, so a read takes at most this long. */
  private static final double MAX_READ_SECONDS = 0.04;

  private ReadLimit limit = ReadLimit.NONE;

  /** The time at which all admitted reads have been paid for. */
  private long paidNanos = System.nanoTime();

  synchronized void setLimit(ReadLimit limit) {
    this.limit = limit;
  }

  /** Returns the size of the largest read. Smaller ones must not exhaust the request limit. */
  synchronized int getMaxReadBytes() {
    double seconds = Math.max(MAX_READ_SECONDS, 2 / limit.requestsPerSecond());
    return Math.max(1, (int) (seconds * limit.bytesPerSecond()));
  }

  /** Blocks until a read may start. A background read may turn into a demand read meanwhile. */
  void admitRead(int byteCount, BooleanSupplier demanded) throws InterruptedIOException {
    long waitNanos;
    while ((waitNanos = reserveTurn(byteCount, demanded.getAsBoolean())) < 0) {
      parkThread(POLL_NANOS);
    }
    for (long endNanos = System.nanoTime() + waitNanos;
        waitNanos > 0;
        waitNanos = endNanos - System.nanoTime()) {
      parkThread(waitNanos);
    }
  }

  /** Returns the time until the read's turn, or -1 if a background read must try again. */
  synchronized long reserveTurn(int byteCount, boolean demanded) {
    long nowNanos = System.nanoTime();
    if (!demanded && paidNanos - nowNanos > 0) {
      return -1;
    }
    double seconds = Math.max(byteCount / limit.bytesPerSecond(), 1 / limit.requestsPerSecond());
    long backlogNanos =
        Math.max(paidNanos - nowNanos, -BURST_NANOS) + (long) (1e9 * seconds / UTILIZATION);
    paidNanos = nowNanos + backlogNanos;
    return Math.max(0, backlogNanos);
  }

  private static void parkThread(long nanos) throws InterruptedIOException {
    LockSupport.parkNanos(nanos);
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while waiting for the store's read limit");
    }
  }
}
