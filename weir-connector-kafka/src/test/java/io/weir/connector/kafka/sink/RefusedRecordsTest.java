package io.weir.connector.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaHeader;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestSinks;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A diverted record has all parts of the committed one. */
final class RefusedRecordsTest {
  record StoredHeader(String name, String encoding, @Nullable String value) {}

  record StoredRecord(
      String key, @Nullable String value, @Nullable Long timestamp, List<StoredHeader> headers) {}

  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4", "zstd", "gzip", "snappy"})
  void keepsAllPartsOfARandomRecord(String compression) throws Exception {
    KafkaSink<String> plain =
        TestSinks.createSink(
            KafkaSettings.fromParameters(
                Map.of("bootstrap-servers", "unused:9092", "kafka.compression.type", compression)),
            "topic");
    var random = new Random(1);
    for (int round = 0; round < 100; round++) {
      List<KafkaHeader> headers =
          Stream.generate(() -> createHeader(random)).limit(random.nextInt(4)).toList();
      Long timestamp = random.nextBoolean() ? null : random.nextLong(1L << 50);
      boolean tombstone = random.nextBoolean();
      String value = "key " + "v".repeat(random.nextInt(2000));
      KafkaSink<String> sink = plain.withHeaders(_ -> headers).withTombstones(_ -> tombstone);
      byte[] chunk =
          TestSinks.createChunk(
              timestamp == null ? sink : sink.withTimestamp(_ -> timestamp), 1, List.of(value));

      byte[] json =
          RefusedRecords.formatRecord(
                  "topic", 0, BatchChunkBuilder.readBatches(chunk).getFirst().bytes())
              .getBytes(UTF_8);

      StoredRecord stored =
          Json.createDecoder(StoredRecord.class, JsonNaming.SNAKE_CASE)
              .decodeValue(json, 0, json.length);
      assertThat(stored.key()).isEqualTo("key");
      assertThat(stored.value()).isEqualTo(tombstone ? null : value);
      assertThat(stored.timestamp()).isEqualTo(timestamp);
      assertThat(stored.headers()).map(RefusedRecordsTest::decodeHeader).isEqualTo(headers);
    }
  }

  private static KafkaHeader createHeader(Random random) {
    var bytes = new byte[random.nextInt(5)];
    random.nextBytes(bytes);
    return new KafkaHeader("ä" + random.nextInt(2), random.nextInt(4) == 0 ? null : bytes);
  }

  private static KafkaHeader decodeHeader(StoredHeader header) {
    if (header.value() == null) {
      return new KafkaHeader(header.name(), null);
    }
    return header.encoding().equals("base64")
        ? new KafkaHeader(header.name(), Base64.getDecoder().decode(header.value()))
        : KafkaHeader.ofText(header.name(), header.value());
  }
}
