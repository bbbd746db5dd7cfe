package io.weir.connector.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteWriter;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.client.RecordDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Formats the records that a topic refuses. */
final class RefusedRecords {
  /** {@code encoding} is {@code utf-8} or {@code base64}. */
  record Content(
      String topic, int partition, String encoding, @Nullable String key, @Nullable String value) {}

  private RefusedRecords() {}

  /** Returns the only record of {@code batch} as a JSON object. */
  static String formatRecord(String topic, int partition, ByteBuffer batch) throws IOException {
    var decoder = new RecordDecoder();
    decoder.openBatches(List.of(batch));
    decoder.advanceRecord();
    SourceRecord record = decoder.record;
    byte[] key = copyBytes(record.array, record.keyOffset, Math.max(0, record.keyLength));
    byte[] value = copyBytes(record.array, record.valueOffset, Math.max(0, record.valueLength));
    decoder.closeBatch();
    boolean text = isText(key) && isText(value);
    Function<byte[], String> formatter =
        text ? bytes -> new String(bytes, UTF_8) : Base64.getEncoder()::encodeToString;
    var output = new ByteWriter();
    Json.createEncoder(Content.class, JsonNaming.SNAKE_CASE)
        .encodeValue(
            new Content(
                topic,
                partition,
                text ? "utf-8" : "base64",
                record.keyLength < 0 ? null : formatter.apply(key),
                record.valueLength < 0 ? null : formatter.apply(value)),
            output);
    return new String(output.toByteArray(), UTF_8);
  }

  private static byte[] copyBytes(byte[] array, int offset, int length) {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  private static boolean isText(byte[] bytes) {
    return Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
  }
}
