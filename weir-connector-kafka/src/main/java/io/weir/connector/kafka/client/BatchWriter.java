package io.weir.connector.kafka.client;

import io.weir.api.io.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Encodes the records of one batch. They have no headers, and the timestamp of the batch. */
public final class BatchWriter {
  /** An upper bound of the encoded size of a record, apart from its key and value. */
  public static final int MAX_RECORD_OVERHEAD_BYTES = 20;

  private static final int MIN_COMPRESSED_BYTES = 4096;

  private final ByteWriter records;
  private int recordCount;

  public BatchWriter(int initialCapacity) {
    records = new ByteWriter(BatchFormat.RECORDS + initialCapacity);
    records.setPosition(BatchFormat.RECORDS);
  }

  public int getSizeBytes() {
    return records.getPosition();
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Adds the key at {@code offset}, which is null if its length is -1, and the value after it. */
  public void addRecord(byte[] array, int offset, int keyLength, int valueLength) {
    addRecord(array, offset, keyLength, offset + Math.max(0, keyLength), valueLength);
  }

  public void addRecord(
      byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    int keyBytes = Math.max(0, keyLength);
    // Attributes, timestamp delta and header count take one zero byte each.
    writeZigzag(
        3
            + ByteUtils.sizeOfVarint(recordCount)
            + ByteUtils.sizeOfVarint(keyLength)
            + keyBytes
            + ByteUtils.sizeOfVarint(valueLength)
            + valueLength);
    records.writeByte(0);
    records.writeByte(0);
    writeZigzag(recordCount++);
    writeZigzag(keyLength);
    records.writeBytes(array, keyOffset, keyBytes);
    writeZigzag(valueLength);
    records.writeBytes(array, valueOffset, valueLength);
    records.writeByte(0);
  }

  /** Returns the uncompressed batch, which is valid until the next record is added. */
  public ByteBuffer finishBatch() {
    return sealBatch(records, 0, CompressionType.NONE);
  }

  /** Appends the batch to {@code output}, without compression if it is small. */
  public void finishBatch(Compression preferred, ByteWriter output) {
    Compression compression = getSizeBytes() < MIN_COMPRESSED_BYTES ? Compression.NONE : preferred;
    int start = output.getPosition();
    output.writeBytes(records.getArray(), 0, BatchFormat.RECORDS);
    int end = records.getPosition();
    switch (compression.type()) {
      case NONE ->
          output.writeBytes(records.getArray(), BatchFormat.RECORDS, end - BatchFormat.RECORDS);
      case LZ4 -> Lz4Frames.writeFrame(records.getArray(), BatchFormat.RECORDS, end, output);
      case ZSTD -> ZstdFrames.writeFrame(records.getArray(), BatchFormat.RECORDS, end, output);
      default -> compressRecords(compression, output);
    }
    sealBatch(output, start, compression.type());
  }

  /**
   * Writes the header of the batch at {@code start} of {@code buffer}, and starts the next batch.
   */
  private ByteBuffer sealBatch(ByteWriter buffer, int start, CompressionType compression) {
    ByteBuffer batch =
        ByteBuffer.wrap(buffer.getArray()).slice(start, buffer.getPosition() - start);
    BatchFormat.writeHeader(batch, compression, recordCount);
    records.setPosition(BatchFormat.RECORDS);
    recordCount = 0;
    return batch;
  }

  private void compressRecords(Compression compression, ByteWriter output) {
    var compressed = new ByteBufferOutputStream(records.getPosition());
    try (OutputStream stream = compression.wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2)) {
      stream.write(
          records.getArray(), BatchFormat.RECORDS, records.getPosition() - BatchFormat.RECORDS);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    output.writeBytes(compressed.buffer().array(), 0, compressed.position());
  }

  private void writeZigzag(int value) {
    records.writeVarInt(value << 1 ^ value >> 31);
  }
}
