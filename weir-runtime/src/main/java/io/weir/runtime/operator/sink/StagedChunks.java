package io.weir.runtime.operator.sink;

import io.weir.runtime.operator.ResidentBlobs;
import io.weir.runtime.record.Records;
import io.weir.state.checkpoint.JobStorage;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The queue of a shard's unpublished chunks.
 *
 * <p>Every checkpoint lists every blob, and each blob keeps the checkpoint object that first held
 * it in the store. So while publication lags, small chunks are merged into packs: the blob count
 * then follows the bytes of the output, not the number of checkpoints. The many chunks of a burst
 * are merged too, since each spilled blob is read with a request of its own.
 */
final class StagedChunks {
  /** A byte is written again once for each factor of this in the chunk count of its pack. */
  private static final int MERGE_FACTOR = 16;

  private static final long MAX_PACK_BYTES = 1024 * 1024;

  /**
   * Up to this much output is read from local disk after it has spilled. It exceeds what a shard
   * writes before a commit.
   */
  private static final long MAX_LOCAL_BYTES = 64 * 1024 * 1024;

  /** {@code snapshotIndex} is that of the first snapshot with the pack's first chunk. */
  private record Entry(ChunkPack pack, long snapshotIndex) {
    int getLength() {
      return pack.blob().getLength();
    }
  }

  private final JobStorage storage;
  private final LongSupplier memoryBytes;

  /** The packs before the tail. Their limit leaves room for it. */
  private final ResidentBlobs resident;

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** The number of last entries that may still be merged. They are in memory. */
  private int tailCount;

  private long tailBytes;

  private long byteCount;
  private long snapshotIndex;
  private long releasedSequence;
  private long sealedSequence;
  private long lastSequence;

  /** Takes over a reference to each of the {@code restored} packs. May block. */
  StagedChunks(
      JobStorage storage,
      LongSupplier memoryBytes,
      long releasedSequence,
      List<ChunkPack> restored) {
    this.storage = storage;
    this.memoryBytes = memoryBytes;
    this.resident = new ResidentBlobs(() -> memoryBytes.getAsLong() - getPackBytes());
    this.releasedSequence = releasedSequence;
    this.lastSequence = restored.isEmpty() ? releasedSequence : restored.getLast().lastSequence();
    restored.forEach(pack -> addEntry(new Entry(pack, 0)));
    mergeRestoredPacks();
  }

  /** Returns the last sequence that is known to be published. */
  long getReleasedSequence() {
    return releasedSequence;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the last chunk whose pack is no longer merged, and so may spill. */
  long getSealedSequence() {
    return sealedSequence;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the size of the packs that end at or before {@code sequence}. */
  long countBytesThrough(long sequence) {
    long laterBytes = 0;
    for (Entry entry : entries.reversed()) {
      if (entry.pack().lastSequence() <= sequence) {
        break;
      }
      laterBytes += entry.getLength();
    }
    return byteCount - laterBytes;
  }

  void addChunk(byte[] chunk) {
    if (chunk.length > Records.LARGE_RECORD_BYTES) {
      // A merge would copy it twice.
      sealTail();
    }
    addToTail(
        new Entry(new ChunkPack(++lastSequence, 1, storage.createBlob(chunk)), snapshotIndex));
    boolean lagging = snapshotIndex - entries.getFirst().snapshotIndex() >= MERGE_FACTOR;
    if (tailBytes >= getPackBytes()) {
      mergeIfMany(lagging ? tailCount : countNewEntries());
      sealTail();
    } else if (lagging) {
      mergeSmallPacks();
    }
  }

  /** Returns all packs, for one snapshot. */
  List<ChunkPack> takeSnapshot() {
    mergeIfMany(countNewEntries());
    snapshotIndex++;
    resident.spillExcess();
    return entries.stream().map(Entry::pack).toList();
  }

  /** Returns the first chunks, up to {@code maxSequence} and about {@code maxBytes}. */
  ChunkRange retainRange(long maxSequence, long maxBytes) {
    return retainRangeAfter(releasedSequence, maxSequence, maxBytes);
  }

  /** Like {@link #retainRange}, without the packs that end at or before {@code afterSequence}. */
  ChunkRange retainRangeAfter(long afterSequence, long maxSequence, long maxBytes) {
    var packs = new ArrayList<ChunkPack>();
    long sequence = afterSequence;
    long remainingBytes = maxBytes;
    for (Entry entry : entries) {
      if (sequence >= maxSequence || remainingBytes <= 0) {
        break;
      }
      if (entry.pack().lastSequence() <= afterSequence) {
        continue;
      }
      entry.pack().blob().retainBlob();
      packs.add(entry.pack());
      sequence = Math.min(maxSequence, entry.pack().lastSequence());
      remainingBytes -= entry.getLength();
    }
    return new ChunkRange(sequence, packs);
  }

  /** Drops the chunks up to {@code sequence}. A later chunk gets a higher number in any case. */
  void releaseChunks(long sequence) {
    while (!entries.isEmpty() && entries.getFirst().pack().lastSequence() <= sequence) {
      Entry entry = entries.removeFirst();
      if (tailCount > entries.size()) {
        tailCount--;
        tailBytes -= entry.getLength();
      }
      byteCount -= entry.getLength();
      resident.removeBlob(entry.pack().blob());
      entry.pack().blob().releaseBlob();
    }
    releasedSequence = sequence;
    lastSequence = Math.max(lastSequence, sequence);
  }

  void releaseBlobs() {
    entries.forEach(entry -> entry.pack().blob().releaseBlob());
  }

  /** Each attempt of a job that keeps failing leaves a few small packs. */
  private void mergeRestoredPacks() {
    for (Entry entry : entries.reversed()) {
      if (tailBytes + entry.getLength() > getPackBytes()) {
        break;
      }
      tailCount++;
      tailBytes += entry.getLength();
    }
    try {
      mergeSmallPacks();
    } catch (UncheckedIOException _) {
      // The packs stay separate, and their publication reports a store error that persists.
    }
    tailCount = 0;
    tailBytes = 0;
  }

  /** Leaves fewer than n times the merge factor of last packs below its nth power in chunks. */
  private void mergeSmallPacks() {
    for (int level = 1; level * MERGE_FACTOR <= tailCount; level++) {
      double chunkLimit = Math.pow(MERGE_FACTOR, level);
      int count =
          (int)
              streamLast(tailCount)
                  .takeWhile(entry -> entry.pack().chunkCount() < chunkLimit)
                  .count();
      if (count >= level * MERGE_FACTOR) {
        mergeTail(count);
      }
    }
  }

  /** Returns the number of last entries that no snapshot has. */
  private int countNewEntries() {
    return (int)
        streamLast(tailCount).takeWhile(entry -> entry.snapshotIndex() == snapshotIndex).count();
  }

  private void mergeIfMany(int count) {
    if (count > MERGE_FACTOR / 4) {
      mergeTail(count);
    }
  }

  private void mergeTail(int count) {
    List<Entry> merged = streamLast(count).toList().reversed();
    ChunkPack pack = ChunkPack.mergePacks(merged.stream().map(Entry::pack).toList(), storage);
    removeFromTail(count);
    merged.forEach(entry -> entry.pack().blob().releaseBlob());
    addToTail(new Entry(pack, merged.getFirst().snapshotIndex()));
  }

  /** Ends the merging of the tail, after which its blobs may spill. */
  private void sealTail() {
    if (byteCount <= MAX_LOCAL_BYTES) {
      streamLast(tailCount).forEach(entry -> entry.pack().blob().keepSpillFile());
    }
    streamLast(tailCount).forEach(entry -> resident.addBlob(entry.pack().blob()));
    sealedSequence = lastSequence;
    tailCount = 0;
    tailBytes = 0;
  }

  private Stream<Entry> streamLast(int count) {
    return entries.reversed().stream().limit(count);
  }

  private void addToTail(Entry entry) {
    addEntry(entry);
    tailCount++;
    tailBytes += entry.getLength();
  }

  private void removeFromTail(int count) {
    for (int index = 0; index < count; index++) {
      Entry entry = entries.removeLast();
      byteCount -= entry.getLength();
      tailCount--;
      tailBytes -= entry.getLength();
    }
  }

  private void addEntry(Entry entry) {
    entries.add(entry);
    byteCount += entry.getLength();
  }

  private long getPackBytes() {
    return Math.min(MAX_PACK_BYTES, memoryBytes.getAsLong() / 4);
  }
}
