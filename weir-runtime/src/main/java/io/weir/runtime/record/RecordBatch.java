package io.weir.runtime.record;

import io.weir.state.KeyHash;

/**
 * The next records of a {@link RecordCursor} as columns, for an operator that processes them in one
 * loop. Keys and values are ranges of {@link RecordCursor#getArray}.
 */
public final class RecordBatch {
  private static final int CACHE_LINE_BYTES = 64;

  /** The size of a usual record, with its header. */
  private static final int PREFETCHED_BYTES_PER_RECORD = 128;

  public final long[] hashes;
  public final long[] timestamps;
  public final int[] keyStarts;

  /** Each is also the end of the record's key. */
  public final int[] valueStarts;

  public final int[] valueEnds;

  /** The start of each record, and the end of the last one. */
  public final int[] starts;

  /** Keeps the compiler from removing loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  public RecordBatch(int capacity) {
    hashes = new long[capacity];
    timestamps = new long[capacity];
    keyStarts = new int[capacity];
    valueStarts = new int[capacity];
    valueEnds = new int[capacity];
    starts = new int[capacity + 1];
  }

  /**
   * Touches the cache lines that the next batch is expected to have. A record's start depends on
   * the length of the previous one, so their cache misses would not overlap.
   */
  void loadRange(byte[] array, int start, int end) {
    int length = Math.min(end - start, PREFETCHED_BYTES_PER_RECORD * hashes.length);
    int sum = 0;
    for (int index = start; index < start + length; index += CACHE_LINE_BYTES) {
      sum += array[index];
    }
    loadedSum = sum;
  }

  void setRecord(int index, byte[] array, int start) {
    int keyStart = Records.getKeyStart(start);
    int keyLength = Records.getKeyLength(array, start);
    hashes[index] = KeyHash.computeHash(array, keyStart, keyLength);
    timestamps[index] = Records.getTimestamp(array, start);
    keyStarts[index] = keyStart;
    valueStarts[index] = keyStart + keyLength;
    valueEnds[index] = Records.getValueEnd(array, start);
  }
}
