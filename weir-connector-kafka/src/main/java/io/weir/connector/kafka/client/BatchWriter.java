package io.weir.connector.kafka.client;

import io.weir.api.connector.SourceRecord;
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

/** Encodes the records of one batch. Either all have their own timestamps, or none has. */
public final class BatchWriter {
  /** An upper bound of the encoded size of a record, apart from its key, value and headers. */
  public static final int MAX_RECORD_OVERHEAD_BYTES = 28;

  /** The timestamp of a record that takes the time at which its batch is published. */
  public static final long PUBLICATION_TIME = -1;

  private static final int MIN_COMPRESSED_BYTES = 4096;

  private final ByteWriter records;
  private int recordCount;
  private long baseTimestamp = PUBLICATION_TIME;
  private long maxTimestamp = PUBLICATION_TIME;

  public BatchWriter(int initialCapacity) {
    records = new ByteWriter(BatchFormat.RECORDS + initialCapacity);
    records.setPosition(BatchFormat.RECORDS);
  }

  public int getCapacityBytes() {
    return records.getArray().length;
  }

  public int getSizeBytes() {
    return records.getPosition();
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Adds the key at {@code offset}, which is null if its length is -1, and the value after it. */
  public void addRecord(byte[] array, int offset, int keyLength, int valueLength) {
    int keyBytes = Math.max(0, keyLength);
    // Attributes, timestamp delta and header count take one zero byte each.
    int length =
        3
            + ByteUtils.sizeOfVarint(recordCount)
            + ByteUtils.sizeOfVarint(keyLength)
            + keyBytes
            + ByteUtils.sizeOfVarint(valueLength)
            + valueLength;
    byte[] target = records.reserveBytes(ByteUtils.sizeOfVarint(length) + length);
    int position = putZigzag(target, records.getPosition(), length);
    target[position] = 0;
    target[position + 1] = 0;
    position = putZigzag(target, position + 2, recordCount++);
    position = putZigzag(target, position, keyLength);
    System.arraycopy(array, offset, target, position, keyBytes);
    position = putZigzag(target, position + keyBytes, valueLength);
    System.arraycopy(array, offset + keyBytes, target, position, valueLength);
    target[position + valueLength] = 0;
    records.setPosition(position + valueLength + 1);
  }

  /**
   * Adds a record whose value may be null, and whose encoded headers follow that up to {@code
   * endOffset}.
   *
   * @param timestamp {@link #PUBLICATION_TIME} exactly if the batch's other records have that
   */
  public void addWholeRecord(SourceRecord record, long timestamp, int endOffset) {
    if (recordCount == 0) {
      baseTimestamp = timestamp;
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    long timestampDelta = timestamp - baseTimestamp;
    int keyBytes = Math.max(0, record.keyLength);
    writeZigzag(
        1
            + ByteUtils.sizeOfVarlong(timestampDelta)
            + ByteUtils.sizeOfVarint(recordCount)
            + ByteUtils.sizeOfVarint(record.keyLength)
            + keyBytes
            + ByteUtils.sizeOfVarint(record.valueLength)
            + endOffset
            - record.valueOffset);
    records.writeByte(0);
    records.writeVarLong(timestampDelta << 1 ^ timestampDelta >> 63);
    writeZigzag(recordCount++);
    writeZigzag(record.keyLength);
    records.writeBytes(record.array, record.keyOffset, keyBytes);
    writeZigzag(record.valueLength);
    records.writeBytes(record.array, record.valueOffset, endOffset - record.valueOffset);
  }

  public boolean hasOwnTimestamps() {
    return baseTimestamp != PUBLICATION_TIME;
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
    BatchFormat.writeHeader(batch, compression, recordCount, baseTimestamp, maxTimestamp);
    baseTimestamp = PUBLICATION_TIME;
    maxTimestamp = PUBLICATION_TIME;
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
    byte[] target = records.reserveBytes(ByteUtils.sizeOfVarint(value));
    records.setPosition(putZigzag(target, records.getPosition(), value));
  }

  /** Returns the end of the varint. */
  private static int putZigzag(byte[] target, int start, int value) {
    int position = start;
    int remaining = value << 1 ^ value >> 31;
    for (; (remaining & ~0x7F) != 0; remaining >>>= 7) {
      target[position++] = (byte) (remaining | 0x80);
    }
    target[position] = (byte) remaining;
    return position + 1;
  }
}
