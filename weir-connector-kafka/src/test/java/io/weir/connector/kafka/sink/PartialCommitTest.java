package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.FencedException;
import io.weir.api.connector.PipelinedWriter;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Recovers without the failed writer's memory from transactions that are committed in only some
 * partitions. A set of partitions is written as their indexes, with {@code P} for the progress.
 */
@Timeout(180)
@Tag("process")
final class PartialCommitTest {
  private static final int PARTITION_COUNT = 3;
  private static final String FOREIGN_VALUE = "foreign";

  /** By partition, one of its keys. */
  private static final List<String> KEYS =
      IntStream.range(0, PARTITION_COUNT).mapToObj(PartialCommitTest::findKey).toList();

  private static TestKafka kafka;

  private final List<SinkWriter> writers = new ArrayList<>();
  private String topic = kafka.createTopic(PARTITION_COUNT);
  private int attempt;
  private boolean ownTimestamps;

  @BeforeAll
  static void startBroker() throws IOException {
    kafka = new TestKafka(1, _ -> Map.of("log.cleaner.backoff.ms", "50"));
  }

  @AfterAll
  static void stopBroker() throws IOException {
    kafka.close();
  }

  @AfterEach
  void closeWriters() {
    writers.forEach(SinkWriter::close);
  }

  @ParameterizedTest
  @CsvSource({"'', 1", "P, 1", "P02, 1", "1, 1", "012, 1", "P012, 7"})
  void publishesOnlyTheMissingRecords(String committed, long expectedSequence) throws IOException {
    commitPartially(committed);

    assertThat(openWriter().getPublishedSequence()).isEqualTo(expectedSequence);
    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"P0", "12"})
  void recoversAfterTheTransactionHasExpired(String committed) throws IOException {
    commitPartially(committed);
    // The coordinator aborts an expired transaction in the same way, with a new producer epoch.
    TestKafka.getResult(kafka.admin.fenceProducers(kafka.listTransactionalIds(topic)).all());

    assertRecovery();
  }

  /** The commit reaches the partitions that have no abort marker, while chunk 8 is written. */
  @ParameterizedTest
  @ValueSource(strings = {"P", "P1", "02"})
  void recoversATransactionThatTheNextOneOverlaps(String aborted) throws IOException {
    PipelinedWriter writer = openWriter();
    writer.prepareChunks(createChunks(0, 7), 7);
    TestMarkers.writeMarkers(kafka, topic, false, parsePartitions(aborted));
    writer.announceChunk(createChunks(7, 8).getFirst(), 8);
    writer.publishChunks(createChunks(0, 7), 7);
    writer.prepareChunks(createChunks(7, 8), 8);

    assertRecovery();
  }

  /** A repair is itself committed partially, and may have fewer chunks than the original. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void publishesEachRecordOnceThroughConsecutivePartialCommits(long seed) throws IOException {
    var random = new Random(seed);
    long maxSequence = 0;
    for (int round = 0; round < 15; round++) {
      SinkWriter writer = openWriter();
      long sequence = writer.getPublishedSequence();
      while (random.nextInt(3) == 0) {
        writer.publishChunks(createChunks(sequence, sequence + 1), sequence + 1);
        sequence++;
      }
      long lastSequence = sequence + 1 + random.nextInt(6);
      writer.prepareChunks(createChunks(sequence, lastSequence), lastSequence);
      String committed =
          Stream.of("P", "0", "1", "2")
              .filter(_ -> random.nextBoolean())
              .collect(Collectors.joining());
      TestMarkers.writeMarkers(kafka, topic, true, parsePartitions(committed));
      maxSequence = Math.max(maxSequence, lastSequence);
    }

    assertPublication(openWriter(), maxSequence);
  }

  @ParameterizedTest
  @CsvSource({"CreateTime, P1", "CreateTime, 0", "LogAppendTime, 0"})
  void readsPastTheOpenTransactionOfAnotherProducer(String timestampType, String committed)
      throws IOException {
    topic = kafka.createTopic(PARTITION_COUNT, Map.of("message.timestamp.type", timestampType));
    SinkWriter writer = openWriter();
    try (var producer = kafka.createProducer(Map.of("transactional.id", FOREIGN_VALUE))) {
      producer.beginTransaction();
      for (int index = 0; index <= OutputLog.MAX_UNINDEXED_OFFSET_COUNT; index++) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, null, FOREIGN_VALUE));
      }
      producer.flush();
      writer.prepareChunks(createChunks(0, 7), 7);
      TestMarkers.writeMarkers(kafka, topic, true, parsePartitions(committed));
      writer = openWriter();
      producer.commitTransaction();
    }

    assertPublication(writer, 9);
  }

  /** The broker's time index has these records before the transaction's start. */
  @Test
  void findsRecordsWithTheirOwnTimestampsBehindOtherRecords() throws IOException {
    topic = kafka.createTopic(PARTITION_COUNT, Map.of("retention.ms", "-1"));
    ownTimestamps = true;
    SinkWriter writer = openWriter();
    writer.prepareChunks(createChunks(0, 7), 7);
    TestMarkers.writeMarkers(kafka, topic, true, parsePartitions("0"));
    try (var producer = kafka.createProducer(Map.of())) {
      for (int index = 0; index <= OutputLog.MAX_UNINDEXED_OFFSET_COUNT; index++) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, null, FOREIGN_VALUE));
      }
    }

    assertPublication(openWriter(), 9);
  }

  @Test
  void recoversAfterCompactionHasRemovedTheAbortedRecords() throws IOException {
    topic =
        kafka.createTopic(
            PARTITION_COUNT,
            Map.of(
                "cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    openWriter().prepareChunks(createChunks(0, 1), 1);
    TestMarkers.writeMarkers(kafka, topic, true, parsePartitions("P"));
    closeWriters();
    try (var producer = kafka.createProducer(Map.of())) {
      TestKafka.waitUntil(
          "the compaction",
          () -> {
            var _ = producer.send(new ProducerRecord<>(topic, 0, FOREIGN_VALUE, FOREIGN_VALUE));
            producer.flush();
            return isOffsetZeroEmpty();
          });
    }

    assertPublication(openWriter(), 1);
  }

  @Test
  void stopsUntilAResetIfRetentionHasRemovedAnOutcome() throws IOException {
    commitPartially("P0");
    closeWriters();
    kafka.readCommitted(topic);
    kafka.deleteRecords(topic, 2, -1);

    assertThatThrownBy(this::openWriter)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("{0=COMMITTED, 1=ABORTED, 2=REMOVED}", "reset-sink");
    var reset =
        new ShardClaim() {
          @Override
          public long resolveSequence(@Nullable SinkProgress current, History history) {
            return current.sequence();
          }

          @Override
          public boolean isReset() {
            return true;
          }
        };
    assertPublication(claimShard(1, reset), 9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P", "012"})
  void stopsIfRetentionHasRemovedAllOutcomesOfAnUnconfirmedPublication(String committed)
      throws IOException {
    commitPartially(committed);
    closeWriters();
    kafka.readCommitted(topic);
    IntStream.range(0, PARTITION_COUNT).forEach(each -> kafka.deleteRecords(topic, each, -1));

    assertThatThrownBy(() -> claimShard(1, createUnconfirmedClaim()))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("{0=REMOVED, 1=REMOVED, 2=REMOVED}", "reset-sink");
    assertThat(openWriter().getPublishedSequence()).isEqualTo(committed.equals("P") ? 7 : 1);
  }

  @ParameterizedTest
  @CsvSource({"'', 1", "P012, 7"})
  void continuesIfRetentionHasRemovedOnlyEarlierRecords(String committed, long expectedSequence)
      throws IOException {
    commitPartially(committed);
    closeWriters();
    kafka.readCommitted(topic);
    kafka.deleteRecords(topic, 0, 2);

    assertThat(claimShard(1, createUnconfirmedClaim()).getPublishedSequence())
        .isEqualTo(expectedSequence);
  }

  @Test
  void opensOnATopicThatWasRecreatedWithFewerPartitions() throws IOException {
    commitPartially("");
    closeWriters();
    kafka.deleteTopic(topic);
    TestKafka.getResult(kafka.admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all());
    kafka.waitForPartitions(topic, 1);

    SinkWriter writer = openWriter();
    assertThatThrownBy(() -> writer.publishChunks(createChunks(1, 2), 2))
        .hasMessageContainingAll("lacks partition=1", "add partitions");
  }

  @Test
  void passesTheMissingRecordsToAJobFromASavepoint() throws IOException {
    commitPartially("1");
    SinkWriter writer = claimShard(2, (current, _) -> current.sequence() - 1);

    assertThat(writer.getPublishedSequence()).isZero();
    writer.publishChunks(createChunks(1, 10), 9);
    assertOutput(10);
  }

  @Test
  void omitsNoRecordOfAnUnrelatedJob() throws IOException {
    commitPartially("01");
    closeWriters();
    int recordCount = kafka.readCommitted(topic).size();
    try (SinkWriter writer = TestSinks.openWriter(createSink(), createContext(2, 1))) {
      writer.publishChunks(createChunks(0, 7), 7);
    }

    assertThat(kafka.readCommitted(topic)).hasSize(recordCount + createValues(0, 7).size());
  }

  @Test
  void fencesTheAttemptBeforeAPartialCommit() throws IOException {
    openWriter();
    openWriter().prepareChunks(createChunks(0, 7), 7);
    TestMarkers.writeMarkers(kafka, topic, true, parsePartitions("0"));

    assertThatThrownBy(() -> TestSinks.openWriter(createSink(), createContext(1, 1)))
        .isInstanceOf(FencedException.class);
    assertRecovery();
  }

  @Test
  void continuesAfterAProgressRecordOfVersion1() throws IOException {
    openWriter().publishChunks(createChunks(0, 3), 3);
    closeWriters();
    TopicPartition progress = TestMarkers.getProgressPartition(topic);
    String value =
        "{\"format_version\":1,\"job_id\":\"job-1\",\"job_sequence\":1,\"attempt\":1,\"sequence\":3}";
    try (var producer = kafka.createProducer(Map.of("transactional.id", progress.toString()))) {
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>(progress.topic(), "progress-1", value));
      producer.commitTransaction();
    }
    openWriter().prepareChunks(createChunks(3, 7), 7);
    TestMarkers.writeMarkers(kafka, topic, true, parsePartitions("2"));

    assertRecovery();
  }

  /** Publishes chunk 1, and commits the chunks up to 7 in the {@code committed} partitions. */
  private void commitPartially(String committed) throws IOException {
    SinkWriter writer = openWriter();
    writer.publishChunks(createChunks(0, 1), 1);
    writer.prepareChunks(createChunks(1, 7), 7);
    TestMarkers.writeMarkers(kafka, topic, true, parsePartitions(committed));
  }

  private static ShardClaim createUnconfirmedClaim() {
    return new ShardClaim() {
      @Override
      public long resolveSequence(@Nullable SinkProgress current, History history) {
        return current.sequence();
      }

      @Override
      public boolean isPublicationUnconfirmed(SinkProgress progress) {
        return progress.sequence() > 1;
      }
    };
  }

  private Predicate<TopicPartition> parsePartitions(String text) {
    return each -> text.contains(each.topic().equals(topic) ? "" + each.partition() : "P");
  }

  private KafkaSink<String> createSink() {
    KafkaSink<String> sink = TestSinks.createSink(kafka.createSettings(Map.of()), topic);
    return ownTimestamps ? sink.withTimestamp(_ -> 1000) : sink;
  }

  private PipelinedWriter openWriter() throws IOException {
    writers.add(TestSinks.openWriter(createSink(), createContext(1, ++attempt)));
    return (PipelinedWriter) writers.getLast();
  }

  private SinkWriter claimShard(int jobSequence, ShardClaim claim) throws IOException {
    var context = createContext(jobSequence, ++attempt);
    writers.add(TestSinks.retryOpening(() -> createSink().claimShard(context, 0, claim)));
    return writers.getLast();
  }

  /** The broker can end the connection while the compaction replaces the fetched segment. */
  private boolean isOffsetZeroEmpty() {
    var records = new ArrayList<Object>();
    try (var client = kafka.createClient()) {
      new LogScanner(client, TopicDefinition.fetchDefinition(client, topic))
          .scanBatches(
              Map.of(0, 0L),
              Map.of(0, 1L),
              (_, batch) -> {
                batch.forEach(records::add);
                return false;
              });
    } catch (IOException _) {
      return false;
    }
    return records.isEmpty();
  }

  private void assertRecovery() throws IOException {
    assertPublication(openWriter(), 9);
  }

  private void assertPublication(SinkWriter writer, long lastSequence) throws IOException {
    writer.publishChunks(createChunks(writer.getPublishedSequence(), lastSequence), lastSequence);
    assertOutput(lastSequence);
  }

  private void assertOutput(long lastSequence) {
    Stream<String> values =
        kafka.readCommitted(topic).stream()
            .map(ConsumerRecord::value)
            .filter(value -> !value.equals(FOREIGN_VALUE));
    assertThat(groupByKey(values)).isEqualTo(groupByKey(createValues(0, lastSequence).stream()));
  }

  private List<byte[]> createChunks(long afterSequence, long lastSequence) {
    KafkaSink<String> sink = createSink();
    return LongStream.range(afterSequence, lastSequence)
        .mapToObj(
            each -> TestSinks.createChunk(sink, PARTITION_COUNT, createValues(each, each + 1)))
        .toList();
  }

  /** Consecutive chunks have records for each nonempty subset of the partitions in turn. */
  private static List<String> createValues(long afterSequence, long lastSequence) {
    var values = new ArrayList<String>();
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      long partitionMask = 1 + (sequence - 1) % ((1 << PARTITION_COUNT) - 1);
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        if ((partitionMask & (1L << partition)) != 0) {
          values.add(KEYS.get(partition) + " " + sequence);
        }
      }
    }
    return values;
  }

  private static Map<String, List<String>> groupByKey(Stream<String> values) {
    return values.collect(Collectors.groupingBy(value -> value.substring(0, value.indexOf(' '))));
  }

  private static String findKey(int partition) {
    for (int index = 0; ; index++) {
      String key = "key" + index;
      byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
      if (BuiltInPartitioner.partitionForKey(bytes, PARTITION_COUNT) == partition) {
        return key;
      }
    }
  }
}
