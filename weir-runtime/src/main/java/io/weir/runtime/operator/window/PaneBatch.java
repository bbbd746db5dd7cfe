package io.weir.runtime.operator.window;

import io.weir.runtime.record.RecordBatch;
import io.weir.state.keyed.StateTable;

/** Assigns the records of a batch to their panes, and prefetches their entries pane by pane. */
final class PaneBatch {
  /** With more panes in a batch, each has too few records for their cache misses to overlap. */
  private static final int MAX_PREFETCHED_PANES = 4;

  private final RecordBatch batch;
  private final PaneAssigner assigner;
  private final long[] panes;
  private final long[] hashes;

  PaneBatch(RecordBatch batch, long paneMillis) {
    if (batch.hashes.length > Long.SIZE) {
      throw new IllegalArgumentException(
          "capacity=" + batch.hashes.length + " exceeds " + Long.SIZE);
    }
    this.batch = batch;
    this.assigner = new PaneAssigner(paneMillis);
    this.panes = new long[batch.hashes.length];
    this.hashes = new long[batch.hashes.length];
  }

  /** Follows {@link #prefetchEntries}. */
  long getPane(int index) {
    return panes[index];
  }

  /** Returns false if downloads for the first pane have started. {@code count} is positive. */
  boolean prefetchEntries(StateTable table, int count) {
    for (int index = 0; index < count; index++) {
      panes[index] = assigner.findPane(batch.timestamps[index]);
    }
    long remainingBits = -1L >>> (Long.SIZE - count);
    for (int round = 0; round < MAX_PREFETCHED_PANES && remainingBits != 0; round++) {
      int first = Long.numberOfTrailingZeros(remainingBits);
      long pane = panes[first];
      int hashCount = 0;
      for (int index = first; index < count; index++) {
        int match = panes[index] == pane ? 1 : 0;
        hashes[hashCount] = batch.hashes[index];
        hashCount += match;
        remainingBits ^= (long) match << index;
      }
      if (round > 0) {
        table.prefetchMemory(pane, hashes, hashCount);
      } else if (!table.prefetchEntries(pane, hashes, hashCount)) {
        return false;
      }
    }
    return true;
  }
}
