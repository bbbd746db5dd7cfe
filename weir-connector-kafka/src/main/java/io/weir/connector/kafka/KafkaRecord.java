package io.weir.connector.kafka;

import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.api.io.SchemaDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link KafkaRecordDecoder} sees of a record. It is a view of the fetched bytes, so only
 * the parts that are requested are parsed or copied.
 */
public final class KafkaRecord {
  /** Ends a decoder's call, which is repeated once {@link #request} has completed. */
  static final class PendingSchemaError extends Error {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<?> request;

    PendingSchemaError(CompletableFuture<?> request) {
      super(null, null, false, false);
      this.request = request;
    }
  }

  private final SourceRecord record;

  /** True if the caller catches a {@link PendingSchemaError}. Otherwise a decoder may block. */
  private final boolean awaitsSchemas;

  KafkaRecord(SourceRecord record, boolean awaitsSchemas) {
    this.record = record;
    this.awaitsSchemas = awaitsSchemas;
  }

  /** Returns a record with these parts, as for the test of a decoder. */
  public static KafkaRecord of(
      int partition,
      long offset,
      long timestamp,
      byte @Nullable [] key,
      byte @Nullable [] value,
      List<KafkaHeader> headers) {
    var record = new SourceRecord();
    var bytes = new ByteWriter();
    if (key != null) {
      record.keyLength = key.length;
      bytes.writeBytes(key);
    }
    record.valueOffset = bytes.getPosition();
    if (value != null) {
      record.valueLength = value.length;
      bytes.writeBytes(value);
    }
    KafkaHeader.writeHeaders(headers, bytes);
    record.array = bytes.getArray();
    record.partition = partition;
    record.offset = offset;
    record.timestamp = timestamp;
    return new KafkaRecord(record, false);
  }

  public int getPartition() {
    return record.partition;
  }

  public long getOffset() {
    return record.offset;
  }

  /** Returns Kafka's timestamp in epoch milliseconds, or -1 if the record has none. */
  public long getTimestamp() {
    return record.timestamp;
  }

  public boolean hasKey() {
    return record.keyLength >= 0;
  }

  /** Returns false for a tombstone. */
  public boolean hasValue() {
    return record.valueLength >= 0;
  }

  public byte @Nullable [] copyKey() {
    return copyBytes(record.keyOffset, record.keyLength);
  }

  public byte @Nullable [] copyValue() {
    return copyBytes(record.valueOffset, record.valueLength);
  }

  /** A null key is malformed. */
  public <K> K decodeKey(Decoder<K> decoder) throws MalformedRecordException {
    try {
      return decodeBytes(decoder, record.keyOffset, record.keyLength);
    } catch (MalformedRecordException exception) {
      throw new MalformedRecordException("key: " + exception.getMessage());
    }
  }

  /** A null value is malformed. */
  public <V> V decodeValue(Decoder<V> decoder) throws MalformedRecordException {
    return decodeBytes(decoder, record.valueOffset, record.valueLength);
  }

  /** Returns all headers, in their order. */
  public List<KafkaHeader> listHeaders() {
    return KafkaHeader.readHeaders(
        record.array, record.valueOffset + Math.max(0, record.valueLength));
  }

  /** Returns the last header {@code name}, or null. */
  public @Nullable KafkaHeader findHeader(String name) {
    for (KafkaHeader header : listHeaders().reversed()) {
      if (header.name().equals(name)) {
        return header;
      }
    }
    return null;
  }

  private byte @Nullable [] copyBytes(int offset, int length) {
    return length < 0 ? null : Arrays.copyOfRange(record.array, offset, offset + length);
  }

  private <V> V decodeBytes(Decoder<V> decoder, int offset, int length)
      throws MalformedRecordException {
    if (length < 0) {
      throw new MalformedRecordException("it is null, as in a tombstone");
    }
    if (awaitsSchemas
        && decoder instanceof SchemaDecoder<V> remote
        && remote.requestSchema(record.array, offset, length)
            instanceof CompletableFuture<?> request) {
      throw new PendingSchemaError(request);
    }
    return decoder.decodeValue(record.array, offset, length);
  }
}
