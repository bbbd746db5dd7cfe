package io.weir.state.keyed;

import io.weir.state.file.PendingReads;
import io.weir.state.file.Run;
import io.weir.state.memory.Entry;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeMemory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the runs of a namespace back into memory. */
final class RunLoader {
  /** The most that an entry and its share of the slots exceed its size in a run. */
  private static final int ENTRY_OVERHEAD_BYTES = 24;

  private RunLoader() {}

  /**
   * Returns a table of values that takes a small part of the free budget. Returns null for lists,
   * for more values, and if other threads take that memory first. Blocks.
   */
  static @Nullable MemoryTable loadIfFits(
      StateResources resources, Manifest.NamespaceId id, List<Run> runs) {
    NativeMemory memory = resources.memory();
    long entryCount = runs.stream().mapToLong(Run::entryCount).sum();
    if (id.maxListLength() != KeyedStore.NO_LIST
        || Run.sumDataBytes(runs) + ENTRY_OVERHEAD_BYTES * entryCount
            >= (memory.getBudgetBytes() * 3 / 4 - memory.getUsedBytes()) / 3) {
      return null;
    }
    var table = new MemoryTable(memory);
    try {
      table.reserveEntries(entryCount);
      var cursor =
          new MergingCursor(
              resources.openCursors(
                  runs, 0, new PendingReads(), resources.divideScanBytes(runs.size())),
              KeyedStore.NO_LIST,
              true);
      for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
        if (memory.isUnderPressure()) {
          return null;
        }
        table.putEntry(entry);
      }
      table.retainTable();
      return table;
    } finally {
      table.releaseTable();
    }
  }
}
