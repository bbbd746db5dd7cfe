package io.weir.runtime.edge;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import java.util.function.IntConsumer;

/** Refuses a record that is too large for an edge, before its encoding is allocated. */
record RecordLimit(String edgeName, boolean carriesVersions, long heapBytes)
    implements IntConsumer {
  private static final int MAX_RECORD_BYTES = 64 * 1024 * 1024;

  /** A join holds a version, its encoding and the frames of the next ones at the same time. */
  private static final int HEAP_BYTES_PER_VERSION_BYTE = 10;

  ByteWriter createBuffer() {
    return new ByteWriter(64, this);
  }

  /** Throws an IllegalArgumentException if no batch may have {@code batchBytes}. */
  @Override
  public void accept(int batchBytes) {
    if (batchBytes > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "a record on edge %s makes batchBytes=%d exceed the limit of %d"
              .formatted(edgeName, batchBytes, MAX_RECORD_BYTES));
    }
    if (carriesVersions && batchBytes > heapBytes / HEAP_BYTES_PER_VERSION_BYTE) {
      throw new IllegalArgumentException(
          "a version on edge %s makes batchBytes=%d exceed maxVersionBytes=%d, a tenth of the heap: raise --worker-memory, or update the job to emit smaller versions"
              .formatted(edgeName, batchBytes, heapBytes / HEAP_BYTES_PER_VERSION_BYTE));
    }
    int maxRecordBytes = LargeValueBudget.computeMaxBytes(heapBytes);
    if (!carriesVersions && batchBytes > maxRecordBytes) {
      throw new IllegalArgumentException(
          "a record on edge %s makes batchBytes=%d exceed maxRecordBytes=%d, which depends on the heap: raise --worker-memory, or update the job to emit smaller records"
              .formatted(edgeName, batchBytes, maxRecordBytes));
    }
  }
}
