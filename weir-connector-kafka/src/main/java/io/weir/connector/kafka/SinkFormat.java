package io.weir.connector.kafka;

import io.weir.api.connector.SinkEncoder;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Encoder;
import io.weir.connector.kafka.client.BatchWriter;
import io.weir.connector.kafka.sink.BatchChunkBuilder;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The optional parts of a sink's records, in the extended form of {@link BatchChunkBuilder}. */
record SinkFormat<T>(
    @Nullable Function<? super T, List<KafkaHeader>> headerFunction,
    @Nullable ToLongFunction<? super T> timestampFunction,
    @Nullable Predicate<? super T> tombstonePredicate) {
  boolean isPlain() {
    return headerFunction == null && timestampFunction == null && tombstonePredicate == null;
  }

  /**
   * Returns an encoder of the extended form.
   *
   * @param keyEncoder writes {@code int hash, int keyLength, key}
   */
  SinkEncoder<T> createEncoder(SinkEncoder<T> keyEncoder, Encoder<? super T> valueEncoder) {
    return (value, output) -> {
      int start = output.getPosition();
      int hash = keyEncoder.encodeRecord(value, output);
      Bytes.putInt(output.getArray(), start, hash | BatchChunkBuilder.EXTENDED_FLAG);
      output.writeLong(extractTimestamp(value));
      output.writeInt(-1);
      if (tombstonePredicate == null || !tombstonePredicate.test(value)) {
        writeValue(value, valueEncoder, output);
      } else if (Bytes.getInt(output.getArray(), start + Integer.BYTES) < 0) {
        throw new IllegalArgumentException("a tombstone needs a key, and this one's is null");
      }
      KafkaHeader.writeHeaders(
          headerFunction == null ? List.of() : headerFunction.apply(value), output);
      return hash;
    };
  }

  /** Replaces the length before the position. */
  private void writeValue(T value, Encoder<? super T> valueEncoder, ByteWriter output) {
    int start = output.getPosition();
    valueEncoder.encodeValue(value, output);
    Bytes.putInt(output.getArray(), start - Integer.BYTES, output.getPosition() - start);
  }

  private long extractTimestamp(T value) {
    if (timestampFunction == null) {
      return BatchWriter.PUBLICATION_TIME;
    }
    long timestamp = timestampFunction.applyAsLong(value);
    if (timestamp < 0) {
      throw new IllegalArgumentException(
          "timestamp=" + timestamp + " is negative, and Kafka stores none before 1970");
    }
    return timestamp;
  }
}
