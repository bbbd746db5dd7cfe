package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.agrona.collections.LongHashSet;

/**
 * The oldest records of a reorder buffer, in chunks on local disk. A release holds two chunks in
 * memory: the first, and in turn each later one with a record that must precede one in the first.
 *
 * <p>A chunk with a waiting record holds back the later chunks. Only a scan skips it, and treats
 * the next one as the first.
 *
 * <p>Once a release has changed the oldest chunk, it stays in memory unless it has a large record,
 * and checkpoints refer to the stored ranges of its remaining records.
 */
final class SpilledRecords {
  /** Ends a scan after about 10 s, since its reads grow with the square of the chunk count. */
  private static final long MAX_REREAD_BYTES = 8L << 30;

  private record Chunk(Blob blob, long minLogTime, Frontier minOffsets, boolean hasDerivedRecord) {
    boolean hasPassedRecord(IntToLongFunction frontier) {
      return hasDerivedRecord
          || minOffsets.anyEntryMatches((origin, offset) -> offset < frontier.applyAsLong(origin));
    }
  }

  private final JobStorage storage;
  private final long chunkBytes;
  private final List<Chunk> chunks = new ArrayList<>();
  private final RecordSegments residentSegments;

  /** Replace the blob of the oldest chunk in checkpoints. Empty while that chunk is on disk. */
  private List<Blob> residentBlobs = List.of();

  private long byteCount;
  private long minLogTime = Times.END;
  private Frontier awaitedOrigins = new Frontier();
  private boolean scanning;
  private long rereadBytes;

  /** The number of leading chunks in which the scan has left only waiting records. */
  private int skippedCount;

  SpilledRecords(JobStorage storage, long chunkBytes) {
    this.chunkBytes = chunkBytes;
    this.storage = storage;
    this.residentSegments = new RecordSegments(storage);
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns true if some record has no origin. */
  boolean hasDerivedRecord() {
    return chunks.stream().anyMatch(Chunk::hasDerivedRecord);
  }

  long getByteCount() {
    return byteCount;
  }

  long getMinLogTime() {
    return minLogTime;
  }

  List<Blob> listBlobs() {
    var blobs = new ArrayList<>(residentBlobs);
    chunks.stream().skip(residentBlobs.isEmpty() ? 0 : 1).map(Chunk::blob).forEach(blobs::add);
    return blobs;
  }

  void lowerFrontier(Frontier frontier) {
    chunks.forEach(chunk -> frontier.lowerTo(chunk.minOffsets()));
  }

  /** Moves all records of {@code buffer} behind those that are spilled. */
  void spillRecords(ReorderBuffer buffer) {
    byte[] records = buffer.takeRecords();
    for (int start = 0, end = 0; end < records.length; ) {
      end += Records.getLength(records, end);
      if (end - start >= chunkBytes || end == records.length) {
        addChunk(chunks.size(), Arrays.copyOfRange(records, start, end));
        start = end;
      }
    }
  }

  /**
   * Lets the next releases continue behind waiting records, until no chunk has a releasable one.
   * The frontier and the set of records must not change until then.
   */
  void startScan() {
    scanning = true;
    rereadBytes = 0;
  }

  boolean isScanning() {
    return scanning;
  }

  /**
   * Appends the next records in order to {@code output}, and returns the origins that the oldest
   * chunk waits for. {@code newest} holds the records behind the spilled ones.
   */
  Frontier releaseRecords(IntToLongFunction frontier, ReorderBuffer newest, ByteWriter output) {
    Blob blob = chunks.get(skippedCount).blob();
    byte[] records = LargeValueBudget.readBlob(blob);
    var first = new FirstChunk(records, 2 * chunkBytes);
    boolean moved = movePredecessors(first, newest);
    ReorderBuffer buffer = first.getBuffer();
    Frontier awaited = buffer.releaseRecords(frontier, findBlockedKeys(buffer, frontier), output);
    int heldBytes = buffer.getHeldRecords().getPosition();
    // Checkpoints upload an unchanged blob only once.
    if (moved || heldBytes < blob.getLength()) {
      if (skippedCount == 0 && heldBytes > 2 * chunkBytes + Records.LARGE_RECORD_BYTES) {
        residentSegments.releaseBlobs();
        residentBlobs = List.of();
      } else if (skippedCount == 0) {
        if (residentBlobs.isEmpty() && heldBytes > 0) {
          residentSegments.startFromBlob(blob, records);
        }
        residentBlobs = residentSegments.updateBlobs(buffer.getHeldRecords());
      }
      dropChunk(skippedCount);
      addChunk(skippedCount, buffer.takeRecords());
      minLogTime = chunks.stream().mapToLong(Chunk::minLogTime).min().orElse(Times.END);
    }
    if (skippedCount == 0) {
      awaitedOrigins = awaited;
    }
    if (scanning) {
      continueScan(skippedCount + (heldBytes > 0 ? 1 : 0), frontier);
    }
    return awaitedOrigins;
  }

  private void continueScan(int nextIndex, IntToLongFunction frontier) {
    scanning =
        rereadBytes < MAX_REREAD_BYTES
            && chunks.stream().skip(nextIndex).anyMatch(chunk -> chunk.hasPassedRecord(frontier));
    skippedCount = scanning ? nextIndex : 0;
  }

  /** Returns true if a later chunk or {@code newest} held a predecessor. */
  private boolean movePredecessors(FirstChunk first, ReorderBuffer newest) {
    boolean moved = false;
    int nextIndex = skippedCount + 1;
    for (int index = nextIndex; index < chunks.size(); index++) {
      Chunk chunk = chunks.get(index);
      var others = new ReorderBuffer();
      if (first.mayFollow(chunk.minOffsets())
          && first.movePredecessors(LargeValueBudget.readBlob(chunk.blob()), others)) {
        moved = true;
        dropChunk(index);
        index -= addChunk(index, others.takeRecords()) ? 0 : 1;
        index += addChunk(nextIndex, first.takeOverflow()) ? 1 : 0;
      }
    }
    moved |= first.movePredecessors(newest.takeRecords(), newest);
    addChunk(nextIndex, first.takeOverflow());
    return moved;
  }

  /**
   * Returns the hashes of the keys that {@code buffer} could release, but that have a record in a
   * skipped chunk. It reads those chunks again, because all their keys may not fit in memory.
   */
  private LongHashSet findBlockedKeys(ReorderBuffer buffer, IntToLongFunction frontier) {
    var blockedKeys = new LongHashSet();
    if (skippedCount == 0) {
      return blockedKeys;
    }
    LongHashSet keys = buffer.findPassedKeys(frontier);
    for (int index = 0; index < skippedCount && blockedKeys.size() < keys.size(); index++) {
      byte[] records = LargeValueBudget.readBlob(chunks.get(index).blob());
      rereadBytes += records.length;
      for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
        long keyHash = Records.computeKeyHash(records, start);
        if (keys.contains(keyHash)) {
          blockedKeys.add(keyHash);
        }
      }
    }
    return blockedKeys;
  }

  /** Returns false if {@code records} is empty. */
  private boolean addChunk(int index, byte[] records) {
    if (records.length == 0) {
      return false;
    }
    var minOffsets = new Frontier();
    minOffsets.lowerToRecords(records, 0, records.length);
    var chunk =
        new Chunk(
            storage.createBlob(records),
            Records.findMinLogTime(records),
            minOffsets,
            containsDerivedRecord(records));
    if (index > 0 || residentBlobs.isEmpty()) {
      chunk.blob().spillBytes();
    }
    chunks.add(index, chunk);
    byteCount += records.length;
    minLogTime = Math.min(minLogTime, chunk.minLogTime());
    return true;
  }

  private void dropChunk(int index) {
    Blob blob = chunks.remove(index).blob();
    byteCount -= blob.getLength();
    blob.releaseBlob();
  }

  private static boolean containsDerivedRecord(byte[] records) {
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (Records.getOrigin(records, start) == Origins.NONE) {
        return true;
      }
    }
    return false;
  }
}
