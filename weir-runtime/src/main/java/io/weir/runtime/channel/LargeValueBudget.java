package io.weir.runtime.channel;

import io.weir.state.Blob;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Limits the total size of the large values that the concurrent actions of one attempt read into
 * the heap. The thread count does not limit it, since each overrunning action adds a thread.
 * Thread-safe.
 */
public final class LargeValueBudget {
  /** A smaller value needs no reservation. */
  private static final int MIN_VALUE_BYTES = 256 << 10;

  /** An action holds up to five copies of a value, and its producer holds further ones. */
  private static final int MAX_COPY_COUNT = 7;

  /** Leaves the collector some room beside those copies. */
  private static final int HEAP_BYTES_PER_BUDGET_BYTE = MAX_COPY_COUNT + 1;

  /** That of the JVM and the libraries, which is half of the smallest heap. */
  private static final long FIXED_HEAP_BYTES = 16 << 20;

  private static final ThreadLocal<Reservation> RESERVATION =
      ThreadLocal.withInitial(Reservation::new);

  /** What the current action of a thread has reserved. {@code budget} is null between actions. */
  private static final class Reservation {
    @Nullable LargeValueBudget budget;
    int byteCount;
  }

  private final long heapBytes;
  private final Map<String, LargeValueBudget> budgetsBySink = new ConcurrentHashMap<>();
  private final int maxBytes;
  private final Semaphore freeBytes;

  /** Held by the one action that may wait for {@code freeBytes} while its value grows. */
  private final ReentrantLock extensionLock = new ReentrantLock(true);

  public LargeValueBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    maxBytes = computeMaxBytes(heapBytes);
    freeBytes = new Semaphore(maxBytes, true);
  }

  /** Returns the size of the budget, which is also that of the largest record. */
  public static int computeMaxBytes(long heapBytes) {
    return Math.clamp(
        Math.min(
            heapBytes / HEAP_BYTES_PER_BUDGET_BYTE,
            (heapBytes - FIXED_HEAP_BYTES) / MAX_COPY_COUNT),
        1,
        Integer.MAX_VALUE);
  }

  /**
   * Blocks until the current action may read a value of {@code valueBytes}. The action keeps its
   * largest reservation until it ends, and a value above the budget reserves all of it. The caller
   * must hold no lock. Has no effect outside {@link #runAction}.
   */
  public static void reserveBytes(int valueBytes) {
    if (valueBytes < MIN_VALUE_BYTES) {
      return;
    }
    Reservation reservation = RESERVATION.get();
    LargeValueBudget budget = reservation.budget;
    if (budget != null && Math.min(valueBytes, budget.maxBytes) > reservation.byteCount) {
      // Actions that waited with a reservation could deadlock.
      budget.releaseBytes(reservation);
      reservation.byteCount = Math.min(valueBytes, budget.maxBytes);
      budget.freeBytes.acquireUninterruptibly(reservation.byteCount);
    }
  }

  /** Reads {@code blob} after {@link #reserveBytes}. */
  public static byte[] readBlob(Blob blob) {
    reserveBytes(blob.getLength());
    return blob.readBytes();
  }

  /**
   * Like {@link #reserveBytes}, for a value that is read in parts and has reached {@code
   * valueBytes}. An action holds those parts while it waits, so after its first wait no other value
   * grows until {@link #finishExtension} or the end of the action.
   */
  public static void extendReservation(int valueBytes) {
    if (valueBytes < MIN_VALUE_BYTES) {
      return;
    }
    Reservation reservation = RESERVATION.get();
    LargeValueBudget budget = reservation.budget;
    if (budget == null || Math.min(valueBytes, budget.maxBytes) <= reservation.byteCount) {
      return;
    }
    int addedBytes = Math.min(valueBytes, budget.maxBytes) - reservation.byteCount;
    boolean holdsLock = budget.extensionLock.isHeldByCurrentThread();
    if ((holdsLock || !budget.hasWaitingActions()) && budget.freeBytes.tryAcquire(addedBytes)) {
      reservation.byteCount += addedBytes;
      return;
    }
    if (!holdsLock) {
      budget.releaseBytes(reservation);
      budget.extensionLock.lock();
    }
    reserveBytes(valueBytes);
  }

  /** Follows the last part of a value, and lets other values grow. The reservation stays. */
  public static void finishExtension() {
    LargeValueBudget budget = RESERVATION.get().budget;
    if (budget != null && budget.extensionLock.isHeldByCurrentThread()) {
      budget.extensionLock.unlock();
    }
  }

  /**
   * Runs {@code call} within the current action, with an equally large budget that only the shards
   * of {@code sinkId} share. A call keeps its reservation while the destination is blocked, which
   * must not delay other sinks. The action loses its earlier reservation.
   */
  public static void runSinkCall(String sinkId, Runnable call) {
    Reservation reservation = RESERVATION.get();
    LargeValueBudget budget = reservation.budget;
    if (budget == null) {
      call.run();
      return;
    }
    budget.releaseBytes(reservation);
    try {
      budget
          .budgetsBySink
          .computeIfAbsent(sinkId, _ -> new LargeValueBudget(budget.heapBytes))
          .runAction(call);
    } finally {
      reservation.budget = budget;
    }
  }

  /** Runs {@code action} on the current thread, and then releases its reservation. */
  public void runAction(Runnable action) {
    Reservation reservation = RESERVATION.get();
    reservation.budget = this;
    try {
      action.run();
    } finally {
      finishExtension();
      reservation.budget = null;
      releaseBytes(reservation);
    }
  }

  private boolean hasWaitingActions() {
    return extensionLock.isLocked()
        || extensionLock.hasQueuedThreads()
        || freeBytes.hasQueuedThreads();
  }

  private void releaseBytes(Reservation reservation) {
    if (reservation.byteCount > 0) {
      freeBytes.release(reservation.byteCount);
      reservation.byteCount = 0;
    }
  }
}
