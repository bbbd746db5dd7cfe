package io.weir.runtime.record;

import io.weir.state.KeyHash;

/**
 * The next records of a {@link RecordCursor} as columns, for an operator that processes them in one
 * loop. Keys and values are ranges of {@link RecordCursor#getArray}.
 */
public final class RecordBatch {
  public final long[] hashes;
  public final long[] timestamps;
  public final int[] keyStarts;

  /** Each is also the end of the record's key. */
  public final int[] valueStarts;

  public final int[] valueEnds;

  /** The start of each record, and the end of the last one. */
  final int[] starts;

  public RecordBatch(int capacity) {
    hashes = new long[capacity];
    timestamps = new long[capacity];
    keyStarts = new int[capacity];
    valueStarts = new int[capacity];
    valueEnds = new int[capacity];
    starts = new int[capacity + 1];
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
