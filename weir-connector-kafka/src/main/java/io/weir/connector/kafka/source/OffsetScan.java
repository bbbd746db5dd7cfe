package io.weir.connector.kafka.source;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Reads which offsets a partition still has, and its {@link LogGaps#uniqueEndOffset}. That blocks
 * the fetches of the thread.
 */
final class OffsetScan {
  private final Deque<Long> boundaries = new ArrayDeque<>();
  private final long retainedEndOffset;
  private final long maxBoundaryCount;
  private final KeyHashSet keys;
  private long startOffset;
  private long uniqueEndOffset;
  private long stableOffset;

  /**
   * @param retainedEndOffset the offsets from it on count as retained
   * @param keyEndOffset no key is compared from this offset on
   * @param maxBoundaryCount beyond it, the scan forgets the earliest offsets
   * @param keyMemoryBytes beyond it, the unique keys end
   */
  OffsetScan(
      long startOffset,
      long retainedEndOffset,
      long keyEndOffset,
      long maxBoundaryCount,
      long keyMemoryBytes) {
    this.startOffset = startOffset;
    this.retainedEndOffset = retainedEndOffset;
    this.uniqueEndOffset = keyEndOffset;
    this.maxBoundaryCount = maxBoundaryCount;
    this.keys = new KeyHashSet(keyMemoryBytes);
  }

  /** Returns false if the log no longer has the start offset. */
  boolean readRecords(BrokerClient client, Node broker, TopicPartition partition)
      throws IOException {
    long offset = startOffset;
    while (offset < Math.max(retainedEndOffset, uniqueEndOffset)) {
      FetchResponseData.PartitionData data =
          LogRequests.fetchFromReplica(client, broker, partition, offset, FetchedRange.FETCH_BYTES);
      if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        return false;
      }
      BrokerClient.checkError(data.errorCode(), "read " + partition);
      stableOffset = data.lastStableOffset();
      long fetchOffset = offset;
      for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
        batch.ensureValid();
        for (Record record : batch) {
          if (record.offset() >= offset) {
            addRecord(record, batch.isControlBatch());
          }
        }
        offset = Math.max(offset, batch.nextOffset());
      }
      if (offset == fetchOffset) {
        if (offset >= retainedEndOffset) {
          break;
        }
        throw new IOException(
            "the fetch of " + partition + " at offset=" + offset + " has no batch");
      }
    }
    startRange(retainedEndOffset);
    return true;
  }

  RetainedOffsets getRetainedOffsets() {
    return new RetainedOffsets(startOffset, List.copyOf(boundaries));
  }

  long getUniqueEndOffset() {
    return uniqueEndOffset;
  }

  /**
   * Returns that of the last response. The cleaner can run during the scan, so the records that
   * have replaced the absent ones are only known to be before it.
   */
  long getStableOffset() {
    return stableOffset;
  }

  private void addRecord(Record record, boolean isControlRecord) {
    if (record.offset() < retainedEndOffset) {
      startRange(record.offset());
      boundaries.add(record.offset() + 1);
      if (boundaries.size() > Math.max(2, maxBoundaryCount)) {
        boundaries.removeFirst();
        startOffset = boundaries.removeFirst();
      }
    }
    if (record.offset() < uniqueEndOffset
        && !isControlRecord
        && record.hasKey()
        && !keys.addKey(Utils.toArray(record.key()))) {
      uniqueEndOffset = record.offset();
    }
  }

  /** Continues the last range instead if it ends at {@code offset}. */
  private void startRange(long offset) {
    if (!boundaries.isEmpty() && boundaries.getLast() == offset) {
      boundaries.removeLast();
    } else {
      boundaries.add(offset);
    }
  }
}
