package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Reads the distinct keys of a partition. It blocks the fetches of its thread. */
final class KeyScan {
  /** The heap of one key in the set, without its bytes. */
  private static final int KEY_OVERHEAD_BYTES = 128;

  private KeyScan() {}

  /**
   * Returns null if the log exceeds a limit, or no longer starts at {@code startOffset}. The scan
   * ends at the last stable offset of its last response, since the cleaner can meanwhile replace a
   * record by one that was written during the scan.
   *
   * @param maxHeapBytes the limit of the heap that the keys take
   */
  static @Nullable List<byte[]> readKeys(
      BrokerClient client,
      Node broker,
      TopicPartition partition,
      long startOffset,
      int maxKeyCount,
      long maxHeapBytes)
      throws IOException {
    Set<ByteBuffer> keys = new HashSet<>();
    long scannedBytes = 0;
    long heapBytes = 0;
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
          if (!batch.isControlBatch()
              && record.hasKey()
              && keys.add(ByteBuffer.wrap(Utils.toArray(record.key())))) {
            heapBytes += KEY_OVERHEAD_BYTES + record.keySize();
          }
        }
        scannedBytes += batch.sizeInBytes();
        if (keys.size() > maxKeyCount
            || heapBytes > maxHeapBytes
            || scannedBytes > FetchedRange.MAX_SCAN_BYTES) {
          return null;
        }
        offset = Math.max(offset, batch.nextOffset());
      }
      if (offset >= data.lastStableOffset()) {
        return keys.stream().map(Utils::toArray).toList();
      }
      if (offset == fetchOffset) {
        throw new IOException(
            "the fetch of " + partition + " at offset=" + offset + " has no batch");
      }
    }
  }
}
