package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.TaskSnapshot;
import io.weir.state.cache.BlockingTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes one worker's new blobs ahead of the checkpoint object that refers to them, if they are too
 * large for it. They are divided into stripes, which are objects without tasks and are written
 * concurrently. See journal/window-close.md.
 */
public final class CheckpointOverflow {
  /** Fewer stripes would save less time than the request after them takes. */
  private static final int MIN_STRIPE_COUNT = 3;

  /** Beyond this count, stripes grow up to {@link #MAX_GROWTH_FACTOR}, which saves requests. */
  private static final int TARGET_STRIPE_COUNT = 16;

  private static final int MAX_GROWTH_FACTOR = 4;
  private static final int MAX_THREAD_COUNT = 20;

  /** A store may copy a stripe twice, and the copies may take half of {@code memoryBytes}. */
  private static final int MEMORY_PER_STRIPE_BYTE = 4;

  /**
   * The limits of one worker.
   *
   * @param objectIndexes maps 0, 1, 2 and so on to object indexes that nothing else uses
   * @param maxInlineBytes the most blob bytes that the checkpoint object can take
   */
  public record Limits(IntUnaryOperator objectIndexes, long maxInlineBytes, long memoryBytes) {}

  private record Stripe(int objectIndex, List<StoredBlob> blobs) {}

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final String jobId;
  private final long checkpointId;
  private final List<TaskSnapshot> snapshots;
  private final int threadCount;
  private final Queue<Stripe> unwrittenStripes = new ConcurrentLinkedQueue<>();
  private final AtomicLong writtenBytes = new AtomicLong();
  private @Nullable CheckpointObject checkpointObject;

  CheckpointOverflow(
      ObjectStore store,
      Scheduler scheduler,
      String jobId,
      long checkpointId,
      List<TaskSnapshot> snapshots,
      Limits limits) {
    this.store = store;
    this.scheduler = scheduler;
    this.jobId = jobId;
    this.checkpointId = checkpointId;
    this.snapshots = snapshots;
    List<StoredBlob> blobs =
        snapshots.stream()
            .flatMap(TaskSnapshot::streamAllBlobs)
            .map(StoredBlob.class::cast)
            .filter(blob -> blob.getLocation() == null)
            .distinct()
            .toList();
    long totalBytes = blobs.stream().mapToLong(StoredBlob::getLength).sum();
    long minStripeBytes = store.unwrapStore().getStripeBytes();
    long stripeBytes =
        Math.clamp(
            Math.min(totalBytes, limits.memoryBytes / MEMORY_PER_STRIPE_BYTE) / TARGET_STRIPE_COUNT,
            minStripeBytes,
            MAX_GROWTH_FACTOR * minStripeBytes);
    threadCount =
        Math.clamp(limits.memoryBytes / MEMORY_PER_STRIPE_BYTE / stripeBytes, 1, MAX_THREAD_COUNT);
    if (totalBytes > Math.min(limits.maxInlineBytes, MIN_STRIPE_COUNT * minStripeBytes)) {
      assignStripes(blobs, stripeBytes, limits.objectIndexes);
    }
  }

  /**
   * Writes the stripes that no earlier call has written, and returns the size of all. Blocks. A
   * retry writes the same bytes under each name, since a failed write may still take effect.
   */
  public long writeStripes() throws IOException {
    var failure = new AtomicReference<IOException>();
    var writers = new ArrayList<FutureTask<Boolean>>();
    for (int count = Math.min(threadCount, unwrittenStripes.size()); count > 0; count--) {
      writers.add(new FutureTask<>(() -> writeUntilFailure(failure), true));
    }
    writers.stream().skip(1).forEach(scheduler::executeBlocking);
    writers.forEach(BlockingTasks::completeTask);
    if (failure.get() != null) {
      throw failure.get();
    }
    return writtenBytes.get();
  }

  /**
   * Like {@link #writeStripes}, followed by the checkpoint object. A retry writes the same object:
   * a new one would omit the blobs that another attempt has stored meanwhile, and could replace the
   * object that a recovery has read.
   */
  public long writeCheckpoint(int objectIndex) throws IOException {
    long stripeBytes = writeStripes();
    if (checkpointObject == null) {
      checkpointObject = new CheckpointObject(checkpointId, objectIndex, snapshots);
    }
    return stripeBytes + checkpointObject.storeObject(store, jobId);
  }

  private void assignStripes(
      List<StoredBlob> blobs, long stripeBytes, IntUnaryOperator objectIndexes) {
    var stripeBlobs = new ArrayList<StoredBlob>();
    long remainingBytes = -1;
    int stripeCount = 0;
    for (StoredBlob blob : blobs) {
      if (blob.getLength() > remainingBytes) {
        stripeBlobs = new ArrayList<>();
        unwrittenStripes.add(new Stripe(objectIndexes.applyAsInt(stripeCount++), stripeBlobs));
        remainingBytes = stripeBytes;
      }
      stripeBlobs.add(blob);
      remainingBytes -= blob.getLength();
    }
  }

  private void writeUntilFailure(AtomicReference<IOException> failure) {
    for (Stripe stripe; failure.get() == null && (stripe = unwrittenStripes.poll()) != null; ) {
      try {
        writeStripe(stripe);
      } catch (IOException exception) {
        failure.compareAndSet(null, exception);
        unwrittenStripes.add(stripe);
      }
    }
  }

  private void writeStripe(Stripe stripe) throws IOException {
    try {
      var object = CheckpointObject.createStripe(checkpointId, stripe.objectIndex, stripe.blobs);
      writtenBytes.addAndGet(object.storeObject(store, jobId));
    } catch (UncheckedIOException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }
}
