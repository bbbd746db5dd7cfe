package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.checkpoint.JobStorage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/**
 * Holds records until the frontier has passed their stamps, and releases them in stamp order: a
 * stable external merge sort of the runs in which they arrive.
 *
 * <p>A checkpoint writes the records that have arrived since the previous one, and refers to the
 * remainder of the other runs. Short runs are merged in {@link MergeTiers}.
 */
final class MergeBuffer {
  private static final int MIN_CHUNKS_PER_BUDGET = 8;
  private static final int RUN_OVERHEAD_BYTES = 128;

  private final JobStorage storage;
  private final LongSupplier memoryBytes;
  private final long chunkBytes;
  private final MergeTiers tiers;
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
    chunkBytes =
        Math.clamp(memoryBytes.getAsLong() / MIN_CHUNKS_PER_BUDGET, 1, MergeTiers.MAX_CHUNK_BYTES);
    tiers = new MergeTiers(chunkBytes);
  }

  /** Adds the record with {@code stamp}. It counts as held after {@link #finishRun}. */
  void addRecord(byte[] array, int start, Stamp stamp) {
    int length = Records.getLength(array, start);
    if (length > Records.LARGE_RECORD_BYTES) {
      finishRun();
      // A later merge would renumber the input runs, and so put them behind this one.
      mergeRuns(false);
      addRun(MergeTiers.FINAL_TIER, Arrays.copyOfRange(array, start, start + length));
      return;
    }
    if (stamp.isBefore(lastStamp) || openRun.getPosition() >= chunkBytes) {
      finishRun();
    }
    lastStamp = stamp;
    Records.copyRecord(array, start, openRun);
  }

  void finishRun() {
    int length = openRun.getPosition();
    if (length > 0) {
      byte[] records = openRun.toByteArray();
      if (length > 2 * chunkBytes) {
        openRun = new ByteWriter();
      }
      openRun.setPosition(0);
      addRun(MergeTiers.INPUT_TIER, records);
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
      minLogTime = Math.min(minLogTime, run.getMinLogTime());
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
    mergeRuns(false);
    minLogTime = Times.END;
    for (SortedRun run : listRunsByArrival()) {
      blobIndexes.add(snapshot.addBlob(run.updateBlob(storage)));
      minLogTime = Math.min(minLogTime, run.getMinLogTime());
    }
  }

  void releaseBlobs() {
    runs.forEach(SortedRun::releaseBlob);
  }

  private void addRun(int tier, byte[] records) {
    var run = new SortedRun(nextSequence++, tier, records);
    runs.add(run);
    minLogTime = Math.min(minLogTime, run.getMinLogTime());
    byteCount += records.length;
    heapBytes += records.length + RUN_OVERHEAD_BYTES;
    if (heapBytes > memoryBytes.getAsLong()) {
      spillRuns();
    }
  }

  private void spillRuns() {
    mergeRuns(true);
    runs.stream().filter(run -> !run.isSpilled()).forEach(run -> run.spillRecords(storage));
    heapBytes = 0;
  }

  private List<SortedRun> listRunsByArrival() {
    return runs.stream().sorted(Comparator.comparingLong(run -> run.sequence)).toList();
  }

  /** Each group is consecutive in the order of arrival, so equal stamps keep their order. */
  private void mergeRuns(boolean mergesPartialGroups) {
    List<SortedRun> ordered = listRunsByArrival();
    runs.clear();
    tiers
        .findGroups(ordered, SortedRun::getTier, SortedRun::getRemainingBytes, mergesPartialGroups)
        .forEach(this::mergeGroup);
    heapBytes =
        runs.stream()
            .filter(run -> !run.isSpilled())
            .mapToLong(run -> run.getRemainingBytes() + RUN_OVERHEAD_BYTES)
            .sum();
  }

  /** The input runs are the newest, and become consecutive chunks. Others become one run. */
  private void mergeGroup(List<SortedRun> group) {
    int tier = group.getFirst().getTier();
    boolean splits = tier == MergeTiers.INPUT_TIER;
    long groupBytes = group.stream().mapToLong(SortedRun::getRemainingBytes).sum();
    if (group.size() == 1) {
      group.getFirst().setTier(splits ? tiers.selectNextTier(tier, groupBytes) : tier);
      runs.add(group.getFirst());
      return;
    }
    var queue = new PriorityQueue<>(group);
    var chunk = new ByteWriter((int) Math.min(groupBytes, 2 * chunkBytes));
    while (!queue.isEmpty()) {
      moveFirstRecord(queue, chunk);
      if (queue.isEmpty() || (splits && chunk.getPosition() >= chunkBytes)) {
        runs.add(
            new SortedRun(
                splits ? nextSequence++ : group.getFirst().sequence,
                tiers.selectNextTier(tier, chunk.getPosition()),
                chunk.toByteArray()));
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
