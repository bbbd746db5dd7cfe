package io.weir.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.api.io.SchemaDecoder;
import io.weir.connector.kafka.source.RecordPreparer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a source decodes its records.
 *
 * @param valueDecoder null if {@code recordDecoder} needs more than the value
 */
record SourceFormat<T>(
    @Nullable Decoder<T> valueDecoder,
    KafkaRecordDecoder<T> recordDecoder,
    @Nullable KeyDecoder<?> keyDecoder) {
  /** The parts of one reader. A plain decoder has no {@code preparer}, and so no further cost. */
  record ReaderParts<T>(Decoder<T> decoder, @Nullable RecordPreparer preparer) {}

  static <T> SourceFormat<T> ofValues(Decoder<T> decoder) {
    return new SourceFormat<>(decoder, record -> record.decodeValue(decoder), null);
  }

  SourceFormat<T> withKeyDecoder(KeyDecoder<?> replacement) {
    return new SourceFormat<>(
        valueDecoder,
        recordDecoder instanceof DebeziumDecoder<T> debezium
            ? new DebeziumDecoder<>(debezium.changeDecoder(), replacement.decoder())
            : recordDecoder,
        replacement);
  }

  ReaderParts<T> createReaderParts() {
    if (valueDecoder == null) {
      var adapter = new RecordAdapter();
      return new ReaderParts<>(adapter, adapter);
    }
    if (valueDecoder instanceof SchemaDecoder<T> remote) {
      return new ReaderParts<>(
          remote,
          record ->
              record.valueLength < 0
                  ? requestKeySchema(record)
                  : remote.requestSchema(record.array, record.valueOffset, record.valueLength));
    }
    return new ReaderParts<>(
        valueDecoder,
        keyDecoder != null && keyDecoder.decoder() instanceof SchemaDecoder
            ? record -> record.valueLength < 0 ? requestKeySchema(record) : null
            : null);
  }

  private @Nullable CompletableFuture<?> requestKeySchema(SourceRecord tombstone) {
    return tombstone.keyLength >= 0
            && keyDecoder != null
            && keyDecoder.decoder() instanceof SchemaDecoder<?> remote
        ? remote.requestSchema(tombstone.array, tombstone.keyOffset, tombstone.keyLength)
        : null;
  }

  /**
   * Decodes a record before the runtime takes it, since the result decides whether it is a
   * tombstone. The runtime gets that result, or the exception, when it decodes the value.
   */
  private final class RecordAdapter implements RecordPreparer, Decoder<T> {
    private @Nullable T value;
    private @Nullable Exception failure;

    @Override
    public @Nullable CompletableFuture<?> prepareRecord(SourceRecord record) {
      if (record.keyLength < 0 && record.valueLength <= 0) {
        return null; // A heartbeat.
      }
      if (record.valueLength < 0 && keyDecoder != null) {
        return requestKeySchema(record);
      }
      value = null;
      failure = null;
      try {
        value = recordDecoder.decodeRecord(new KafkaRecord(record, true));
      } catch (KafkaRecord.PendingSchemaError pending) {
        return pending.request;
      } catch (MalformedRecordException | RuntimeException exception) {
        failure = exception;
      }
      if (value != null || failure != null) {
        // The runtime decodes an empty value, and not a null one.
        record.valueLength = Math.max(0, record.valueLength);
        return null;
      }
      CompletableFuture<?> request = requestKeySchema(record);
      if (request == null) {
        record.valueLength = -1;
      }
      return request;
    }

    @Override
    public T decodeValue(byte[] array, int offset, int length) throws MalformedRecordException {
      return switch (failure) {
        case MalformedRecordException malformed -> throw malformed;
        case RuntimeException unchecked -> throw unchecked;
        case null, default -> requireNonNull(value);
      };
    }
  }
}
