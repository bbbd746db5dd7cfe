package io.weir.state.memory;

import io.weir.state.StateKey;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The off-heap entries of one namespace, which callers identify by their addresses. See {@link
 * NativeEntry}. Any thread may read a table that no longer changes.
 */
public final class MemoryTable {
  /** The result of {@link #findEntry} for an absent key. */
  public static final long NO_ENTRY = 0;

  private static final int CACHE_LINE_BYTES = 64;

  final EntryPages pages;
  private final HashIndex index;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Includes the entries that have moved or been removed. */
  private long allocatedCount;

  /** The size of the last allocated entry, as an estimate for the others. */
  private int prefetchBytes;

  /** The slot that the last {@link #findEntry} ended at. */
  private long foundSlot;

  /** Keeps the compiler from removing loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  public MemoryTable(NativeMemory memory) {
    this.pages = new EntryPages(memory);
    this.index = new HashIndex(memory);
  }

  public long getSizeBytes() {
    return pages.getSizeBytes() + index.getSizeBytes();
  }

  /** Returns an upper bound on what the next growth of the index allocates. */
  public long getGrowthBytes() {
    return 2 * index.getSizeBytes();
  }

  public long getEntryCount() {
    return index.getEntryCount();
  }

  long getAllocatedCount() {
    return allocatedCount;
  }

  public void reserveEntries(long expectedCount) {
    index.reserveSlots(expectedCount);
  }

  /**
   * Loads the slots and then the entries of these hashes, in loops whose cache misses overlap.
   *
   * @param candidates receives for each hash the address of the entry that probably has it, or
   *     {@link #NO_ENTRY}; see {@link #hasValueOf}
   */
  public void prefetchEntries(long[] hashes, int count, long[] candidates) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      sum += index.loadSlots(getPrefix(hashes[position]));
    }
    var addresses = new long[count];
    int addressCount = 0;
    for (int position = 0; position < count; position++) {
      long prefix = getPrefix(hashes[position]);
      long word = index.getWord(index.findSlot(prefix));
      long address = NO_ENTRY;
      if (index.getPrefix(word) == prefix) {
        address = getAddress(word);
        addresses[addressCount++] = address;
      }
      candidates[position] = address;
    }
    loadEntries(addresses, 0, addressCount);
    loadedSum += sum;
  }

  /**
   * Returns true if a result of {@link #prefetchEntries} is still the entry of {@code key}, and is
   * an {@link Entry#PUT}.
   */
  public static boolean hasValueOf(long candidate, StateKey key) {
    return candidate != NO_ENTRY
        && NativeEntry.getKind(candidate) == Entry.PUT
        && NativeEntry.hasKey(candidate, key);
  }

  /** Returns the entry's address, or {@link #NO_ENTRY}. */
  public long findEntry(StateKey key) {
    long prefix = getPrefix(key.hash);
    foundSlot = index.findSlot(prefix);
    long word = index.getWord(foundSlot);
    if (index.getPrefix(word) != prefix) {
      return NO_ENTRY;
    }
    long address = getAddress(word);
    return NativeEntry.hasKey(address, key) ? address : searchCollisions(key);
  }

  /**
   * Replaces an entry's value from {@code keptLength} on, and returns the entry's address, which
   * may be new.
   *
   * @param address the entry of {@code key}, or what the directly preceding {@link #findEntry} of
   *     it returned
   */
  public long writeEntry(
      long address, StateKey key, int kind, int keptLength, byte[] array, int offset, int length) {
    int valueLength = Math.addExact(keptLength, length);
    long target =
        address == NO_ENTRY || valueLength > NativeEntry.getValueCapacity(address)
            ? allocateEntry(address, key, keptLength, valueLength)
            : address;
    NativeEntry.setKindAndLength(target, kind, valueLength);
    NativeMemory.writeBytes(
        array, offset, length, NativeEntry.getValueAddress(target) + keptLength);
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

  /**
   * Returns a cursor from {@code minOrder} on, or from slightly before it. The table must not
   * change while it is in use.
   */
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
      pages.freePages();
    }
  }

  /** Returns the address of the entry in a slot that has {@code word}. */
  long getAddress(long word) {
    return pages.getAddress(index.getReference(word));
  }

  /** Touches each cache line of a range. */
  void loadRange(long start, long end) {
    long sum = 0;
    for (long address = start; address < end; address += CACHE_LINE_BYTES) {
      sum += NativeMemory.getByte(address);
    }
    loadedSum = sum;
  }

  /** Touches the up to three cache lines of each entry, so that the cache misses overlap. */
  void loadEntries(long[] addresses, int start, int end) {
    int middle = prefetchBytes / 2;
    int last = prefetchBytes - 1;
    long sum = 0;
    for (int position = start; position < end; position++) {
      long address = addresses[position];
      sum +=
          NativeMemory.getByte(address)
              + NativeMemory.getByte(address + middle)
              + NativeMemory.getByte(address + last);
    }
    loadedSum = sum;
  }

  private long getPrefix(long hash) {
    return index.getPrefix(Entry.toOrder(hash));
  }

  /** Continues {@link #findEntry} among the entries with the key's prefix. */
  private long searchCollisions(StateKey key) {
    long prefix = getPrefix(key.hash);
    for (long word; index.getPrefix(word = index.getWord(foundSlot)) == prefix; foundSlot++) {
      int comparison = NativeEntry.compareKey(getAddress(word), key);
      if (comparison >= 0) {
        return comparison == 0 ? getAddress(word) : NO_ENTRY;
      }
    }
    return NO_ENTRY;
  }

  /** Marks an entry that the index no longer refers to. */
  private static void markAbsent(long address) {
    NativeEntry.setKindAndLength(address, Entry.ABSENT, 0);
  }

  /** A value that has grown once gets room to grow further. */
  private long allocateEntry(long previous, StateKey key, int keptLength, int valueLength) {
    int capacity = previous == NO_ENTRY ? valueLength : Math.addExact(valueLength, valueLength / 2);
    int header = NativeEntry.createHeader(key, capacity);
    long byteCount = (long) NativeEntry.getKeyOffset(header) + key.length + capacity;
    long address = pages.allocateBytes(byteCount);
    allocatedCount++;
    prefetchBytes = (int) Math.min(byteCount, EntryPages.PADDING_BYTES);
    NativeEntry.writeKey(address, header, key, capacity);
    long reference = pages.getReference(address);
    if (index.reserveReference(reference) || previous != NO_ENTRY) {
      findEntry(key);
    }
    if (previous == NO_ENTRY) {
      index.insertSlot(foundSlot, getPrefix(key.hash) | reference);
    } else {
      NativeMemory.copyBytes(
          NativeEntry.getValueAddress(previous), keptLength, NativeEntry.getValueAddress(address));
      markAbsent(previous);
      index.setSlot(foundSlot, getPrefix(key.hash) | reference);
    }
    return address;
  }
}
