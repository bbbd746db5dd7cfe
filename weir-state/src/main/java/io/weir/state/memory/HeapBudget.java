package io.weir.state.memory;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all keyed stores of a worker share. Thread-safe. */
public final class HeapBudget {
  private static final long MIN_LIMIT_BYTES = 2 * 1024 * 1024;

  private final long stateBytes;
  private final AtomicLong deltaBytes = new AtomicLong();
  private final AtomicInteger storeCount = new AtomicInteger();

  /** Sets the limits in proportion to the worker's off-heap {@code stateBytes}. */
  HeapBudget(long stateBytes) {
    this.stateBytes = stateBytes;
  }

  public void addStores(int delta) {
    storeCount.addAndGet(delta);
  }

  /** Returns the number of open stores, and at least 1. */
  public int getStoreCount() {
    return Math.max(1, storeCount.get());
  }

  /** Reserves heap for a delta that awaits its checkpoint or its replay, if the limit allows it. */
  public boolean tryAcquireDeltaBytes(long byteCount) {
    if (deltaBytes.addAndGet(byteCount) <= computeLimit(8)) {
      return true;
    }
    releaseDeltaBytes(byteCount);
    return false;
  }

  public void releaseDeltaBytes(long byteCount) {
    deltaBytes.addAndGet(-byteCount);
  }

  /** Returns one store's share for changes that are not yet in a delta. */
  public long getWriteBufferBytes() {
    return computeLimit(32) / getStoreCount();
  }

  /** Returns one store's share for the entries that the cursors of a scan hold. */
  public long getScanBytes() {
    return computeLimit(8) / getStoreCount();
  }

  private long computeLimit(int divisor) {
    return Math.max(MIN_LIMIT_BYTES, stateBytes / divisor);
  }
}
