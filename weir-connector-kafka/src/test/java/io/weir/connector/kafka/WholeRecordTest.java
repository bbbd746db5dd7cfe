package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.SchemaDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes and reads keys, headers, timestamps and tombstones, beside Kafka's own consumer. */
@Tag("process")
final class WholeRecordTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();

  /** Small chunks are merged, large ones are split, and every third has no optional part. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4", "zstd"})
  void keepsAllPartsThroughMergesAndSplits(String compression) throws Exception {
    String topic = kafka.createTopic(1, Map.of("max.message.bytes", "9000", "retention.ms", "-1"));
    KafkaSettings settings = kafka.createSettings(Map.of("kafka.compression.type", compression));
    KafkaSink<String> plain = TestSinks.createSink(settings, topic);
    KafkaSink<String> untimed =
        plain.withHeaders(WholeRecordTest::createHeaders).withTombstones(text -> isTombstone(text));
    List<KafkaSink<String>> sinks =
        List.of(plain, untimed, untimed.withTimestamp(WholeRecordTest::computeTimestamp));
    var random = new Random(compression.hashCode());
    var chunks = new ArrayList<byte[]>();
    var expected = new ArrayList<String>();
    long startMillis = System.currentTimeMillis();
    for (int index = 0; index < 40; index++) {
      int form = random.nextInt(3);
      List<String> values =
          Stream.generate(() -> TestSinks.createRandomValue(random, random.nextInt(200)))
              .limit(1 + random.nextInt(1 << random.nextInt(9)))
              .toList();
      chunks.add(TestSinks.createChunk(sinks.get(form), 1, values));
      for (String text : values) {
        expected.add(
            describeParts(
                text.substring(0, text.indexOf(' ')),
                form > 0 && isTombstone(text) ? null : text,
                form > 0 ? createHeaders(text) : List.of(),
                form == 2 ? computeTimestamp(text) : Long.MAX_VALUE,
                startMillis));
      }
    }
    try (SinkWriter writer = TestSinks.openWriter(plain, TestSinks.createContext(1, 1))) {
      writer.publishChunks(chunks, chunks.size());
    }

    assertThat(kafka.readCommitted(topic))
        .extracting(record -> describeRecord(record, startMillis))
        .isEqualTo(expected);
    KafkaRecordDecoder<String> decoder =
        record ->
            describeParts(
                new String(record.copyKey(), UTF_8),
                record.hasValue() ? new String(record.copyValue(), UTF_8) : null,
                record.listHeaders(),
                record.getTimestamp(),
                startMillis);
    try (var reader =
        new TestReader(KafkaSource.ofRecords(settings, topic, String.class, decoder), 0)) {
      assertThat(reader.readValues(expected.size())).isEqualTo(expected);
    }
  }

  @Test
  void keepsLargeHeadersAndCountsThemTowardTheLimit() throws Exception {
    String topic = kafka.createTopic(1);
    KafkaSettings settings = kafka.createSettings(Map.of("kafka.compression.type", "none"));
    KafkaSink<String> sink =
        TestSinks.createSink(settings, topic)
            .withHeaders(
                text -> List.of(new KafkaHeader("blob", new byte[Integer.parseInt(text)])));
    List<String> sizes = List.of("900000", "0", "700000", "200");

    try (SinkWriter writer = TestSinks.openWriter(sink, TestSinks.createContext(1, 1))) {
      writer.publishChunks(List.of(TestSinks.createChunk(sink, 1, sizes)), 1);
      assertThatThrownBy(
              () ->
                  writer.publishChunks(
                      List.of(TestSinks.createChunk(sink, 1, List.of("1100000"))), 2))
          .hasMessageContaining("exceeds 1000000");
    }

    KafkaRecordDecoder<String> decoder =
        record -> Integer.toString(record.findHeader("blob").value().length);
    try (var reader =
        new TestReader(KafkaSource.ofRecords(settings, topic, String.class, decoder), 0)) {
      assertThat(reader.readValues(sizes.size())).isEqualTo(sizes);
    }
  }

  @Test
  void refusesRecordsThatKafkaCannotStore() throws IOException {
    String topic = kafka.createTopic(1, Map.of("message.timestamp.after.max.ms", "3600000"));
    KafkaSink<String> sink = TestSinks.createSink(kafka.createSettings(Map.of()), topic);
    assertThatThrownBy(() -> TestSinks.createChunk(sink.withTombstones(_ -> true), 1, List.of("a")))
        .hasMessageContaining("a tombstone needs a key");
    assertThatThrownBy(() -> TestSinks.createChunk(sink.withTimestamp(_ -> -5), 1, List.of("a")))
        .hasMessageContaining("timestamp=-5");

    byte[] chunk = TestSinks.createChunk(sink.withTimestamp(_ -> 1L << 50), 1, List.of("a b"));
    try (SinkWriter writer = TestSinks.openWriter(sink, TestSinks.createContext(1, 1))) {
      assertThatThrownBy(() -> writer.publishChunks(List.of(chunk), 1))
          .isInstanceOf(RecordRefusedException.class)
          .hasMessageContaining("INVALID_TIMESTAMP");
    }
  }

  /** The record that waits is the first of its batch, so the position follows another batch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAValidPositionWhileARecordWaitsForItsSchema(boolean wholeRecords) throws Exception {
    String topic = kafka.createTopic(1);
    try (var producer = kafka.createProducer(Map.of())) {
      for (int index = 0; index < 4; index++) {
        producer.send(new ProducerRecord<>(topic, "key", Integer.toString(index))).get();
      }
    }
    var available = new AtomicBoolean();
    SchemaDecoder<String> decoder =
        new SchemaDecoder<>() {
          @Override
          public CompletableFuture<?> requestSchema(byte[] array, int offset, int length) {
            return array[offset] < '2' || available.get()
                ? null
                : CompletableFuture.failedFuture(new IOException("injected outage"));
          }

          @Override
          public String decodeValue(byte[] array, int offset, int length) {
            assertThat(requestSchema(array, offset, length)).isNull();
            return new String(array, offset, length, UTF_8);
          }
        };
    KafkaSettings settings = kafka.createSettings(Map.of());
    KafkaSource<String> source =
        wholeRecords
            ? KafkaSource.ofRecords(
                settings, topic, String.class, each -> each.decodeValue(decoder))
            : new KafkaSource<>(settings, topic, String.class, decoder);

    try (var reader = new TestReader(source, 0);
        var repaired = new TestReader(source, 0);
        var restored = new TestReader(source)) {
      repaired.skippedOffset = 2;
      repaired.pollUntil(() -> repaired.reader.getStallCause().contains("injected outage"));
      assertThat(repaired.reader.getStallCause()).contains("partition=0 offset=3");
      reader.pollUntil(() -> reader.reader.getStallCause().contains("injected outage"));
      assertThat(reader.reader.getStallCause()).contains("partition=0 offset=2");
      assertThat(reader.nextOffsets).containsEntry(0, 2L);
      restored.restorePartition(2, reader.reader.getLogIdentity(0));
      available.set(true);

      assertThat(reader.readValues(4)).containsExactly("0", "1", "2", "3");
      assertThat(reader.reader.getStallCause()).isEmpty();
      assertThat(restored.readValues(2)).containsExactly("2", "3");
    }
  }

  private static boolean isTombstone(String text) {
    return text.length() % 5 == 0;
  }

  private static long computeTimestamp(String text) {
    return Math.floorMod(text.hashCode(), 1 << 30) * TimeUnit.SECONDS.toMillis(1);
  }

  private static List<KafkaHeader> createHeaders(String text) {
    return IntStream.range(0, text.length() % 4)
        .mapToObj(
            index ->
                index == 1 ? new KafkaHeader("empty", null) : KafkaHeader.ofText("sähkö", text))
        .toList();
  }

  private static String describeRecord(ConsumerRecord<String, String> record, long startMillis) {
    return describeParts(
        record.key(),
        record.value(),
        Stream.of(record.headers().toArray())
            .map(header -> new KafkaHeader(header.key(), header.value()))
            .toList(),
        record.timestamp(),
        startMillis);
  }

  private static String describeParts(
      String key, String value, List<KafkaHeader> headers, long timestamp, long startMillis) {
    return "%s|%s|%s|%s"
        .formatted(key, value, headers, timestamp >= startMillis ? "published" : timestamp);
  }
}
