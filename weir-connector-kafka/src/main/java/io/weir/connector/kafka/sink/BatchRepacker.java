package io.weir.connector.kafka.sink;

import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteWriter;
import io.weir.connector.kafka.client.BatchFormat;
import io.weir.connector.kafka.client.BatchWriter;
import io.weir.connector.kafka.client.RecordDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;

/**
 * Fits a partition's staged batches to its topic. Each takes a request, so small ones are merged.
 * Those that it would refuse are split. Others pass unread.
 */
final class BatchRepacker {
  /** No batch of several records is larger before compression. */
  static final int MAX_UNCOMPRESSED_BYTES = 1024 * 1024;

  /** Compressing the batches of a larger request again costs more time than that request does. */
  private static final int EFFICIENT_REQUEST_BYTES = 16 * 1024;

  /** A smaller batch costs the broker and the consumers more time than its compression does. */
  private static final int EFFICIENT_BATCH_BYTES = 4 * 1024;

  private final Compression compression;
  private final int maxBatchBytes;
  private final int maxUncompressedBytes;

  /** Only a batch of one record exceeds {@code maxBatchBytes} or {@code maxUncompressedBytes}. */
  BatchRepacker(Compression compression, int maxBatchBytes, int maxUncompressedBytes) {
    this.compression = compression;
    this.maxBatchBytes = maxBatchBytes;
    this.maxUncompressedBytes = maxUncompressedBytes;
  }

  int getMaxUncompressedBytes() {
    return maxUncompressedBytes;
  }

  /**
   * Returns batches with the same records in the same order.
   *
   * @param partitionsPerRequest the number of partitions whose batches share this one's requests
   */
  List<ByteBuffer> repackBatches(List<ByteBuffer> batches, int partitionsPerRequest)
      throws IOException {
    int minBytes = Math.max(EFFICIENT_BATCH_BYTES, EFFICIENT_REQUEST_BYTES / partitionsPerRequest);
    var result = new ArrayList<ByteBuffer>();
    for (int start = 0, end = 1; start < batches.size(); start = end++) {
      while (end < batches.size() && canMerge(batches.get(start), batches.get(end), minBytes)) {
        end++;
      }
      List<ByteBuffer> run = batches.subList(start, end);
      if (run.size() > 1 || maxUncompressedBytes < MAX_UNCOMPRESSED_BYTES) {
        run = rewriteBatches(run, maxUncompressedBytes, Integer.MAX_VALUE);
      }
      for (ByteBuffer batch : run) {
        addFittingBatches(batch, result);
      }
    }
    return result;
  }

  /** Divides the records of {@code batch} equally among at most {@code partCount} batches. */
  List<ByteBuffer> splitBatch(ByteBuffer batch, int partCount) throws IOException {
    return rewriteBatches(
        List.of(batch),
        maxUncompressedBytes,
        Math.ceilDiv(BatchFormat.getRecordCount(batch), partCount));
  }

  private static boolean canMerge(ByteBuffer first, ByteBuffer second, int minBytes) {
    return first.remaining() < minBytes
        && second.remaining() < minBytes
        && BatchFormat.hasOwnTimestamps(first) == BatchFormat.hasOwnTimestamps(second);
  }

  private void addFittingBatches(ByteBuffer batch, List<ByteBuffer> result) throws IOException {
    if (batch.remaining() <= maxBatchBytes || BatchFormat.getRecordCount(batch) == 1) {
      result.add(batch);
      return;
    }
    for (ByteBuffer part : splitBatch(batch, 1 + batch.remaining() / Math.max(1, maxBatchBytes))) {
      addFittingBatches(part, result);
    }
  }

  private List<ByteBuffer> rewriteBatches(
      List<ByteBuffer> batches, int maxBytes, int maxRecordCount) throws IOException {
    var result = new ArrayList<ByteBuffer>();
    var writer = new BatchWriter(batches.stream().mapToInt(ByteBuffer::remaining).sum());
    var decoder = new RecordDecoder();
    SourceRecord record = decoder.record;
    boolean ownTimestamps = BatchFormat.hasOwnTimestamps(batches.getFirst());
    for (decoder.openBatches(batches); decoder.advanceRecord(); ) {
      int recordBytes =
          decoder.getRecordEnd() - record.keyOffset + BatchWriter.MAX_RECORD_OVERHEAD_BYTES;
      if (writer.getRecordCount() == maxRecordCount
          || (writer.getRecordCount() > 0 && writer.getSizeBytes() + recordBytes > maxBytes)) {
        result.add(finishBatch(writer));
      }
      writer.addWholeRecord(
          record,
          ownTimestamps ? record.timestamp : BatchWriter.PUBLICATION_TIME,
          decoder.getRecordEnd());
    }
    result.add(finishBatch(writer));
    return result;
  }

  private ByteBuffer finishBatch(BatchWriter writer) {
    var output = new ByteWriter(writer.getSizeBytes() / 2);
    writer.finishBatch(compression, output);
    // The array has the uncompressed size, and a write is limited only in compressed bytes.
    return ByteBuffer.wrap(output.toByteArray());
  }
}
