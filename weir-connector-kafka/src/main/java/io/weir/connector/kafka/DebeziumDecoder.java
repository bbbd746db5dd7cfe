package io.weir.connector.kafka;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Returns the row of a change event, or null for a deletion. */
record DebeziumDecoder<T>(Decoder<Optional<T>> changeDecoder, Decoder<?> keyDecoder)
    implements KafkaRecordDecoder<T> {
  @Override
  public @Nullable T decodeRecord(KafkaRecord record) throws MalformedRecordException {
    // A TRUNCATE has no key either, and must fail the job.
    Optional<T> row = record.decodeValue(changeDecoder);
    if (!record.hasKey()) {
      throw new MalformedRecordException(
          "the change event has no key: its table needs a primary key");
    }
    if (row.isEmpty()) {
      checkDeletedKey(record);
    }
    return row.orElse(null);
  }

  /** A reject would leave a join with the deleted row. */
  private void checkDeletedKey(KafkaRecord record) {
    try {
      var _ = record.decodeKey(keyDecoder);
    } catch (MalformedRecordException exception) {
      throw new IllegalStateException(
          "the deletion does not fit the key type: %s. Use the type of the table's primary key, or run skip-record, which keeps the row"
              .formatted(exception.getMessage()),
          exception);
    }
  }
}
