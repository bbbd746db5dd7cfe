package io.weir.state.checkpoint;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A worker's heap for blobs that its disk has refused. They leave it once a checkpoint has stored
 * them. Thread-safe.
 */
public final class SpillReserve {
  /** Input pauses at this fraction. The rest is for the calls that are in progress. */
  private static final int PAUSE_DIVISOR = 8;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public SpillReserve(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  boolean tryAcquireBytes(int byteCount) {
    if (usedBytes.addAndGet(byteCount) <= capacityBytes) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  void releaseBytes(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  boolean requiresPause() {
    return usedBytes.get() > capacityBytes / PAUSE_DIVISOR;
  }
}
