package io.weir.state.keyed;

import io.weir.state.Blob;
import io.weir.state.cache.BlockingTasks;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * Reads blobs in order. Once the store proves slow, it overlaps the reads of the next blobs. The
 * caller performs any read that no other thread has begun, so it never waits for a queued action.
 */
final class BlobPrefetcher {
  private static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_READ_COUNT = 16;
  private static final int HEAP_SHARE_DIVISOR = 64;

  private final StateResources resources;
  private final Iterator<Blob> unrequested;
  private final Queue<FutureTask<byte[]>> reads = new ArrayDeque<>();
  private long requestedBytes;
  private boolean slow;

  BlobPrefetcher(StateResources resources, List<Blob> blobs) {
    this.resources = resources;
    this.unrequested = blobs.iterator();
  }

  /** Returns the bytes of the next blob. */
  byte[] readBlob() {
    if (!slow) {
      long startNanos = resources.scheduler().getNanoTime();
      byte[] bytes = unrequested.next().readBytes();
      slow = resources.scheduler().getNanoTime() - startNanos > SLOW_READ_NANOS;
      return bytes;
    }
    while (unrequested.hasNext()
        && reads.size() < MAX_READ_COUNT
        && requestedBytes <= resources.memory().getBudgetBytes() / HEAP_SHARE_DIVISOR) {
      Blob blob = unrequested.next();
      var read = new FutureTask<>(blob::readBytes);
      requestedBytes += blob.getLength();
      reads.add(read);
      resources.deltaExecutor().execute(read);
    }
    byte[] bytes = BlockingTasks.completeTask(reads.remove());
    requestedBytes -= bytes.length;
    return bytes;
  }
}
