package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import java.util.Arrays;

/**
 * The entries of one memory table that the next delta needs. Each is flagged in its header. While
 * they are few, a list has their addresses; otherwise a sequential scan of the table finds them.
 */
public final class ChangedEntries {
  /** A scan passes this many entries in the time of one random access. */
  private static final int SCAN_RATIO = 4;

  private static final int MIN_SCANNED_COUNT = 64;
  private static final int BATCH_SIZE = 64;
  private static final int SCAN_BATCH_BYTES = 4096;

  private final MemoryTable table;

  /** All changed entries, or the current batch of a scan. */
  private long[] addresses = new long[4];

  private int addressCount;
  private boolean scans;
  private boolean includesUnchanged;

  /** Includes the entries that have moved or left the set since. */
  private long addedCount;

  private long firstAddress;

  /** The indexes in {@code addresses} that have been visited, and that have been loaded. */
  private int visitedCount;

  private int loadedCount;
  private int scannedPageCount;
  private long scanAddress;
  private long scanEnd;

  public ChangedEntries(MemoryTable table) {
    this.table = table;
  }

  public static boolean containsEntry(long address) {
    return address != MemoryTable.NO_ENTRY && NativeEntry.isFlagged(address);
  }

  public static void removeEntry(long address) {
    NativeEntry.setFlagged(address, false);
  }

  public void addEntry(long address) {
    if (NativeEntry.isFlagged(address)) {
      return;
    }
    NativeEntry.setFlagged(address, true);
    addedCount++;
    if (!scans) {
      listAddress(address);
    }
  }

  public long getAddedCount() {
    return addedCount;
  }

  /** Returns an estimate of what {@link #copyEntries} writes in all. */
  public long estimateBytes() {
    return addedCount * NativeEntry.getEntryLength(firstAddress);
  }

  /** Adds all other entries of the table. */
  public void addUnchangedEntries() {
    startScan();
    includesUnchanged = true;
    addedCount = table.getEntryCount();
  }

  /** Returns true if an entry remains to be copied. No entry may be added afterwards. */
  public boolean hasNextEntry() {
    while (visitedCount < loadedCount || loadBatch()) {
      if (isSelected(addresses[visitedCount])) {
        return true;
      }
      visitedCount++;
    }
    return false;
  }

  /**
   * Moves entries to {@code output}, until that has reached {@code limit}, and returns the start of
   * each. Their hashes are {@link Entry#toggleHash toggled}.
   */
  public int[] copyEntries(ByteWriter output, int limit) {
    var starts = new int[BATCH_SIZE];
    int count = 0;
    while (output.getPosition() < limit && hasNextEntry()) {
      if (count + BATCH_SIZE > starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
      }
      int index = visitedCount;
      for (; index < loadedCount && output.getPosition() < limit; index++) {
        long address = addresses[index];
        if (isSelected(address)) {
          starts[count++] = output.getPosition();
          NativeEntry.copyWithToggledHash(address, output);
          removeEntry(address);
        }
      }
      visitedCount = index;
    }
    return Arrays.copyOf(starts, count);
  }

  /** Removes the remaining entries. It must precede the next set of the same table. */
  public void clearEntries() {
    while (hasNextEntry()) {
      removeEntry(addresses[visitedCount++]);
    }
  }

  private void listAddress(long address) {
    if (addressCount == addresses.length) {
      if (addressCount >= Math.max(MIN_SCANNED_COUNT, table.getAllocatedCount() / SCAN_RATIO)) {
        startScan();
        return;
      }
      addresses = Arrays.copyOf(addresses, 2 * addressCount);
    }
    addresses[addressCount++] = address;
    firstAddress = addresses[0];
  }

  private void startScan() {
    scans = true;
    addresses = new long[BATCH_SIZE];
    addressCount = 0;
  }

  private boolean isSelected(long address) {
    return (includesUnchanged || NativeEntry.isFlagged(address))
        && NativeEntry.getKind(address) != Entry.ABSENT;
  }

  /** Returns false if no address is left. */
  private boolean loadBatch() {
    if (scans) {
      scanBatch();
    } else {
      loadedCount = Math.min(addressCount, visitedCount + BATCH_SIZE);
      table.loadEntries(addresses, visitedCount, loadedCount);
    }
    return visitedCount < loadedCount;
  }

  private void scanBatch() {
    visitedCount = 0;
    loadedCount = 0;
    if (scanAddress == scanEnd && !openNextPage()) {
      return;
    }
    // An entry's address depends on the previous header, so the walk alone would miss serially.
    long end = Math.min(scanEnd, scanAddress + SCAN_BATCH_BYTES);
    table.loadRange(scanAddress, end);
    long address = scanAddress;
    int count = 0;
    while (count < BATCH_SIZE && address < end) {
      addresses[count++] = address;
      address = NativeEntry.getValueAddress(address) + NativeEntry.getValueCapacity(address);
    }
    scanAddress = address;
    loadedCount = count;
  }

  private boolean openNextPage() {
    if (scannedPageCount == table.pages.getPageCount()) {
      return false;
    }
    scanAddress = table.pages.getPageStart(scannedPageCount);
    scanEnd = table.pages.getPageEnd(scannedPageCount++);
    return true;
  }
}
