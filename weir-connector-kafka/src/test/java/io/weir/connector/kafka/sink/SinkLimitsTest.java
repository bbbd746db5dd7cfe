package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createChunk;
import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Publishes under a topic's size limit and a client's quota. */
@Timeout(120)
@Tag("process")
final class SinkLimitsTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private static final int MAX_FAILURE_COUNT = 12;

  private final TestKafka kafka = BROKER.getKafka();
  private String topic;
  private KafkaSink<String> sink;

  @Test
  void splitsBatchesAboveTheLimitOfTheTopic() throws IOException {
    createSink(Map.of("max.message.bytes", "20000"), Map.of());

    assertThat(publishWithRetries(createValues(3000), 1000)).as("failureCount").isZero();
  }

  @Test
  void splitsBatchesThatExceedTheLimitOnceTheBrokerDecompressesThem() throws IOException {
    createSink(Map.of("max.message.bytes", "100000", "compression.type", "uncompressed"), Map.of());

    publishWithRetries(
        createValues(300).stream().map(value -> value + "x".repeat(1000)).toList(), 300);
  }

  /** The throttle outlasts the connection timeout, and the backlog the transaction timeout. */
  @Test
  void dividesABacklogUnderAQuota() throws IOException {
    createSink(
        Map.of(),
        Map.of(
            "kafka.client.id",
            createQuota("backlog", 100_000),
            "kafka.compression.type",
            "lz4",
            "kafka.socket.connection.setup.timeout.ms",
            "500",
            "kafka.transaction.timeout.ms",
            "1000"));

    publishWithRetries(createValues(6500), 500);
  }

  /** The first publications raise the size of a write to its maximum. */
  @Test
  void endsAStreamedTransactionOnceItIsThrottled() throws IOException {
    createSink(
        Map.of(),
        Map.of(
            "kafka.client.id", createQuota("stream", 390_000), "kafka.compression.type", "none"));
    List<String> values = createValues(22_000);
    List<byte[]> chunks = createChunks(values, 400);
    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
      for (int sequence = 1; sequence <= 3; sequence++) {
        writer.publishChunks(chunks.subList(sequence - 1, sequence), sequence);
      }
      writer.publishChunks(chunks.subList(3, chunks.size()), chunks.size());
    }

    assertThat(readValues()).isEqualTo(values);
  }

  @Test
  void raisesATimeoutThatOneThrottledChunkExceeds() throws IOException {
    createSink(
        Map.of("max.message.bytes", "100000"),
        Map.of(
            "kafka.client.id",
            createQuota("chunk", 14_000),
            "kafka.compression.type",
            "lz4",
            "kafka.transaction.timeout.ms",
            "500"));
    byte[] chunk = createChunk(sink, 1, createValues(1200));

    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
      assertThatThrownBy(() -> writer.publishChunks(List.of(chunk), 1))
          .isExactlyInstanceOf(IOException.class);
    }
    TestSinks.openWriter(sink, createContext(1, 1)).close();

    assertThat(kafka.describeTransactions(topic))
        .isNotEmpty()
        .allMatch(transaction -> transaction.transactionTimeoutMs() == 1000);
  }

  @Test
  void divertsOnlyTheRefusedRecords() throws IOException {
    createSink(Map.of("max.message.bytes", "1000", "cleanup.policy", "compact"), Map.of());
    String oversized = TestSinks.createRandomValue(new Random(1), 2000);
    byte[] chunk = createChunk(sink, 1, List.of("no-key", "a 1", "b 2", oversized, "c 3"));
    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
      assertThatThrownBy(() -> writer.publishChunks(List.of(chunk), 1))
          .isInstanceOf(RecordRefusedException.class);
    }

    var refused = new ArrayList<RefusedRecord>();
    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
      writer.publishAcceptedRecords(chunk, 1, refused::addAll);
      writer.publishChunks(List.of(createChunk(sink, 1, List.of("d 4"))), 2);
    }

    assertThat(readValues()).containsExactly("a 1", "b 2", "c 3", "d 4");
    assertThat(refused).hasSize(2);
    assertThat(refused.getFirst().content()).contains("\"value\":\"no-key\"");
    assertThat(refused.getFirst().reason()).contains("INVALID_RECORD");
    assertThat(refused.getLast().content()).contains(oversized);
    assertThat(refused.getLast().reason()).contains("MESSAGE_TOO_LARGE");
  }

  /** Retries as the runtime does, checks the output, and returns the number of failures. */
  private int publishWithRetries(List<String> values, int recordsPerChunk) throws IOException {
    List<byte[]> chunks = createChunks(values, recordsPerChunk);
    for (int failureCount = 0; ; failureCount++) {
      try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
        writer.publishChunks(
            chunks.subList((int) writer.getPublishedSequence(), chunks.size()), chunks.size());
        assertThat(readValues()).isEqualTo(values);
        return failureCount;
      } catch (IOException exception) {
        assertThat(failureCount).as(exception::toString).isLessThan(MAX_FAILURE_COUNT);
      }
    }
  }

  private List<byte[]> createChunks(List<String> values, int recordsPerChunk) {
    return values.stream()
        .gather(Gatherers.windowFixed(recordsPerChunk))
        .map(window -> createChunk(sink, 1, window))
        .toList();
  }

  private void createSink(Map<String, String> configuration, Map<String, String> parameters) {
    topic = kafka.createTopic(1, configuration);
    sink = TestSinks.createSink(kafka.createSettings(parameters), topic);
  }

  /** Returns {@code clientId}. */
  private String createQuota(String clientId, double bytesPerSecond) {
    var quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId)),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond)));
    TestKafka.getResult(kafka.admin.alterClientQuotas(List.of(quota)).all());
    return clientId;
  }

  private List<String> readValues() {
    return kafka.readCommitted(topic).stream().map(ConsumerRecord::value).toList();
  }

  private static List<String> createValues(int count) {
    var random = new Random(1);
    return Stream.generate(() -> TestSinks.createRandomValue(random, 200)).limit(count).toList();
  }
}
