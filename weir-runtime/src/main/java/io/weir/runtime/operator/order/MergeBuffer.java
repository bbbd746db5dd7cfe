package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.checkpoint.JobStorage;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/**
 * Holds records until the frontier has passed their stamps, and releases them in stamp order: a
 * stable external merge sort of the runs in which they arrive.
 */
final class MergeBuffer {
  private static final int MAX_CHUNK_BYTES = 256 * 1024;
  private static final int MIN_CHUNKS_PER_BUDGET = 8;
  private static final int RUN_OVERHEAD_BYTES = 128;

  private final JobStorage storage;
  private final LongSupplier memoryBytes;
  private final long chunkBytes;
  private final PriorityQueue<SortedRun> runs = new PriorityQueue<>();
  private ByteWriter openRun = new ByteWriter();
  private Stamp lastStamp = Stamp.NONE;
  private long nextSequence;
  private long byteCount;
  private long heapBytes;
  private long minLogTime = Times.END;

  MergeBuffer(JobStorage storage, LongSupplier memoryBytes) {
    this.storage = storage;
    this.memoryBytes = memoryBytes;
    chunkBytes = Math.clamp(memoryBytes.getAsLong() / MIN_CHUNKS_PER_BUDGET, 1, MAX_CHUNK_BYTES);
  }

  /** Adds the record with {@code stamp}. It counts as held after {@link #finishRun}. */
  void addRecord(byte[] array, int start, Stamp stamp) {
    if (stamp.isBefore(lastStamp) || openRun.getPosition() >= chunkBytes) {
      finishRun();
    }
    lastStamp = stamp;
    Records.copyRecord(array, start, openRun);
  }

  void finishRun() {
    int length = openRun.getPosition();
    if (length > 0) {
      var run = new SortedRun(nextSequence++, openRun.toByteArray());
      if (length > 2 * chunkBytes) {
        openRun = new ByteWriter();
      }
      openRun.setPosition(0);
      runs.add(run);
      minLogTime = Math.min(minLogTime, run.minLogTime);
      byteCount += length;
      heapBytes += length + RUN_OVERHEAD_BYTES;
      if (heapBytes > memoryBytes.getAsLong()) {
        spillRuns();
      }
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a lower bound on the log times of the held records. */
  long getMinLogTime() {
    return minLogTime;
  }

  boolean hasRecordBefore(Stamp frontier) {
    return !runs.isEmpty() && runs.element().getNextStamp().isBefore(frontier);
  }

  /** Moves the first records before {@code frontier} to {@code output}, up to one chunk. */
  void releaseRecords(Stamp frontier, ByteWriter output) {
    while (output.getPosition() < chunkBytes && hasRecordBefore(frontier)) {
      boolean spilled = runs.element().isSpilled();
      int start = output.getPosition();
      int overheadBytes = moveFirstRecord(runs, output) ? 0 : RUN_OVERHEAD_BYTES;
      int length = output.getPosition() - start;
      byteCount -= length;
      heapBytes -= spilled ? 0 : length + overheadBytes;
    }
    minLogTime = Times.END;
    for (SortedRun run : runs) {
      minLogTime = Math.min(minLogTime, run.minLogTime);
      run.evictIfUnused();
    }
  }

  /** Lowers the stamp and the offsets that {@code frontier} has to those of the held records. */
  void limitFrontier(Frontier frontier) {
    if (!runs.isEmpty()) {
      var limits = new Frontier();
      if (!frontier.isEmpty()) {
        runs.forEach(run -> run.lowerFrontier(limits));
      }
      limits.setStamp(runs.element().getNextStamp());
      frontier.limitTo(limits);
    }
  }

  /** Adds the records to {@code snapshot}, and their blob indexes to {@code blobIndexes}. */
  void writeRecords(SnapshotWriter snapshot, List<Integer> blobIndexes) {
    var unspilled = new ByteWriter();
    for (SortedRun run :
        runs.stream().sorted(Comparator.comparingLong(held -> held.sequence)).toList()) {
      if (run.isSpilled()) {
        blobIndexes.add(run.addToSnapshot(snapshot, storage));
      } else {
        run.copyRemainingRecords(unspilled);
      }
    }
    if (unspilled.getPosition() > 0) {
      blobIndexes.add(snapshot.addCopy(unspilled.getArray(), 0, unspilled.getPosition()));
    }
  }

  void releaseBlobs() {
    runs.forEach(SortedRun::releaseBlob);
  }

  /** Merges the runs in memory into consecutive chunks on disk. */
  private void spillRuns() {
    var unspilled = new PriorityQueue<>(runs.stream().filter(run -> !run.isSpilled()).toList());
    runs.removeIf(run -> !run.isSpilled());
    heapBytes = 0;
    var chunk = new ByteWriter();
    while (!unspilled.isEmpty()) {
      moveFirstRecord(unspilled, chunk);
      if (chunk.getPosition() >= chunkBytes || unspilled.isEmpty()) {
        var run = new SortedRun(nextSequence++, chunk.toByteArray());
        run.spillRecords(storage);
        runs.add(run);
        chunk.setPosition(0);
      }
    }
  }

  /** Returns false if the record was the last of its run. */
  private static boolean moveFirstRecord(PriorityQueue<SortedRun> queue, ByteWriter output) {
    // A run whose read fails stays in the queue, so that releaseBlobs finds it.
    var _ = queue.element().loadRecords();
    SortedRun run = queue.remove();
    return run.moveRecord(output) && queue.add(run);
  }
}
