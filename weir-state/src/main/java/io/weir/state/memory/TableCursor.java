package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Reads a memory table in key order. It copies entries in batches, whose cache misses overlap. */
final class TableCursor implements EntryCursor {
  private static final int BATCH_SLOTS = 128;
  private static final int BATCH_BYTES = 4096;

  private final MemoryTable table;
  private final HashIndex index;
  private final ListParts parts;
  private final int batchBytes;
  private final long[] addresses;
  private final ByteWriter buffer = new ByteWriter();
  private final Entry entry = new Entry();
  private long slot;
  private int addressCount;
  private int copiedCount;
  private int bufferPosition;

  /** Set while a list is being copied in parts. */
  private @Nullable IntArrayList partOffsets;

  private int copiedPartCount;

  TableCursor(
      MemoryTable table, HashIndex index, long minOrder, long bufferBytes, ListParts parts) {
    this.parts = parts;
    this.table = table;
    this.index = index;
    slot = index.findSlot(index.getPrefix(minOrder));
    batchBytes = Math.clamp(bufferBytes / 2, 1, BATCH_BYTES);
    int slotCount = Math.ceilDiv(BATCH_SLOTS * batchBytes, BATCH_BYTES);
    addresses = new long[(int) Math.min(slotCount, index.getEndSlot())];
  }

  @Override
  public @Nullable Entry readEntry() {
    if (bufferPosition == buffer.getPosition() && !copyEntries()) {
      return null;
    }
    bufferPosition = entry.wrapEntry(buffer.getArray(), bufferPosition);
    return entry;
  }

  /** Returns false at the end of the table. */
  private boolean copyEntries() {
    while (copiedCount == addressCount && slot < index.getEndSlot()) {
      scanSlots();
    }
    bufferPosition = 0;
    buffer.setPosition(0);
    while (copiedCount < addressCount && buffer.getPosition() < batchBytes) {
      if (parts != ListParts.WHOLE
          && NativeEntry.getValueLength(addresses[copiedCount]) > Entry.LIST_PART_BYTES) {
        copyPart(addresses[copiedCount]);
      } else {
        NativeEntry.copyEntry(addresses[copiedCount++], buffer);
      }
    }
    return buffer.getPosition() > 0;
  }

  private void copyPart(long address) {
    IntArrayList offsets = partOffsets == null ? NativeLists.findPartOffsets(address) : partOffsets;
    partOffsets = offsets;
    int partCount = offsets.size() - 1;
    int part = parts == ListParts.OLDEST_FIRST ? copiedPartCount : partCount - 1 - copiedPartCount;
    NativeLists.copyPart(address, offsets.getInt(part), offsets.getInt(part + 1), buffer);
    if (++copiedPartCount == partCount) {
      partOffsets = null;
      copiedPartCount = 0;
      copiedCount++;
    }
  }

  /** Skips empty slots without a branch, which would often be mispredicted. */
  private void scanSlots() {
    int count = 0;
    for (long end = Math.min(index.getEndSlot(), slot + addresses.length); slot < end; slot++) {
      long word = index.getWord(slot);
      addresses[count] = word;
      count += (int) (~word >>> (Long.SIZE - 1));
    }
    for (int position = 0; position < count; position++) {
      addresses[position] = table.getAddress(addresses[position]);
    }
    table.loadEntries(addresses, 0, count);
    addressCount = count;
    copiedCount = 0;
  }
}
