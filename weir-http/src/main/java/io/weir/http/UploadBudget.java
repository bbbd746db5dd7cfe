package io.weir.http;

import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Limits the total size of the JARs that a coordinator receives at one time. Thread-safe. */
final class UploadBudget {
  /** A body has up to three copies while it is read and forwarded. */
  private static final int HEAP_BYTES_PER_BUDGET_BYTE = 8;

  /** Reads and handles one request. */
  interface Upload<T> {
    T handleUpload() throws IOException;
  }

  private final int maxBytes;
  private final Semaphore freeBytes;

  UploadBudget(long heapBytes) {
    maxBytes = Math.clamp(heapBytes / HEAP_BYTES_PER_BUDGET_BYTE, 1, Integer.MAX_VALUE);
    freeBytes = new Semaphore(maxBytes, true);
  }

  /** Waits until the budget covers {@code bodyBytes}. A body above the budget takes all of it. */
  <T> T runUpload(long bodyBytes, Upload<T> upload) throws IOException {
    int reservedBytes = Math.clamp(bodyBytes, 0, maxBytes);
    freeBytes.acquireUninterruptibly(reservedBytes);
    try {
      return upload.handleUpload();
    } finally {
      freeBytes.release(reservedBytes);
    }
  }
}
