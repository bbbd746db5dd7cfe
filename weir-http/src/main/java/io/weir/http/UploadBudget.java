package io.weir.http;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Semaphore;

/**
 * Limits the total size of the JARs that a coordinator receives at one time. Only received bytes
 * count, and one upload may exceed the budget, so a stalled client delays no JAR within it.
 * Thread-safe.
 */
final class UploadBudget {
  /** A body has up to three copies while it is read and forwarded, as has the excess upload. */
  private static final int HEAP_BYTES_PER_BUDGET_BYTE = 16;

  /** Reads and handles one request. */
  interface Upload<T> {
    T handleUpload(InputStream body) throws IOException;
  }

  private final class MeteredBody extends InputStream {
    private final InputStream body;
    private int reservedBytes;
    private boolean exceedsBudget;

    MeteredBody(InputStream body) {
      this.body = body;
    }

    @Override
    public int read() throws IOException {
      int value = body.read();
      reserveBytes(value < 0 ? 0 : 1);
      return value;
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
      int byteCount = body.read(array, offset, length);
      reserveBytes(Math.max(0, byteCount));
      return byteCount;
    }

    /** The holder of the permit waits for nothing else, so a wait with reserved bytes ends. */
    private void reserveBytes(int byteCount) {
      if (exceedsBudget) {
        return;
      }
      if (freeBytes.tryAcquire(byteCount)) {
        reservedBytes += byteCount;
      } else {
        excessPermit.acquireUninterruptibly();
        exceedsBudget = true;
        freeBytes.release(reservedBytes);
      }
    }

    void releaseReservation() {
      if (exceedsBudget) {
        excessPermit.release();
      } else {
        freeBytes.release(reservedBytes);
      }
    }
  }

  private final Semaphore freeBytes;
  private final Semaphore excessPermit = new Semaphore(1, true);

  UploadBudget(long heapBytes) {
    freeBytes =
        new Semaphore(Math.clamp(heapBytes / HEAP_BYTES_PER_BUDGET_BYTE, 1, Integer.MAX_VALUE));
  }

  /** Runs {@code upload} with a view of {@code body} whose reads can wait for other uploads. */
  <T> T runUpload(InputStream body, Upload<T> upload) throws IOException {
    var metered = new MeteredBody(body);
    try {
      return upload.handleUpload(metered);
    } finally {
      metered.releaseReservation();
    }
  }
}
