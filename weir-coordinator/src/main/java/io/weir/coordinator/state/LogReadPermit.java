package io.weir.coordinator.state;

import java.util.concurrent.Semaphore;

/**
 * Bounds the heap that concurrent reads of checkpoint logs take: one at a time may exceed {@link
 * #UNRESTRICTED_BYTES}. After an outage of the store, each can hold hundreds of megabytes.
 */
public final class LogReadPermit {
  static final long UNRESTRICTED_BYTES = 4 << 20;

  private final Semaphore largeReads;
  private long readBytes;

  LogReadPermit(Semaphore largeReads) {
    this.largeReads = largeReads;
  }

  /** Blocks while this read is large and another large one has not released its permit. */
  void addBytes(int byteCount) {
    boolean wasLarge = isLarge();
    readBytes += byteCount;
    if (!wasLarge && isLarge()) {
      largeReads.acquireUninterruptibly();
    }
  }

  /** Call it once, when the objects of the read are stored or discarded. */
  public void releasePermit() {
    if (isLarge()) {
      largeReads.release();
    }
  }

  private boolean isLarge() {
    return readBytes > UNRESTRICTED_BYTES;
  }
}
