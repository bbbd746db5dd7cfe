package io.weir.connector.kafka;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Returns the row of a change event, or null for a deletion. */
record DebeziumDecoder<T>(Decoder<Optional<T>> changeDecoder) implements KafkaRecordDecoder<T> {
  @Override
  public @Nullable T decodeRecord(KafkaRecord record) throws MalformedRecordException {
    // A TRUNCATE has no key either, and must fail the job.
    Optional<T> row = record.decodeValue(changeDecoder);
    if (!record.hasKey()) {
      throw new MalformedRecordException(
          "the change event has no key: its table needs a primary key");
    }
    return row.orElse(null);
  }
}
