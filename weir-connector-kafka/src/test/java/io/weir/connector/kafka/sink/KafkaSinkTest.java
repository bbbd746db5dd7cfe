package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createChunk;
import static io.weir.connector.kafka.TestSinks.createContext;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gridcheck.kafka.Polling;
import io.weir.api.connector.FencedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
final class KafkaSinkTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();
  private final List<SinkWriter> writers = new ArrayList<>();
  private String topic = kafka.createTopic(1);
  private KafkaSink<String> sink = createSink(Map.of());

  @AfterEach
  void closeWriters() {
    writers.forEach(SinkWriter::close);
  }

  /** Each partition gets more batches than a connection has requests in flight. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void publishesLargeOutputInOrderToTheDefaultPartitions(String compression) throws IOException {
    topic = kafka.createTopic(3);
    sink = createSink(Map.of("kafka.compression.type", compression));
    List<String> values =
        IntStream.range(0, 8000)
            .mapToObj(index -> "kéy" + index % 50 + " " + index + "x".repeat(index % 1200))
            .toList();
    var chunks = new ArrayList<byte[]>();
    for (int start = 0; start < 1000; start += 100) {
      chunks.add(createChunk(sink, 3, values.subList(start, start + 100)));
    }
    chunks.add(createChunk(sink, 3, values.subList(1000, values.size())));

    openWriter(1, 1).publishChunks(chunks, chunks.size());

    assertThat(
            kafka.readCommitted(topic).stream()
                .collect(
                    Collectors.groupingBy(
                        ConsumerRecord::partition,
                        Collectors.mapping(ConsumerRecord::value, Collectors.toList()))))
        .isEqualTo(
            values.stream()
                .collect(
                    Collectors.groupingBy(
                        value ->
                            BuiltInPartitioner.partitionForKey(
                                value.substring(0, value.indexOf(' ')).getBytes(UTF_8), 3))));
  }

  @Test
  void writesNullAndEmptyKeysAndEmptyValues() throws IOException {
    publishValues(openWriter(1, 1), 1, "", " b", "key c");

    assertThat(kafka.readCommitted(topic))
        .extracting(record -> record.key() + "=" + record.value())
        .containsExactly("null=", "= b", "key=key c");
  }

  @Test
  void refusesAKeyWithAnUnpairedSurrogateBeforeItIsStaged() {
    assertThat(createChunk(sink, 1, List.of("a😀 b"))).isNotEmpty();
    assertThatThrownBy(() -> createChunk(sink, 1, List.of("a\uD83D b")))
        .hasMessageContaining("unpaired surrogate U+D83D");
  }

  @Test
  void publishesTheLargestRecordAndRefusesALargerOne() throws IOException {
    topic = kafka.createTopic(1, Map.of("max.message.bytes", "1048588"));
    sink = createSink(Map.of("kafka.compression.type", "none"));
    String largest = "x".repeat(999_992);
    publishValues(openWriter(1, 1), 1, "a", largest, "b");

    assertThat(readValues()).containsExactly("a", largest, "b");
    assertThatThrownBy(() -> createChunk(sink, 1, List.of(largest + "x")))
        .hasMessageContaining("recordBytes=1000001");
  }

  /** Arroyo 224 and FLINK-34554. */
  @Test
  void reportsProgressToTheNextAttemptUnderTheSameTransactionalIds() throws IOException {
    SinkWriter first = openWriter(1, 1);
    assertThat(first.getPublishedSequence()).isZero();
    for (int sequence = 1; sequence <= 30; sequence++) {
      publishValues(first, sequence, "a");
    }
    first.confirmPublication();

    assertThat(openWriter(1, 2).getPublishedSequence()).isEqualTo(30);
    assertThat(listTransactionalIds()).hasSize(5);
    assertThat(kafka.describeTransactions(topic))
        .as("commits use no epochs")
        .extracting(TransactionDescription::producerEpoch)
        .containsOnly(1);
  }

  @Test
  void fencesAnOlderAttemptThatReopensLast() throws IOException {
    SinkWriter paused = openWriter(1, 1);
    publishValues(paused, 1, "a");
    SinkWriter replacement = openWriter(1, 2);
    publishValues(replacement, 2, "b");

    assertThatThrownBy(() -> publishValues(paused, 2, "b")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> openWriter(1, 1)).isInstanceOf(FencedException.class);
    assertThatThrownBy(() -> publishValues(replacement, 3, "c"))
        .isExactlyInstanceOf(IOException.class);
    SinkWriter reopened = openWriter(1, 2);
    assertThat(reopened.getPublishedSequence()).isEqualTo(2);
    publishValues(reopened, 3, "c");
    assertThat(readValues()).containsExactly("a", "b", "c");
  }

  @Test
  void refusesAnOlderAttemptBeforeItFencesItsSuccessor() throws IOException {
    SinkWriter replacement = openWriter(1, 2);
    publishValues(replacement, 1, "a");
    replacement.confirmPublication();
    List<byte[]> chunks = List.of(createChunk(sink, 1, List.of("b")));
    replacement.prepareChunks(chunks, 2);
    var claim =
        new ShardClaim() {
          @Override
          public void checkAttempt(SinkProgress current) throws FencedException {
            throw new FencedException("attempt=" + current.attempt());
          }

          @Override
          public long resolveSequence(@Nullable SinkProgress current, History history)
              throws FencedException {
            throw new FencedException("after the fence");
          }
        };

    assertThatThrownBy(() -> sink.claimShard(createContext(1, 1), 0, claim))
        .hasMessage("attempt=2");
    replacement.publishChunks(chunks, 2);
    assertThat(readValues()).containsExactly("a", "b");
  }

  /** Iceberg 10892. */
  @Test
  void fencesAnEarlierJobOfTheSameName() throws IOException {
    publishValues(openWriter(1, 5), 7, "a");
    publishValues(openWriter(2, 1), 1, "b");

    assertThatThrownBy(() -> openWriter(1, 6)).isInstanceOf(FencedException.class);
    assertThat(readValues()).containsExactly("a", "b");
  }

  /** FLINK-40626: a rescale moves shards whole, and each new owner opens its shard at once. */
  @Test
  void abortsTheOrphanTransactionsOfAShard() throws IOException {
    publishValues(openWriter(1, 1), 1, "a");
    String transactionalId = listTransactionalIds().getFirst();
    String progressTopic = transactionalId.substring(0, transactionalId.lastIndexOf('-'));
    var settings = Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 3_600_000);
    try (var orphan = kafka.createProducer(settings)) {
      orphan.beginTransaction();
      var _ = orphan.send(new ProducerRecord<>(topic, "orphan"));
      for (int index = 0; index < 200; index++) {
        var _ = orphan.send(new ProducerRecord<>(progressTopic, "progress", "orphan"));
      }
      orphan.flush();

      assertThat(openWriter(1, 2).getPublishedSequence()).isEqualTo(1);
      assertThat(listStates()).doesNotContain(TransactionState.ONGOING);
      assertThat(readValues()).containsExactly("a");
    }
  }

  /** FLINK-8086. */
  @Test
  void publishesAgainAfterATransactionHasExpired() throws IOException {
    sink = createSink(Map.of("kafka.transaction.timeout.ms", "1000"));
    SinkWriter expired = openWriter(1, 1);
    expired.prepareChunks(List.of(createChunk(sink, 1, List.of("a"))), 1);
    assertThat(readValues()).isEmpty();
    assertThatThrownBy(() -> publishValues(expired, 1, "a")).isExactlyInstanceOf(IOException.class);

    sink = createSink(Map.of());
    SinkWriter reopened = openWriter(1, 1);
    assertThat(reopened.getPublishedSequence()).isZero();
    publishValues(reopened, 1, "a");
    assertThat(readValues()).containsExactly("a");
  }

  @Test
  void publishesNothingOfATransactionWithARefusedBatch() throws IOException {
    topic = kafka.createTopic(1, Map.of("max.message.bytes", "1000"));
    sink = createSink(Map.of());
    SinkWriter failed = openWriter(1, 1);
    List<byte[]> chunks =
        List.of(
            createChunk(sink, 1, List.of("a")), createChunk(sink, 1, List.of("x".repeat(2000))));
    assertThatThrownBy(() -> failed.publishChunks(chunks, 2))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("MESSAGE_TOO_LARGE");

    assertThat(openWriter(1, 2).getPublishedSequence()).isZero();
    assertThat(readValues()).isEmpty();
  }

  @Test
  void abortsPreparedChunksWhenItCloses() throws IOException {
    SinkWriter writer = openWriter(1, 1);
    writer.prepareChunks(List.of(createChunk(sink, 1, List.of("a"))), 1);
    assertThat(listStates()).contains(TransactionState.ONGOING);
    writer.close();

    assertThat(listStates())
        .doesNotContain(TransactionState.ONGOING)
        .containsAnyOf(TransactionState.PREPARE_ABORT, TransactionState.COMPLETE_ABORT);
    assertThat(readValues()).isEmpty();
  }

  /** Like a dead worker's, this writer gets no further call, and has no replacement. */
  @Test
  @ExpectedFailure(
      value = "dead-worker-transaction-stays-open",
      message = "[the transaction has ended]")
  void endsTheTransactionOfADeadWriterWithinSeconds() throws IOException {
    openWriter(1, 1).prepareChunks(List.of(createChunk(sink, 1, List.of("a"))), 1);

    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(4), () -> !listStates().contains(TransactionState.ONGOING)))
        .as("the transaction has ended")
        .isTrue();
  }

  /** FLINK-40689. */
  @Test
  void survivesTheRolloverOfTheProducerEpoch() throws IOException {
    SinkWriter first = openWriter(1, 1);
    publishValues(first, 1, "1");
    long producerId = getFirstProducerId();
    raiseProducerEpoch(32_763);

    for (int attempt = 2; attempt <= 7; attempt++) {
      SinkWriter previous = writers.getLast();
      SinkWriter writer = openWriter(1, attempt);
      assertThat(writer.getPublishedSequence()).isEqualTo(attempt - 1);
      assertThatThrownBy(() -> publishValues(previous, 99, "fenced"))
          .isInstanceOf(IOException.class);
      publishValues(writer, attempt, Integer.toString(attempt));
    }

    assertThat(getFirstProducerId()).isNotEqualTo(producerId);
    assertThat(readValues()).containsExactly("1", "2", "3", "4", "5", "6", "7");
  }

  private void raiseProducerEpoch(int targetEpoch) throws IOException {
    String transactionalId = listTransactionalIds().getFirst();
    var request =
        new InitProducerIdRequest.Builder(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(60_000));
    try (var client = kafka.createClient()) {
      var coordinator = client.findCoordinator(CoordinatorType.TRANSACTION, transactionalId);
      InitProducerIdResponse response;
      do {
        response = client.sendRequest(coordinator, request);
      } while (response.data().producerEpoch() < targetEpoch);
    }
  }

  private KafkaSink<String> createSink(Map<String, String> parameters) {
    return TestSinks.createSink(kafka.createSettings(parameters), topic);
  }

  private SinkWriter openWriter(int jobSequence, int attempt) throws FencedException {
    writers.add(TestSinks.openWriter(sink, createContext(jobSequence, attempt)));
    return writers.getLast();
  }

  private void publishValues(SinkWriter writer, long sequence, String... values)
      throws IOException {
    writer.publishChunks(List.of(createChunk(sink, 1, List.of(values))), sequence);
  }

  private List<String> readValues() {
    return kafka.readCommitted(topic).stream().map(ConsumerRecord::value).toList();
  }

  private List<String> listTransactionalIds() {
    return kafka.listTransactionalIds(topic);
  }

  private List<TransactionState> listStates() {
    return kafka.describeTransactions(topic).stream().map(TransactionDescription::state).toList();
  }

  private long getFirstProducerId() {
    return kafka.describeTransactions(topic).getFirst().producerId();
  }
}
