package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.StateKey;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.LongArrayList;

/**
 * The off-heap entries of one namespace. Each is preceded by {@code int valueCapacity} and {@code
 * int epoch}, the checkpoint interval in which it last changed. Any thread may read a table that no
 * longer changes.
 */
public final class MemoryTable {
  /** The result of {@link #findEntry} for an absent key. */
  public static final long NO_ENTRY = 0;

  private static final int CAPACITY = -8;
  private static final int EPOCH = -4;
  private static final int PREFIX_BYTES = 8;
  private static final int MIN_PAGE_BYTES = 256;
  private static final int MAX_PAGE_BYTES = 2 * 1024 * 1024;
  private static final int READ_AHEAD_SLOTS = 32;
  private static final int MAX_BATCH_BYTES = 32 * 1024;

  /** Every page has this many spare bytes at its end. */
  private static final int MAX_PREFETCH_BYTES = 128;

  private final NativeMemory memory;
  private final HashIndex index;

  /** The address, size and end of the entries of each page. The last page ends at freeAddress. */
  private final LongArrayList pages = new LongArrayList();

  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private long freeAddress;
  private long pageEnd;
  private long pageBytes;

  /** The size of the last allocated entry, as an estimate for the others. */
  private int prefetchBytes;

  /** The slot that the last {@link #findEntry} ended at. */
  private long foundSlot;

  /** Keeps the compiler from removing loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  public MemoryTable(NativeMemory memory) {
    this.memory = memory;
    this.index = new HashIndex(memory);
  }

  public long getSizeBytes() {
    return pageBytes + index.getSizeBytes();
  }

  /** Returns what the next growth of the index allocates. */
  public long getGrowthBytes() {
    return 2 * index.getSizeBytes();
  }

  public long getEntryCount() {
    return index.getEntryCount();
  }

  public void reserveEntries(long expectedCount) {
    index.reserveSlots(expectedCount);
  }

  /** Loads the slots and then the entries of these hashes, in loops whose cache misses overlap. */
  public void prefetchEntries(long[] hashes, int count) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      sum += index.getAddress(index.getHomeSlot(Entry.toOrder(hashes[position])));
    }
    var addresses = new long[count];
    int addressCount = 0;
    for (int position = 0; position < count; position++) {
      long order = Entry.toOrder(hashes[position]);
      long slot = index.findSlot(order);
      long address = index.getAddress(slot);
      if (address != 0 && index.getOrder(slot) == order) {
        addresses[addressCount++] = address;
      }
    }
    loadEntries(addresses, addressCount);
    loadedSum += sum;
  }

  /** Returns the entry's address, or {@link #NO_ENTRY}. */
  public long findEntry(StateKey key) {
    long order = Entry.toOrder(key.hash);
    long slot = index.findSlot(order);
    long result = NO_ENTRY;
    for (long address;
        (address = index.getAddress(slot)) != 0 && index.getOrder(slot) == order;
        slot++) {
      int comparison = compareKey(address, key);
      if (comparison >= 0) {
        result = comparison == 0 ? address : NO_ENTRY;
        break;
      }
    }
    foundSlot = slot;
    return result;
  }

  /**
   * Replaces an entry's value from {@code keptLength} on, and returns the entry's address, which
   * may be new.
   *
   * @param address what the directly preceding {@link #findEntry} of {@code key} returned
   */
  public long writeEntry(
      long address, StateKey key, int kind, int keptLength, byte[] array, int offset, int length) {
    int valueLength = Math.addExact(keptLength, length);
    long target =
        address == NO_ENTRY || valueLength > NativeMemory.getInt(address + CAPACITY)
            ? allocateEntry(address, key, keptLength, valueLength)
            : address;
    NativeMemory.putInt(target + Entry.VALUE_LENGTH, valueLength);
    NativeMemory.putByte(target + Entry.KIND, (byte) kind);
    NativeMemory.writeBytes(
        array, offset, length, target + Entry.HEADER_BYTES + key.length + keptLength);
    return target;
  }

  /** Replaces or adds the entry of the same key. */
  public void putEntry(Entry entry) {
    writeEntry(
        findEntry(entry.key),
        entry.key,
        entry.kind,
        0,
        entry.key.array,
        entry.getValueOffset(),
        entry.valueLength);
  }

  /** Removes an entry from the index. Its bytes stay allocated. */
  void removeEntry(StateKey key) {
    long address = findEntry(key);
    if (address != NO_ENTRY) {
      markAbsent(address);
      index.removeSlot(foundSlot);
    }
  }

  public static int getKind(long address) {
    return NativeMemory.getByte(address + Entry.KIND);
  }

  public static int getValueLength(long address) {
    return NativeMemory.getInt(address + Entry.VALUE_LENGTH);
  }

  public static int getValueCapacity(long address) {
    return NativeMemory.getInt(address + CAPACITY);
  }

  public static int getEpoch(long address) {
    return NativeMemory.getInt(address + EPOCH);
  }

  public static void setEpoch(long address, int epoch) {
    NativeMemory.putInt(address + EPOCH, epoch);
  }

  public static void copyValue(long address, ByteWriter output) {
    NativeMemory.readBytes(
        address + Entry.HEADER_BYTES + getKeyLength(address), getValueLength(address), output);
  }

  public static void copyEntry(long address, ByteWriter output) {
    NativeMemory.readBytes(address, getEntryLength(address), output);
  }

  public static int getEntryLength(long address) {
    return Entry.HEADER_BYTES + getKeyLength(address) + getValueLength(address);
  }

  /** Adds the addresses of all entries for {@link #copyEntries}, in the order of their memory. */
  public void listEntries(LongArrayList addresses) {
    for (int page = 0; page < pages.size(); page += 3) {
      long end = page + 3 == pages.size() ? freeAddress : pages.getLong(page + 2);
      for (long address = pages.getLong(page) + PREFIX_BYTES; address < end; ) {
        addresses.addLong(address);
        address +=
            (long) PREFIX_BYTES
                + Entry.HEADER_BYTES
                + getKeyLength(address)
                + getValueCapacity(address);
      }
    }
  }

  /** Copies a batch of entries, except those that have moved, and returns the index after it. */
  public int copyEntries(LongArrayList addresses, int start, ByteWriter output) {
    int maxPosition = output.getPosition() + MAX_BATCH_BYTES;
    int end = Math.min(addresses.size(), start + READ_AHEAD_SLOTS);
    long sum = 0;
    for (int position = start; position < end; position++) {
      sum += loadEntry(addresses.getLong(position));
    }
    loadedSum = sum;
    for (int position = start; position < end; position++) {
      if (getKind(addresses.getLong(position)) != Entry.ABSENT) {
        copyEntry(addresses.getLong(position), output);
        if (output.getPosition() > maxPosition) {
          return position + 1;
        }
      }
    }
    return end;
  }

  /** Returns a cursor from {@code minOrder} on. The table must not change while it is in use. */
  public EntryCursor createCursor(long minOrder) {
    return createCursor(minOrder, Long.MAX_VALUE, ListParts.WHOLE);
  }

  /** Returns a cursor that copies about {@code bufferBytes} at a time, and at least one entry. */
  public EntryCursor createCursor(long minOrder, long bufferBytes, ListParts parts) {
    return new TableCursor(this, index, minOrder, bufferBytes, parts);
  }

  /** Returns a cursor over all entries. */
  public EntryCursor createCursor(ListParts parts) {
    return new TableCursor(this, index, 0, Long.MAX_VALUE, parts);
  }

  public void retainTable() {
    if (referenceCount.getAndIncrement() <= 0) {
      throw new IllegalStateException("cannot retain a memory table that has been freed");
    }
  }

  /** Frees the memory with the last reference. */
  public void releaseTable() {
    int remainingCount = referenceCount.decrementAndGet();
    if (remainingCount < 0) {
      throw new IllegalStateException("memory table has referenceCount=" + remainingCount);
    }
    if (remainingCount == 0) {
      index.freeSlots();
      for (int page = 0; page < pages.size(); page += 3) {
        memory.freeBytes(pages.getLong(page), pages.getLong(page + 1));
      }
    }
  }

  /** Loads the entries at the first {@code count} addresses, so that their cache misses overlap. */
  void loadEntries(long[] addresses, int count) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      sum += loadEntry(addresses[position]);
    }
    loadedSum = sum;
  }

  /** Touches the up to three cache lines of {@code prefetchBytes}. */
  private long loadEntry(long address) {
    return address == 0
        ? 0
        : NativeMemory.getByte(address + CAPACITY)
            + NativeMemory.getByte(address + CAPACITY + prefetchBytes / 2)
            + NativeMemory.getByte(address + CAPACITY + prefetchBytes - 1);
  }

  /** Marks an entry that the index no longer refers to. */
  private static void markAbsent(long address) {
    NativeMemory.putByte(address + Entry.KIND, (byte) Entry.ABSENT);
  }

  private static int getKeyLength(long address) {
    return NativeMemory.getInt(address + Entry.KEY_LENGTH) & Entry.KEY_LENGTH_MASK;
  }

  /** Orders as {@link Entry#compareKeys} does among equal hashes. */
  private static int compareKey(long address, StateKey key) {
    int storedLength = getKeyLength(address);
    int length = Math.min(storedLength, key.length);
    long stored = address + Entry.HEADER_BYTES;
    int position = 0;
    while (length - position >= Long.BYTES
        && NativeMemory.getLong(stored + position)
            == Bytes.getLong(key.array, key.offset + position)) {
      position += Long.BYTES;
    }
    for (; position < length; position++) {
      int difference = NativeMemory.getByte(stored + position) - key.array[key.offset + position];
      if (difference != 0) {
        return difference;
      }
    }
    return storedLength - key.length;
  }

  /** A value that has grown once gets room to grow further. */
  private long allocateEntry(long previous, StateKey key, int keptLength, int valueLength) {
    if (key.length > Entry.KEY_LENGTH_MASK) {
      throw new IllegalArgumentException(
          "state keyBytes=" + key.length + " exceeds " + Entry.KEY_LENGTH_MASK);
    }
    int capacity = previous == NO_ENTRY ? valueLength : Math.addExact(valueLength, valueLength / 2);
    long address =
        allocateBytes((long) PREFIX_BYTES + Entry.HEADER_BYTES + key.length + capacity)
            + PREFIX_BYTES;
    NativeMemory.putInt(address + CAPACITY, capacity);
    setEpoch(address, 0);
    NativeMemory.putLong(address, key.hash);
    NativeMemory.putInt(address + Entry.KEY_LENGTH, key.length);
    NativeMemory.writeBytes(key.array, key.offset, key.length, address + Entry.HEADER_BYTES);
    if (previous == NO_ENTRY) {
      index.insertSlot(foundSlot, Entry.toOrder(key.hash), address);
    } else {
      NativeMemory.copyBytes(
          previous + Entry.HEADER_BYTES + key.length,
          keptLength,
          address + Entry.HEADER_BYTES + key.length);
      markAbsent(previous);
      index.setSlot(foundSlot, Entry.toOrder(key.hash), address);
    }
    return address;
  }

  private long allocateBytes(long byteCount) {
    if (byteCount > pageEnd - freeAddress) {
      long size =
          Math.max(
              byteCount + MAX_PREFETCH_BYTES,
              Math.clamp(pageBytes / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
      if (!pages.isEmpty()) {
        pages.setLong(pages.size() - 1, freeAddress);
      }
      freeAddress = memory.allocateBytes(size);
      pageEnd = freeAddress + size - MAX_PREFETCH_BYTES;
      pageBytes += size;
      pages.addLong(freeAddress);
      pages.addLong(size);
      pages.addLong(freeAddress);
    }
    prefetchBytes = (int) Math.min(byteCount, MAX_PREFETCH_BYTES);
    freeAddress += byteCount;
    return freeAddress - byteCount;
  }
}
