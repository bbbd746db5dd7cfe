package io.weir.connector.kafka.sink;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.connector.kafka.client.BatchWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/**
 * Packs records into finished, compressed record batches, so that publishing needs no work per
 * record.
 *
 * <pre>byte formatVersion, then for each batch: int partition, int length, batch</pre>
 */
public final class BatchChunkBuilder implements ChunkBuilder {
  /** In the hash of an encoded record, it marks the extended form. */
  public static final int EXTENDED_FLAG = Integer.MIN_VALUE;

  private static final byte FORMAT_VERSION = 1;
  private static final int MAX_BATCH_BYTES = 900_000;

  /** A writer that has grown by doubling is up to twice as large as its batch. */
  private static final int MAX_IDLE_BYTES_PER_INPUT_BYTE = 4;

  /** One batch of a chunk. */
  record Batch(int partition, ByteBuffer bytes) {}

  private final @Nullable BatchWriter[] batches;

  /** A chunk has only the partitions of one shard, so the next one reuses its writers. */
  private final ArrayDeque<BatchWriter> idleWriters = new ArrayDeque<>();

  private final SourceRecord extended = new SourceRecord();
  private final Compression compression;
  private final ByteWriter chunk = new ByteWriter();

  /** The uncompressed size of the current chunk's finished batches, and the largest so far. */
  private long inputBytes;

  private long maxInputBytes;

  public BatchChunkBuilder(int partitionCount, Compression compression) {
    this.compression = compression;
    batches = new BatchWriter[partitionCount];
    chunk.writeByte(FORMAT_VERSION);
  }

  static List<Batch> readBatches(byte[] chunk) {
    var input = new ByteReader(chunk);
    if (input.readByte() != FORMAT_VERSION) {
      throw new IllegalStateException(
          "staged output has formatVersion="
              + chunk[0]
              + ", and this release reads "
              + FORMAT_VERSION);
    }
    var result = new ArrayList<Batch>();
    while (input.getRemaining() > 0) {
      int partition = input.readInt();
      int length = input.readInt();
      result.add(
          new Batch(partition, ByteBuffer.wrap(chunk, input.skipBytes(length), length).slice()));
    }
    return result;
  }

  /**
   * Takes {@code int hash, int keyLength, key}, followed by the value, or in the extended form by
   * {@code long timestamp, int valueLength, value, headers}. Checkpoints store these forms.
   */
  @Override
  public void addRecord(byte[] array, int offset, int length) {
    int hash = Bytes.getInt(array, offset);
    int keyLength = Bytes.getInt(array, offset + Integer.BYTES);
    int keyOffset = offset + 2 * Integer.BYTES;
    int keyEnd = keyOffset + Math.max(0, keyLength);
    if (hash >= 0) {
      selectBatch(hash, length, false)
          .addRecord(array, keyOffset, keyLength, offset + length - keyEnd);
      return;
    }
    extended.array = array;
    extended.keyOffset = keyOffset;
    extended.keyLength = keyLength;
    extended.timestamp = Bytes.getLong(array, keyEnd);
    extended.valueLength = Bytes.getInt(array, keyEnd + Long.BYTES);
    extended.valueOffset = keyEnd + Long.BYTES + Integer.BYTES;
    selectBatch(hash & ~EXTENDED_FLAG, length, extended.timestamp != BatchWriter.PUBLICATION_TIME)
        .addWholeRecord(extended, extended.timestamp, offset + length);
  }

  /** Returns the batch of the record's partition, with space for {@code length} bytes. */
  private BatchWriter selectBatch(int hash, int length, boolean hasOwnTimestamp) {
    int partition = hash % batches.length;
    BatchWriter batch = batches[partition];
    if (batch == null) {
      batch = idleWriters.isEmpty() ? new BatchWriter(length) : idleWriters.pop();
      batches[partition] = batch;
    } else if (batch.getSizeBytes() + length > MAX_BATCH_BYTES
        || batch.hasOwnTimestamps() != hasOwnTimestamp) {
      finishBatch(partition, batch);
    }
    return batch;
  }

  @Override
  public byte[] finishChunk() {
    for (int partition = 0; partition < batches.length; partition++) {
      BatchWriter batch = batches[partition];
      if (batch != null) {
        finishBatch(partition, batch);
        batches[partition] = null;
        idleWriters.push(batch);
      }
    }
    maxInputBytes = Math.max(maxInputBytes, inputBytes);
    inputBytes = 0;
    if (countIdleBytes() > MAX_IDLE_BYTES_PER_INPUT_BYTE * maxInputBytes) {
      idleWriters.clear();
    }
    byte[] result = chunk.toByteArray();
    chunk.setPosition(1);
    return result;
  }

  long countIdleBytes() {
    long byteCount = 0;
    for (BatchWriter writer : idleWriters) {
      byteCount += writer.getCapacityBytes();
    }
    return byteCount;
  }

  private void finishBatch(int partition, BatchWriter batch) {
    inputBytes += batch.getSizeBytes();
    chunk.writeInt(partition);
    chunk.writeInt(0);
    int start = chunk.getPosition();
    batch.finishBatch(compression, chunk);
    Bytes.putInt(chunk.getArray(), start - Integer.BYTES, chunk.getPosition() - start);
  }
}
