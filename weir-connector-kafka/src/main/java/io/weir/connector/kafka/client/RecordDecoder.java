package io.weir.connector.kafka.client;

import io.weir.api.connector.SourceRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of fetched batches through one reused view. It decompresses
 * incrementally, so that its memory depends on the largest record and not on the largest batch.
 */
public final class RecordDecoder {
  private static final int MAX_RECORD_BYTES = 16 * 1024 * 1024;

  /** Holds the start of a record and a usual LZ4 block. */
  private static final int BUFFER_BYTES = 72 * 1024;

  private static final int MAX_LENGTH_BYTES = 5;

  /** A record's length, attributes, timestamp delta and offset delta. */
  private static final int MAX_HEADER_BYTES = 21;

  /** The uncompressed unread records of the batch at {@code baseOffset}. */
  private record SuspendedBatch(long baseOffset, int recordCount, ByteBuffer records) {}

  public final SourceRecord record = new SourceRecord();
  private final BufferSupplier buffers = BufferSupplier.create();
  private final Lz4FrameInput lz4Input = new Lz4FrameInput();
  private byte[] decompressed = new byte[0];
  private @Nullable InputStream decompressor;
  private final ArrayDeque<ByteBuffer> batches = new ArrayDeque<>();
  private final Map<Integer, SuspendedBatch> suspendedByPartition = new HashMap<>();

  /** The records of the open batch, if it was suspended before. */
  private @Nullable ByteBuffer resumedRecords;

  /** The size of the current record without its length prefix. */
  private int recordBytes;

  private @Nullable String sizeError;
  private long startOffset;
  private int remainingCount;
  private int position;
  private int limit;
  private long baseOffset;
  private long baseTimestamp;

  public void openBatches(FetchedBatches fetched) {
    openBatches(fetched.batches());
    startOffset = fetched.startOffset();
    record.partition = fetched.partition();
  }

  public void openBatches(List<ByteBuffer> opened) {
    batches.clear();
    batches.addAll(opened);
    startOffset = 0;
    remainingCount = 0;
  }

  /**
   * Moves {@link #record} to the next record, if there is one. Also returns false at a record that
   * is too large; see {@link #takeSizeError}.
   */
  public boolean advanceRecord() throws IOException {
    while (remainingCount == 0) {
      closeBatch();
      if (batches.isEmpty()) {
        return false;
      }
      openBatch(batches.remove());
      skipRecordsBeforeStart();
    }
    return readRecord();
  }

  /**
   * Returns an error if {@link #record} has the position of a record that is too large, without its
   * key and value, and otherwise null. The iteration can continue after it.
   */
  public @Nullable String takeSizeError() {
    String error = sizeError;
    sizeError = null;
    return error;
  }

  /**
   * Retains the open batch from the current record on, unless that exceeds {@code maxBytes}, so
   * that it is decoded only once. Returns the retained size. {@link #openBatches} must follow.
   */
  public int suspendBatch(long maxBytes) throws IOException {
    int prefixBytes = ByteUtils.sizeOfVarint(recordBytes);
    ByteBuffer records =
        resumedRecords == null
            ? copyUnreadRecords(prefixBytes, Math.clamp(maxBytes, 0, MAX_RECORD_BYTES))
            : resumedRecords.position(position - recordBytes - prefixBytes);
    closeBatch();
    if (records == null || records.capacity() > maxBytes) {
      return 0;
    }
    ByteUtils.writeVarint(recordBytes, records.duplicate());
    suspendedByPartition.put(
        record.partition, new SuspendedBatch(baseOffset, remainingCount + 1, records));
    return records.capacity();
  }

  /** Returns the index in its array at which the current record ends, after its headers. */
  public int getRecordEnd() {
    return position;
  }

  /** Releases the native memory of the decompressor. */
  public void closeBatch() throws IOException {
    InputStream closing = decompressor;
    decompressor = null;
    if (closing != null) {
      closing.close();
    }
  }

  /** Returns null if they exceed {@code maxBytes}. The first record's length prefix is not set. */
  private @Nullable ByteBuffer copyUnreadRecords(int prefixBytes, int maxBytes) throws IOException {
    int size = prefixBytes + recordBytes + limit - position;
    if (size > maxBytes) {
      return null;
    }
    long estimatedBytes = (remainingCount + 1L) * (prefixBytes + recordBytes) * 9 / 8;
    var copy = new byte[decompressor == null ? size : Math.clamp(estimatedBytes, size, maxBytes)];
    System.arraycopy(record.array, position - recordBytes, copy, prefixBytes, size - prefixBytes);
    while (decompressor != null) {
      size += decompressor.readNBytes(copy, size, copy.length - size);
      if (size < copy.length) {
        break;
      }
      if (size == maxBytes) {
        return null;
      }
      copy = Arrays.copyOf(copy, Math.min(2 * size, maxBytes));
    }
    return ByteBuffer.wrap(copy, 0, size);
  }

  /**
   * Only a restore usually starts inside a batch. A branch for that in {@link #advanceRecord} would
   * make the JIT compiler discard the source's whole record loop during each recovery.
   */
  private void skipRecordsBeforeStart() throws IOException {
    while (baseOffset < startOffset && remainingCount > 0 && peekOffset() < startOffset) {
      if (!readRecord()) {
        sizeError = null;
      }
    }
  }

  /** Returns the offset of the next record, without moving past it. */
  private long peekOffset() throws IOException {
    if (limit - position < MAX_LENGTH_BYTES) {
      fillBuffer(MAX_LENGTH_BYTES);
    }
    int start = position;
    long length = readVarLong();
    int headerBytes = (int) Math.min(position - start + length, MAX_HEADER_BYTES);
    position = start;
    if (limit - position < headerBytes) {
      fillBuffer(headerBytes);
      start = position;
    }
    var _ = readVarLong();
    position++;
    var _ = readVarLong();
    long offset = baseOffset + readVarLong();
    position = start;
    return offset;
  }

  private boolean readRecord() throws IOException {
    remainingCount--;
    if (limit - position < MAX_LENGTH_BYTES) {
      fillBuffer(MAX_LENGTH_BYTES);
    }
    int length = (int) readVarLong();
    if (limit - position < length) {
      if (length > MAX_RECORD_BYTES && decompressor != null) {
        discardRecord(length, decompressor);
        return false;
      }
      fillBuffer(length);
    }
    recordBytes = length;
    int end = position + length;
    readHeader();
    record.keyLength = (int) readVarLong();
    record.keyOffset = position;
    position += Math.max(0, record.keyLength);
    record.valueLength = (int) readVarLong();
    record.valueOffset = position;
    position = end;
    return true;
  }

  private void readHeader() {
    position++;
    long timestampDelta = readVarLong();
    record.timestamp = record.logAppendTime ? baseTimestamp : baseTimestamp + timestampDelta;
    record.offset = baseOffset + readVarLong();
    record.nextOffset = record.offset + 1;
  }

  private void discardRecord(int length, InputStream input) throws IOException {
    fillBuffer(MAX_HEADER_BYTES);
    int unbufferedBytes = length - (limit - position);
    readHeader();
    input.skipNBytes(unbufferedBytes);
    position = limit;
    record.keyLength = -1;
    record.valueOffset = 0;
    record.valueLength = 1; // An empty value would be a heartbeat.
    sizeError =
        "the record at partition=%d offset=%d has recordBytes=%d, which exceeds %d"
            .formatted(record.partition, record.offset, length, MAX_RECORD_BYTES);
  }

  /** Reads a zigzag varint. */
  private long readVarLong() {
    byte[] array = record.array;
    long value = array[position++];
    if (value < 0) {
      value &= 0x7F;
      long next;
      int shift = 7;
      do {
        next = array[position++];
        value |= (next & 0x7F) << shift;
        shift += 7;
      } while (next < 0);
    }
    return (value >>> 1) ^ -(value & 1);
  }

  /** Decompresses until at least {@code byteCount} bytes follow the position. */
  private void fillBuffer(int byteCount) throws IOException {
    if (decompressor != null) {
      if (decompressed.length < byteCount) {
        decompressed = new byte[Math.max(byteCount, BUFFER_BYTES)];
      }
      limit -= position;
      System.arraycopy(record.array, position, decompressed, 0, limit);
      for (int count = 0; count >= 0 && limit < byteCount; limit += Math.max(0, count)) {
        count = decompressor.read(decompressed, limit, decompressed.length - limit);
      }
      record.array = decompressed;
      position = 0;
    }
    if (limit - position < byteCount) {
      throw new IOException(describeBatch() + " ends inside a record");
    }
  }

  private void openBatch(ByteBuffer batch) throws IOException {
    short attributes = batch.getShort(BatchFormat.ATTRIBUTES);
    record.logAppendTime = (attributes & BatchFormat.LOG_APPEND_TIME_FLAG) != 0;
    baseOffset = batch.getLong(BatchFormat.BASE_OFFSET);
    baseTimestamp =
        batch.getLong(
            record.logAppendTime ? BatchFormat.MAX_TIMESTAMP : BatchFormat.BASE_TIMESTAMP);
    if (resumeBatch()) {
      return;
    }
    remainingCount = batch.getInt(BatchFormat.RECORD_COUNT);
    record.array = batch.array();
    position = batch.arrayOffset() + BatchFormat.RECORDS;
    limit = batch.arrayOffset() + batch.limit();
    CompressionType compression = CompressionType.forId(attributes & BatchFormat.COMPRESSION_MASK);
    if (compression == CompressionType.NONE || remainingCount == 0) {
      return;
    }
    if (compression == CompressionType.LZ4) {
      lz4Input.openFrame(record.array, position, limit);
      decompressor = lz4Input;
    } else {
      ByteBuffer compressed = batch.slice(BatchFormat.RECORDS, limit - position);
      decompressor =
          Compression.of(compression)
              .build()
              .wrapForInput(compressed, RecordBatch.MAGIC_VALUE_V2, buffers);
    }
    limit = position;
  }

  /** Returns false if the batch at {@link #baseOffset} is not suspended. */
  private boolean resumeBatch() {
    SuspendedBatch suspended = suspendedByPartition.get(record.partition);
    resumedRecords = null;
    if (suspended == null || suspended.baseOffset != baseOffset) {
      return false;
    }
    suspendedByPartition.remove(record.partition);
    resumedRecords = suspended.records;
    remainingCount = suspended.recordCount;
    position = resumedRecords.arrayOffset() + resumedRecords.position();
    limit = position + resumedRecords.remaining();
    record.array = resumedRecords.array();
    return true;
  }

  private String describeBatch() {
    return "the batch at partition=" + record.partition + " offset=" + baseOffset;
  }
}
