package io.weir.connector.kafka.source;

import io.weir.api.connector.RetainedOffsets;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that a partition still has. Reading them blocks the fetches of the thread.
 *
 * @param stableOffset that of the last response. The cleaner can run during the scan, so the
 *     records that have replaced the absent ones are only known to be before it.
 */
record OffsetScan(RetainedOffsets offsets, long stableOffset) {
  /**
   * Returns null if the log exceeds a limit, or no longer starts at {@code startOffset}. The
   * offsets from {@code endOffset} on count as retained.
   */
  static @Nullable OffsetScan readOffsets(
      BrokerClient client,
      Node broker,
      TopicPartition partition,
      long startOffset,
      long endOffset,
      long maxBoundaryCount)
      throws IOException {
    var boundaries = new ArrayList<Long>();
    long scannedBytes = 0;
    long offset = startOffset;
    while (true) {
      FetchResponseData.PartitionData data =
          LogRequests.fetchFromReplica(client, broker, partition, offset, FetchedRange.FETCH_BYTES);
      if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        return null;
      }
      BrokerClient.checkError(data.errorCode(), "read " + partition);
      long fetchOffset = offset;
      for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
        batch.ensureValid();
        for (Record record : batch) {
          if (record.offset() >= offset && record.offset() < endOffset) {
            startRange(boundaries, record.offset());
            boundaries.add(record.offset() + 1);
          }
        }
        scannedBytes += batch.sizeInBytes();
        if (boundaries.size() > maxBoundaryCount || scannedBytes > FetchedRange.MAX_SCAN_BYTES) {
          return null;
        }
        offset = Math.max(offset, batch.nextOffset());
      }
      if (offset >= endOffset) {
        startRange(boundaries, endOffset);
        return new OffsetScan(
            new RetainedOffsets(startOffset, boundaries), data.lastStableOffset());
      }
      if (offset == fetchOffset) {
        throw new IOException(
            "the fetch of " + partition + " at offset=" + offset + " has no batch");
      }
    }
  }

  /** Continues the last range instead if it ends at {@code offset}. */
  private static void startRange(List<Long> boundaries, long offset) {
    if (!boundaries.isEmpty() && boundaries.getLast() == offset) {
      boundaries.removeLast();
    } else {
      boundaries.add(offset);
    }
  }
}
