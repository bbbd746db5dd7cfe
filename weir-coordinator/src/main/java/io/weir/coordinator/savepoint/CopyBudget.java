package io.weir.coordinator.savepoint;

import io.weir.coordinator.period.LeadershipPeriod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/** Bounds the heap of concurrent copies of objects, which start in the order of their calls. */
final class CopyBudget {
  /** A store reads a range of this size at a time. */
  private static final long MAX_READ_BYTES = 4 << 20;

  /** A store holds an object of up to this size twice, and a larger one in a file. */
  private static final long MAX_BUFFERED_BYTES = 8 << 20;

  /** The buffers of a connection. */
  private static final long REQUEST_BYTES = 128 << 10;

  private final int limitBytes;
  private final Semaphore freeBytes;

  CopyBudget(long limitBytes) {
    this.limitBytes = Math.clamp(limitBytes, 1, Integer.MAX_VALUE);
    freeBytes = new Semaphore(this.limitBytes, true);
  }

  /** Blocks until {@code copy} fits. One that exceeds the whole budget runs alone. */
  void runCopy(long objectBytes, LeadershipPeriod.BlockingAction copy) throws IOException {
    long heapBytes =
        REQUEST_BYTES
            + Math.min(objectBytes, MAX_READ_BYTES)
            + 2 * Math.min(objectBytes, MAX_BUFFERED_BYTES);
    int reservedBytes = (int) Math.min(heapBytes, limitBytes);
    try {
      freeBytes.acquire(reservedBytes);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before the copy of objectBytes=" + objectBytes);
    }
    try {
      copy.run();
    } finally {
      freeBytes.release(reservedBytes);
    }
  }
}
