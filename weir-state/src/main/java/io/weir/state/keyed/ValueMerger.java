package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.memory.Entry;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Combines the entries that one key has in several layers, from the newest to the oldest. */
final class ValueMerger {
  /** A read copies a list twice, and its caller decodes it. */
  static final long MAX_READ_BYTES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  /** What an element counts toward that limit beside its encoding, since it becomes an object. */
  private static final int ELEMENT_OVERHEAD_BYTES = 12;

  private ByteWriter merged = new ByteWriter();

  /** The value lies from here to the end of the array, so that older elements can precede it. */
  private int valueStart;

  private int kind;

  /** The namespace of a list that is read whole, or null. */
  private Manifest.@Nullable NamespaceId listId;

  private @Nullable LiveElementFilter filter;
  private @Nullable IntConsumer sizeListener;

  /** The bytes at the end of the value that {@code elementCount} covers. */
  private int countedBytes;

  private int elementCount;

  /** How many of the newest elements remain to be skipped. */
  private int skippedCount;

  private int batchBytes = Integer.MAX_VALUE;

  void startKey() {
    merged = ScratchBuffers.recycleBuffer(merged);
    valueStart = merged.getArray().length;
    kind = Entry.ABSENT;
    listId = null;
    filter = null;
    sizeListener = null;
    skippedCount = 0;
    batchBytes = Integer.MAX_VALUE;
  }

  /** Starts a key for {@link StateTable#readListBatch}. */
  void startBatch(int skippedCount, int batchBytes) {
    startKey();
    this.skippedCount = skippedCount;
    this.batchBytes = batchBytes;
  }

  /** Starts a key of {@code id} whose whole value is needed, and must fit the heap. */
  void startRead(Manifest.NamespaceId id) {
    startKey();
    listId = id.maxListLength() == KeyedStore.NO_LIST ? null : id;
    countedBytes = 0;
    elementCount = 0;
  }

  /** Like {@link #startRead}, for {@link StateTable#readList}. Null keeps all elements. */
  void startListRead(
      Manifest.NamespaceId id, @Nullable LiveElementFilter filter, IntConsumer sizeListener) {
    startRead(id);
    this.filter = filter;
    this.sizeListener = sizeListener;
  }

  /** Returns true while an older entry can still contribute. */
  boolean needsOlderEntries() {
    return (kind == Entry.ABSENT || kind == Entry.APPEND) && getByteCount() < batchBytes;
  }

  int getByteCount() {
    return merged.getArray().length - valueStart;
  }

  void addOlderEntry(Entry entry) {
    int start = entry.getValueOffset();
    if (filter != null) {
      ByteWriter live = filter.filterPart(entry.key.array, start, start + entry.valueLength);
      prependBytes(live.getArray(), 0, live.getPosition());
    } else if (batchBytes == Integer.MAX_VALUE) {
      prependBytes(entry.key.array, start, entry.valueLength);
    } else {
      extendBatch(entry.key.array, start, start + entry.valueLength);
    }
    kind = kind == Entry.APPEND && entry.kind == Entry.DELETE ? Entry.PUT : entry.kind;
    if (filter != null && filter.hasReachedMaxLength()) {
      kind = Entry.PUT;
    }
    if (listId != null && getByteCount() > Entry.LIST_PART_BYTES) {
      limitList(listId);
    }
  }

  private void extendBatch(byte[] array, int start, int end) {
    int count = Math.min(skippedCount, Entry.countElements(array, start, end));
    skippedCount -= count;
    int batchEnd = Entry.findListStart(array, start, end, count);
    var input = new ByteReader().wrapRange(array, start, batchEnd - start);
    int batchStart = start;
    while (input.getRemaining() >= batchBytes - getByteCount()) {
      batchStart = input.getPosition();
      input.skipBytes(input.readVarInt());
    }
    prependBytes(array, batchStart, batchEnd - batchStart);
  }

  private void prependBytes(byte[] array, int start, int length) {
    if (length > valueStart) {
      int byteCount = getByteCount();
      var grown = new ByteWriter(Math.addExact(byteCount, Math.max(byteCount / 2, length)));
      int grownStart = grown.getArray().length - byteCount;
      System.arraycopy(merged.getArray(), valueStart, grown.getArray(), grownStart, byteCount);
      merged = grown;
      valueStart = grownStart;
    }
    valueStart -= length;
    System.arraycopy(array, start, merged.getArray(), valueStart, length);
  }

  /** Appends the value, and returns false if there is none. */
  boolean copyValue(int maxListLength, ByteWriter output) {
    int start = findStart(maxListLength);
    output.writeBytes(merged.getArray(), start, merged.getArray().length - start);
    return kind == Entry.PUT || kind == Entry.APPEND;
  }

  void writeEntry(StateKey key, int maxListLength, ByteWriter output) {
    int start = findStart(maxListLength);
    Entry.writeEntry(key, kind, merged.getArray(), start, merged.getArray().length - start, output);
  }

  /** Ends the merge at the maximum length, and fails before the list can exhaust the heap. */
  private void limitList(Manifest.NamespaceId id) {
    byte[] array = merged.getArray();
    elementCount += Entry.countElements(array, valueStart, array.length - countedBytes);
    if (elementCount >= id.maxListLength()) {
      valueStart = findStart(id.maxListLength());
      elementCount = id.maxListLength();
      kind = Entry.PUT;
    }
    countedBytes = getByteCount();
    long sizeBytes = countedBytes + (long) ELEMENT_OVERHEAD_BYTES * elementCount;
    if (sizeBytes > MAX_READ_BYTES) {
      startKey();
      throw new IllegalStateException(
          "cannot read a list of table=%s with at least elementCount=%d and sizeBytes=%d: with %d bytes more for each element, it exceeds maxReadBytes=%d, an eighth of the heap up to 1 GiB; raise --worker-memory, or update the job to read shorter lists"
              .formatted(
                  id.table(), elementCount, countedBytes, ELEMENT_OVERHEAD_BYTES, MAX_READ_BYTES));
    }
    if (sizeListener != null) {
      sizeListener.accept((int) sizeBytes);
    }
  }

  private int findStart(int maxListLength) {
    return maxListLength == KeyedStore.NO_LIST
        ? valueStart
        : Entry.findListStart(
            merged.getArray(), valueStart, merged.getArray().length, maxListLength);
  }
}
