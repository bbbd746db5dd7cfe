package io.weir.state.keyed;

import io.weir.state.StateKey;
import io.weir.state.file.PendingReads;
import io.weir.state.file.Run;
import io.weir.state.file.RunReader;
import io.weir.state.file.StateFiles;
import io.weir.state.memory.Entry;
import java.util.List;

/** Looks keys up in the runs of one namespace. */
final class RunLookup {
  private final RunReader[] readers;
  private boolean opened;

  /**
   * The calls of {@link #requestEntries} since the last lookup that have started downloads. Only a
   * lookup resets it, or tables that evict each other's extents would never be ready together.
   */
  private int roundCount;

  RunLookup(StateFiles files, List<Run> runs, PendingReads readAheads, long bufferBytes) {
    readers =
        runs.stream()
            .map(run -> new RunReader(files, run, readAheads, bufferBytes))
            .toArray(RunReader[]::new);
  }

  /**
   * Adds the entries of {@code key} in the runs from {@code start} up to {@code end} to {@code
   * merger}. Blocks.
   */
  void mergeEntries(StateKey key, int start, int end, ValueMerger merger) {
    roundCount = 0;
    if (!opened) {
      opened = true;
      for (RunReader reader : readers) {
        reader.requestEntry(key.hash, null);
      }
    }
    for (int index = start; index < end && merger.needsOlderEntries(); index++) {
      Entry entry = readers[index].findEntry(key);
      if (entry != null) {
        merger.addOlderEntry(entry);
      }
      while (merger.needsOlderEntries() && (entry = readers[index].findContinuation(key)) != null) {
        merger.addOlderEntry(entry);
      }
      readers[index].finishLookup();
    }
  }

  /**
   * Starts the next downloads that lookups of {@code hashes} need, and returns true if there are
   * any. It gives up if they do not stay in the cache.
   */
  boolean requestEntries(long[] hashes, int count, PendingReads pending) {
    boolean requested = false;
    if (roundCount < RunReader.LOOKUP_DEPTH) {
      for (RunReader reader : readers) {
        for (int index = 0, end = reader.isCached() ? 0 : count; index < end; index++) {
          requested |= reader.requestEntry(hashes[index], pending);
        }
      }
    }
    roundCount += requested ? 1 : 0;
    return requested;
  }
}
