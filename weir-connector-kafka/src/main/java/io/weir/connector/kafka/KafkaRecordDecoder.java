package io.weir.connector.kafka;

import io.weir.api.io.MalformedRecordException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a value from a whole Kafka record. Thread-safe, deterministic and free of side effects.
 */
@FunctionalInterface
public interface KafkaRecordDecoder<T> {
  /**
   * Returns the value, or null to treat the record as a tombstone of its key, or without a key as a
   * heartbeat. It must not retain {@code record}.
   */
  @Nullable T decodeRecord(KafkaRecord record) throws MalformedRecordException;
}
