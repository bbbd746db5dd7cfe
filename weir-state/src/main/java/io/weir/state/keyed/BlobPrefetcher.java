package io.weir.state.keyed;

import io.weir.state.Blob;
import io.weir.state.cache.BlockingTasks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * Reads blobs in order. Once the store proves slow, it overlaps the reads of the next blobs. The
 * caller performs any read that no other thread has begun, so it never waits for a queued action.
 */
final class BlobPrefetcher implements AutoCloseable {
  private static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_READ_COUNT = 16;
  private static final int HEAP_SHARE_DIVISOR = 64;

  private final StateResources resources;
  private final Queue<Blob> unrequested;
  private final Queue<FutureTask<byte[]>> reads = new ArrayDeque<>();
  private long requestedBytes;
  private boolean slow;

  BlobPrefetcher(StateResources resources, List<Blob> blobs) {
    this.resources = resources;
    this.unrequested = new ArrayDeque<>(blobs);
  }

  /** Returns the bytes of the next blob. */
  byte[] readBlob() {
    if (slow) {
      requestBlobs();
    }
    if (reads.isEmpty()) {
      long startNanos = resources.scheduler().getNanoTime();
      byte[] bytes = unrequested.remove().readBytes();
      slow |= resources.scheduler().getNanoTime() - startNanos > SLOW_READ_NANOS;
      return bytes;
    }
    byte[] bytes = BlockingTasks.completeTask(reads.remove());
    releaseBytes(bytes.length);
    return bytes;
  }

  @Override
  public void close() {
    releaseBytes(requestedBytes);
  }

  private void releaseBytes(long byteCount) {
    requestedBytes -= byteCount;
    resources.memory().getHeapBudget().releaseDeltaBytes(byteCount);
  }

  private void requestBlobs() {
    while (!unrequested.isEmpty()
        && reads.size() < MAX_READ_COUNT
        && requestedBytes <= resources.memory().getBudgetBytes() / HEAP_SHARE_DIVISOR
        && resources
            .memory()
            .getHeapBudget()
            .tryAcquireDeltaBytes(unrequested.element().getLength())) {
      Blob blob = unrequested.remove();
      var read = new FutureTask<>(blob::readBytes);
      requestedBytes += blob.getLength();
      reads.add(read);
      resources.deltaExecutor().execute(read);
    }
  }
}
