package io.weir.connector.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.io.ByteWriter;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.client.BatchFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Formats the records that a topic refuses. */
final class RefusedRecords {
  /**
   * @param encoding {@code utf-8} or {@code base64}, for the key and the value
   * @param timestamp null if the record would have had the time of its publication
   */
  record Content(
      String topic,
      int partition,
      String encoding,
      @Nullable String key,
      @Nullable String value,
      @Nullable Long timestamp,
      List<HeaderContent> headers) {}

  record HeaderContent(String name, String encoding, @Nullable String value) {}

  private RefusedRecords() {}

  /** Returns the only record of {@code batch} as a JSON object. */
  static String formatRecord(String topic, int partition, ByteBuffer batch) {
    Record record = MemoryRecords.readableRecords(batch.duplicate()).records().iterator().next();
    byte[] key = Utils.toNullableArray(record.key());
    byte[] value = Utils.toNullableArray(record.value());
    boolean text = isText(key) && isText(value);
    var output = new ByteWriter();
    Json.createEncoder(Content.class, JsonNaming.SNAKE_CASE)
        .encodeValue(
            new Content(
                topic,
                partition,
                getEncoding(text),
                formatBytes(key, text),
                formatBytes(value, text),
                BatchFormat.hasOwnTimestamps(batch) ? record.timestamp() : null,
                Stream.of(record.headers()).map(RefusedRecords::formatHeader).toList()),
            output);
    return new String(output.toByteArray(), UTF_8);
  }

  private static HeaderContent formatHeader(Header header) {
    boolean text = isText(header.value());
    return new HeaderContent(header.key(), getEncoding(text), formatBytes(header.value(), text));
  }

  private static String getEncoding(boolean text) {
    return text ? "utf-8" : "base64";
  }

  private static @Nullable String formatBytes(byte @Nullable [] bytes, boolean text) {
    if (bytes == null) {
      return null;
    }
    return text ? new String(bytes, UTF_8) : Base64.getEncoder().encodeToString(bytes);
  }

  private static boolean isText(byte @Nullable [] bytes) {
    return bytes == null || Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
  }
}
