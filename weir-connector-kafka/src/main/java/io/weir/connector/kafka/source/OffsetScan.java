package io.weir.connector.kafka.source;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import java.io.IOException;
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
  private final RetainedOffsets.Builder retained;
  private final long retainedEndOffset;
  private final KeyHashSet keys;
  private final long startOffset;
  private long uniqueEndOffset;
  private long stableOffset;

  /**
   * @param retainedEndOffset the offsets from it on count as retained
   * @param keyEndOffset no key is compared from this offset on
   * @param maxOffsetBytes beyond it, the scan forgets the earliest offsets
   * @param keyMemoryBytes beyond it, the unique keys end
   */
  OffsetScan(
      long startOffset,
      long retainedEndOffset,
      long keyEndOffset,
      long maxOffsetBytes,
      long keyMemoryBytes) {
    this.startOffset = startOffset;
    this.retainedEndOffset = retainedEndOffset;
    this.uniqueEndOffset = keyEndOffset;
    this.retained = new RetainedOffsets.Builder(startOffset, maxOffsetBytes);
    this.keys = new KeyHashSet(keyMemoryBytes);
  }

  /** Fails if retention passes the scan, so that the fetch is repeated with the new log start. */
  void readRecords(BrokerClient client, Node broker, TopicPartition partition) throws IOException {
    long offset = startOffset;
    while (offset < Math.max(retainedEndOffset, uniqueEndOffset)) {
      FetchResponseData.PartitionData data =
          LogRequests.fetchFromReplica(client, broker, partition, offset, FetchedRange.FETCH_BYTES);
      if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        throw new IOException("retention has passed offset=" + offset + " of " + partition);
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
  }

  RetainedOffsets getRetainedOffsets() {
    return retained.buildOffsets(retainedEndOffset);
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
      retained.addOffset(record.offset());
    }
    if (record.offset() < uniqueEndOffset
        && !isControlRecord
        && record.hasKey()
        && !keys.addKey(Utils.toArray(record.key()))) {
      uniqueEndOffset = record.offset();
    }
  }
}
