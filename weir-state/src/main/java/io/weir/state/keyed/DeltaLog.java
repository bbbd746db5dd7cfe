package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.Blob;
import io.weir.state.memory.HeapBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store's changes since its manifest. The changes of one checkpoint are split into blobs of about
 * {@link #BLOB_BYTES}, and those beyond the store's limit or the worker's {@link HeapBudget} wait
 * on local disk.
 *
 * <p>A blob with an {@link Owner} has entries of only one namespace, and nothing else. It leaves
 * the log without a flush once that namespace has been dropped or logged whole.
 */
final class DeltaLog {
  /** With one more section, plain and packed, the buffer stays near 1 MiB. */
  private static final int BLOB_BYTES = 768 * 1024;

  /** Keeps a section in the CPU's cache while it is packed. */
  static final int SECTION_BYTES = 128 * 1024;

  private static final int HEAP_SHARE_DIVISOR = 32;
  private static final long NOT_OBSOLETE = Long.MAX_VALUE;

  /**
   * Consecutive blobs up to this size are merged, since a restore needs a request for each blob.
   */
  private static final int SMALL_BLOB_BYTES = 512;

  private static final int MERGE_BLOB_COUNT = 8;

  /** A merged blob is merged again until it has this size. */
  private static final int MERGED_BLOB_BYTES = 8 * 1024;

  /** Counts some of the blobs that a restore would read. */
  static final class Owner {
    int blobCount;
    long unpackedBytes;

    private void countDelta(Delta delta, int sign) {
      blobCount += sign * delta.partCount;
      unpackedBytes += sign * delta.unpackedBytes;
    }
  }

  private static final class Delta {
    final Blob blob;
    final @Nullable Owner owner;
    final long unpackedBytes;
    final long interval;

    /** The interval that made it obsolete. It is kept while a rollback can revert that interval. */
    long obsoleteInterval = NOT_OBSOLETE;

    /** Merged blobs keep counting, so that a merge does not defer the next flush. */
    int partCount = 1;

    Delta(Blob blob, @Nullable Owner owner, long unpackedBytes, long interval) {
      this.blob = blob;
      this.owner = owner;
      this.unpackedBytes = unpackedBytes;
      this.interval = interval;
    }
  }

  /** A delta with its bytes, which its blob drops once it is stored. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SmallDelta(Delta delta, byte[] bytes) {}

  private final StateResources resources;
  private final HeapBudget heap;

  /** The last elements of {@code deltas}, none of which has an owner. */
  private final List<SmallDelta> smallDeltas = new ArrayList<>();

  private final List<Delta> deltas = new ArrayList<>();
  private final Owner total = new Owner();
  private ByteWriter buffer = new ByteWriter();
  private @Nullable Owner bufferOwner;

  /** What packing has saved in {@code buffer}. */
  private long savedBytes;

  private long interval;
  private long intervalBytes;
  private int entriesStart;

  /** What the blobs of this interval have acquired from {@code heap}. */
  private long heapBytes;

  /** Likewise for the previous interval, until it commits. */
  private long previousHeapBytes;

  DeltaLog(StateResources resources) {
    this.resources = resources;
    this.heap = resources.memory().getHeapBudget();
  }

  /** Starts a section, and returns the buffer to append its entries to. */
  ByteWriter startSection(DeltaSection section, @Nullable Owner owner) {
    if (owner != bufferOwner) {
      sealBuffer();
      bufferOwner = owner;
    }
    DeltaSection.CODEC.writeValue(section, buffer);
    buffer.writeInt(0);
    entriesStart = buffer.getPosition();
    return buffer;
  }

  /** Returns true if further entries belong in a new section. */
  boolean isSectionFull() {
    return buffer.getPosition() >= getSectionLimit();
  }

  /** Returns the position of the buffer at which the section is full. */
  int getSectionLimit() {
    return entriesStart + SECTION_BYTES;
  }

  void finishSection() {
    finishSection(EntryPacking.prepareEntries(buffer, entriesStart));
  }

  /** Ends a section whose entries are as after {@link EntryPacking#prepareEntries}. */
  void finishSection(int[] entryStarts) {
    int end = buffer.getPosition();
    int byteCount =
        EntryPacking.packEntries(buffer, entryStarts) ? DeltaSection.PACKED : end - entriesStart;
    Bytes.putInt(buffer.getArray(), entriesStart - Integer.BYTES, byteCount);
    savedBytes += end - buffer.getPosition();
    if (buffer.getPosition() >= BLOB_BYTES) {
      sealBuffer();
    }
  }

  /** Follows a series of sections. Frees the buffer if it exceeds the store's share of the heap. */
  void trimBuffer() {
    if (buffer.getArray().length > heap.getWriteBufferBytes()) {
      sealBuffer();
      buffer = new ByteWriter();
    }
  }

  /** Follows the commit of the previous interval, whose blobs have left the heap. */
  void releasePreviousInterval() {
    heap.releaseDeltaBytes(previousHeapBytes);
    previousHeapBytes = 0;
  }

  /** Ends the changes of one checkpoint. */
  void finishInterval() {
    sealBuffer();
    removeDeltas(delta -> delta.obsoleteInterval < interval - KeyedStore.MAX_ROLLBACK_DEPTH)
        .forEach(Blob::releaseBlob);
    mergeSmallDeltas();
    trimBuffer();
    releasePreviousInterval();
    previousHeapBytes = heapBytes;
    heapBytes = 0;
    interval++;
    intervalBytes = 0;
  }

  /** Takes over a blob of the snapshot that the store is opened from. */
  void addRestoredBlob(Blob blob, long unpackedBytes) {
    blob.retainBlob();
    addDelta(new Delta(blob, null, unpackedBytes, interval - 1));
  }

  /** Omits the blobs that {@code owner} has so far from all further snapshots. */
  void markObsolete(Owner owner) {
    for (int index = deltas.size() - 1; owner.blobCount > 0; index--) {
      Delta delta = deltas.get(index);
      if (delta.owner == owner && delta.obsoleteInterval == NOT_OBSOLETE) {
        countDelta(delta, -1);
        delta.obsoleteInterval = interval;
      }
    }
  }

  /** Removes the blobs from before {@code endInterval}, except those of {@code keptOwners}. */
  void removeFlushedBlobs(long endInterval, Set<Owner> keptOwners) {
    removeDeltas(
        delta ->
            delta.interval < endInterval
                && (delta.owner == null || !keptOwners.contains(delta.owner)));
  }

  /** Keeps the present blobs apart from later ones, as a flush of the former requires. */
  void endMerging() {
    smallDeltas.clear();
  }

  /** Returns the number of the interval that the next change belongs to. */
  long getInterval() {
    return interval;
  }

  /** Reverts the intervals from {@code firstInterval} on. */
  void truncateTo(long firstInterval) {
    endMerging();
    removeDeltas(delta -> delta.interval >= firstInterval).forEach(Blob::releaseBlob);
    for (Delta delta : deltas) {
      if (delta.obsoleteInterval >= firstInterval && delta.obsoleteInterval != NOT_OBSOLETE) {
        delta.obsoleteInterval = NOT_OBSOLETE;
        countDelta(delta, 1);
      }
    }
    buffer.setPosition(0);
    savedBytes = 0;
    interval = firstInterval;
    releaseHeap();
    intervalBytes = 0;
  }

  /** Returns true if writers must wait for a checkpoint, which bounds the use of local disk. */
  boolean isIntervalFull() {
    return intervalBytes > resources.memory().getBudgetBytes();
  }

  /** Returns true if the interval's further blobs go to local disk. */
  boolean isSpilling() {
    return intervalBytes > resources.memory().getBudgetBytes() / HEAP_SHARE_DIVISOR;
  }

  List<Blob> copyBlobs() {
    return deltas.stream()
        .filter(delta -> delta.obsoleteInterval == NOT_OBSOLETE)
        .map(delta -> delta.blob)
        .toList();
  }

  int getBlobCount() {
    return total.blobCount;
  }

  long getUnpackedBytes() {
    return total.unpackedBytes;
  }

  void releaseBlobs() {
    removeDeltas(_ -> true).forEach(Blob::releaseBlob);
    releaseHeap();
  }

  private void releaseHeap() {
    releasePreviousInterval();
    heap.releaseDeltaBytes(heapBytes);
    heapBytes = 0;
  }

  private void sealBuffer() {
    if (buffer.getPosition() == 0) {
      return;
    }
    byte[] bytes = buffer.toByteArray();
    Blob blob = resources.logBlobFactory().apply(bytes);
    addDelta(new Delta(blob, bufferOwner, blob.getLength() + savedBytes, interval));
    if (bufferOwner == null && bytes.length <= SMALL_BLOB_BYTES) {
      smallDeltas.add(new SmallDelta(deltas.getLast(), bytes));
    } else {
      endMerging();
    }
    intervalBytes += blob.getLength();
    buffer.setPosition(0);
    savedBytes = 0;
    if (bytes.length <= SMALL_BLOB_BYTES && !isSpilling()) {
      return;
    }
    if ((isSpilling() && intervalBytes >= BLOB_BYTES) || !heap.tryAcquireDeltaBytes(bytes.length)) {
      blob.spillBytes();
    } else {
      heapBytes += bytes.length;
    }
  }

  /** Concatenates the small deltas that no rollback can revert. */
  private void mergeSmallDeltas() {
    int count = smallDeltas.size();
    while (count > 0
        && smallDeltas.get(count - 1).delta().interval
            >= interval - KeyedStore.MAX_ROLLBACK_DEPTH) {
      count--;
    }
    if (count < MERGE_BLOB_COUNT) {
      return;
    }
    List<SmallDelta> parts = smallDeltas.subList(0, count);
    var output = new ByteWriter();
    parts.forEach(part -> output.writeBytes(part.bytes(), 0, part.bytes().length));
    byte[] bytes = output.toByteArray();
    var merged =
        new Delta(
            resources.logBlobFactory().apply(bytes),
            null,
            parts.stream().mapToLong(part -> part.delta().unpackedBytes).sum(),
            parts.getLast().delta().interval);
    merged.partCount = parts.stream().mapToInt(part -> part.delta().partCount).sum();
    int start = deltas.size() - smallDeltas.size();
    deltas.subList(start, start + count).clear();
    deltas.add(start, merged);
    parts.clear();
    if (bytes.length < MERGED_BLOB_BYTES) {
      smallDeltas.addFirst(new SmallDelta(merged, bytes));
    }
  }

  private void addDelta(Delta delta) {
    deltas.add(delta);
    countDelta(delta, 1);
  }

  private List<Blob> removeDeltas(Predicate<Delta> condition) {
    var removed = new ArrayList<Blob>();
    for (Delta delta : deltas) {
      if (condition.test(delta)) {
        countDelta(delta, delta.obsoleteInterval == NOT_OBSOLETE ? -1 : 0);
        removed.add(delta.blob);
      }
    }
    if (!removed.isEmpty()) {
      deltas.removeIf(condition);
    }
    return removed;
  }

  private void countDelta(Delta delta, int sign) {
    total.countDelta(delta, sign);
    if (delta.owner != null) {
      delta.owner.countDelta(delta, sign);
    }
  }
}
