package io.weir.runtime.operator.join;

/**
 * Decides whether new small chunks are to be combined, which writes their records once more and
 * saves index entries in each checkpoint. It decides once for each group of chunks, from the
 * snapshots during the previous group. See journal/bugs/waiting-chunk-index-exceeds-records.md.
 */
final class CombiningRule {
  /** The approximate size of a blob's location and index in a checkpoint. */
  private static final int INDEX_ENTRY_BYTES = 30;

  private final int groupBytes;
  private long byteCount;
  private int chunkCount;
  private long snapshotCount;
  private boolean combinesChunks = true;

  CombiningRule(int groupBytes) {
    this.groupBytes = groupBytes;
  }

  void countSnapshot() {
    snapshotCount++;
  }

  /** Returns true if a new chunk of {@code length} behind {@code waitingBytes} is combinable. */
  boolean addChunk(int length, long waitingBytes) {
    if (byteCount >= groupBytes) {
      double expectedSnapshotCount = (double) snapshotCount * waitingBytes / byteCount;
      // With fewer snapshots than chunks, as in a backlog, the wait is unknown, and most records
      // have been spared the write of the tail.
      combinesChunks =
          snapshotCount < chunkCount
              || expectedSnapshotCount * (chunkCount - 1) * INDEX_ENTRY_BYTES >= byteCount;
      byteCount = 0;
      chunkCount = 0;
      snapshotCount = 0;
    }
    byteCount += length;
    chunkCount++;
    return combinesChunks && length <= groupBytes / 4;
  }
}
