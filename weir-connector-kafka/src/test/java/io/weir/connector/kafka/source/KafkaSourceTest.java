package io.weir.connector.kafka.source;

import static io.weir.api.connector.SourceReader.EARLIEST_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.OffsetRange;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.TestReader.Entry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
final class KafkaSourceTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();

  @ParameterizedTest
  @CsvSource({
    "none,CreateTime",
    "gzip,CreateTime",
    "snappy,CreateTime",
    "lz4,CreateTime",
    "zstd,CreateTime",
    "lz4,LogAppendTime"
  })
  void readsWhatKafkasConsumerReads(String compression, String timestampType) throws Exception {
    String topic = kafka.createTopic(3, Map.of("message.timestamp.type", timestampType));
    var random = new Random(1);
    var settings = Map.of("compression.type", compression, "batch.size", 300_000, "linger.ms", 50);
    try (var producer = kafka.createProducer(settings)) {
      for (int index = 0; index < 3000; index++) {
        var record =
            new ProducerRecord<>(
                topic,
                random.nextInt(3),
                random.nextLong(1L << random.nextInt(62)),
                createText(random, 8),
                createText(random, index % 100 == 0 ? 18 : 10));
        if (random.nextBoolean()) {
          record.headers().add("header", new byte[random.nextInt(200)]);
        }
        var _ = producer.send(record);
      }
    }
    List<Entry> expected = kafka.readCommitted(topic).stream().map(Entry::copyRecord).toList();

    try (var reader = new TestReader(createSource(topic))) {
      reader.readValues(3000);
      assertThat(sortByPartition(reader.entries)).isEqualTo(sortByPartition(expected));
      assertThat(reader.reader.getLag()).isZero();
    }
  }

  @Test
  void countsDeferredRecordsAsLagThatIsNotReadable() throws Exception {
    String topic = kafka.createTopic(1);
    long startMillis = System.currentTimeMillis();
    try (var producer =
        kafka.createProducer(Map.of("compression.type", "lz4", "linger.ms", 60_000))) {
      for (int index = 0; index < 5; index++) {
        var _ =
            producer.send(new ProducerRecord<>(topic, 0, startMillis + index, null, "v" + index));
      }
    }

    try (var reader = new TestReader(createSource(topic))) {
      reader.minDeferredTimestamp = startMillis + 2;
      reader.readValues(2);
      assertThat(reader.reader.getLag()).isEqualTo(3);
      assertThat(reader.reader.getPartitionLags()).isEqualTo(Map.of(0, 3L));
      assertThat(reader.reader.getReadableLag()).isZero();
      reader.minDeferredTimestamp = Long.MAX_VALUE;
      assertThat(reader.readValues(5)).containsExactly("v0", "v1", "v2", "v3", "v4");
      assertThat(reader.reader.getLag()).isZero();
    }
  }

  @Test
  void resumesInsideABatch() throws Exception {
    String topic = kafka.createTopic(1);
    try (var producer =
        kafka.createProducer(Map.of("compression.type", "lz4", "linger.ms", 1000))) {
      sendValues(producer, topic, 0, "a", "b", "c", "d");
    }
    try (var reader = new TestReader(createSource(topic), 2)) {
      assertThat(reader.readValues(2)).containsExactly("c", "d");
    }
  }

  @Test
  void readsABacklogOldestPartitionFirst() throws Exception {
    String topic = kafka.createTopic(2);
    try (var producer = kafka.createProducer(Map.of())) {
      for (long time = 0; time < 4000; time++) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, time, null, "x".repeat(1000)));
        var _ = producer.send(new ProducerRecord<>(topic, 1, 2000 + time, null, "x".repeat(1000)));
      }
    }
    try (var reader = new TestReader(createSource(topic), 0, 0)) {
      reader.readValues(8000);
      assertThat(reader.entries.subList(0, 2000))
          .filteredOn(entry -> entry.partition() == 1)
          .hasSizeLessThan(200);
      assertThat(reader.reader.getPartitionName(0)).isEqualTo(topic);
    }
  }

  @Test
  void leavesDeferredRecordsInKafkaAndReadsOtherPartitions() throws Exception {
    String topic = kafka.createTopic(2);
    try (var producer = kafka.createProducer(Map.of());
        var reader = new TestReader(createSource(topic), 0, 0)) {
      reader.minDeferredTimestamp = 100_000;
      for (long time = 0; time < 20_000; time++) {
        var _ =
            producer.send(new ProducerRecord<>(topic, 0, 100_000 + time, null, "x".repeat(1000)));
        var _ = producer.send(new ProducerRecord<>(topic, 1, time, null, "y"));
      }
      producer.flush();
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(1, 0L) == 20_000);
      for (int idleCount = 0; idleCount < 25; ) {
        if (!reader.reader.pollRecords(reader)) {
          idleCount++;
          Thread.sleep(20);
        }
      }

      assertThat(reader.nextOffsets.getOrDefault(0, 0L)).isLessThan(2000);
      assertThat(reader.reader.getLag()).isGreaterThan(10_000);
      assertThat(reader.reader.getReadableLag()).isZero();

      reader.minDeferredTimestamp = Long.MAX_VALUE;
      assertThat(reader.readValues(40_000)).hasSize(40_000);
    }
  }

  /** The paused partition has the older backlog, which otherwise holds the other one back. */
  @Test
  void readsOtherPartitionsWhileOneIsPaused() throws Exception {
    String topic = kafka.createTopic(2);
    try (var producer = kafka.createProducer(Map.of())) {
      for (long time = 0; time < 2000; time++) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, time, null, "x".repeat(1000)));
        var _ = producer.send(new ProducerRecord<>(topic, 1, 2000 + time, null, "x".repeat(1000)));
      }
    }
    try (var reader = new TestReader(createSource(topic), 0, 0)) {
      reader.pausedPartition = 0;
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(1, 0L) == 2000);
      assertThat(reader.nextOffsets.getOrDefault(0, 0L)).isLessThan(500);

      reader.pausedPartition = -1;
      assertThat(reader.readValues(4000)).hasSize(4000);
    }
  }

  /** brod 659. The second start lies inside an aborted transaction. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void skipsAbortedBatchesThatShareAFetchWithCommittedOnes(long startOffset) throws Exception {
    String topic = kafka.createTopic(1);
    try (var first = createTransactionalProducer();
        var second = createTransactionalProducer();
        var plain = kafka.createProducer(Map.of())) {
      first.beginTransaction();
      sendValues(first, topic, 0, "aborted");
      second.beginTransaction();
      sendValues(second, topic, 0, "a");
      sendValues(first, topic, 0, "aborted");
      sendValues(plain, topic, 0, "b");
      first.abortTransaction();
      first.beginTransaction();
      sendValues(first, topic, 0, "c");
      second.commitTransaction();
      second.beginTransaction();
      sendValues(second, topic, 0, "aborted");
      first.commitTransaction();
      second.abortTransaction();
      sendValues(plain, topic, 0, "d");
    }
    kafka.readCommitted(topic);

    try (var reader = new TestReader(createSource(topic), startOffset)) {
      assertThat(reader.readValues(4)).containsExactly("a", "b", "c", "d");
    }
  }

  /** FLINK-34470. */
  @Test
  void endsABoundedReadOfPartitionsThatEndInMarkersOrAreEmpty() throws Exception {
    String topic = kafka.createTopic(3);
    try (var producer = createTransactionalProducer()) {
      producer.beginTransaction();
      sendValues(producer, topic, 0, "a", "b");
      producer.commitTransaction();
      producer.beginTransaction();
      sendValues(producer, topic, 1, "aborted");
      producer.abortTransaction();
    }
    kafka.readCommitted(topic);

    try (var reader = new TestReader(createSource(topic).toBounded())) {
      reader.pollUntil(() -> reader.finishedPartitions.size() == 3);
      assertThat(reader.readValues(0)).containsExactly("a", "b");
      assertThat(reader.nextOffsets).isEqualTo(Map.of(0, 3L, 1, 2L, 2, 0L));
    }
  }

  @Test
  void stopsAtAnOpenTransaction() throws Exception {
    String topic = kafka.createTopic(1);
    try (var open = createTransactionalProducer();
        var plain = kafka.createProducer(Map.of());
        var bounded = new TestReader(createSource(topic).toBounded());
        var unbounded = new TestReader(createSource(topic))) {
      sendValues(plain, topic, 0, "a");
      open.beginTransaction();
      sendValues(open, topic, 0, "b");
      sendValues(plain, topic, 0, "c");

      bounded.pollUntil(() -> !bounded.finishedPartitions.isEmpty());
      assertThat(bounded.readValues(0)).containsExactly("a");
      assertThat(unbounded.readValues(1)).containsExactly("a");
      assertThat(unbounded.reader.fetchEndOffset(0).join()).isEqualTo(3);
      open.commitTransaction();
      assertThat(unbounded.readValues(3)).containsExactly("a", "b", "c");
    }
  }

  /** FLINK-38453. */
  @Test
  void readsDiscoveredPartitionsFromTheirStart() throws Exception {
    String topic = kafka.createTopic(1);
    try (var reader = new TestReader(createSource(topic), EARLIEST_OFFSET)) {
      writeValues(topic, 0, "a");
      reader.readValues(1);
      TestKafka.getResult(
          kafka.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all());
      kafka.waitForPartitions(topic, 2);
      writeValues(topic, 1, "b", "c");
      assertThat(reader.readValues(3)).containsExactly("a", "b", "c");
    }
    try (var restoredBeforeDiscovery = new TestReader(createSource(topic), 1)) {
      assertThat(restoredBeforeDiscovery.readValues(2)).containsExactly("b", "c");
    }
  }

  /** FLINK-39888. */
  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void failsOnAnOffsetOutOfRange(long offset) throws Exception {
    String topic = kafka.createTopic(1);
    writeValues(topic, 0, "a", "b", "c");
    kafka.deleteRecords(topic, 0, 2);

    try (var restored = new TestReader(createSource(topic), offset);
        var fresh = new TestReader(createSource(topic))) {
      assertThatThrownBy(() -> restored.readValues(1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("offset=%d of topic=%s partition=0 is out of range", offset, topic)
          .hasMessageContaining("startOffset=2 and endOffset=3");
      assertThat(fresh.readValues(1)).containsExactly("c");
    }
  }

  @Test
  void detectsRetentionBeforeTheFirstRead() throws Exception {
    String topic = kafka.createTopic(1);
    writeValues(topic, 0, "a", "b", "c");
    kafka.deleteRecords(topic, 0, 1);
    KafkaSource<String> source = createSource(topic);
    String storedIdentity;
    try (var reader =
        restoreReader(
            topic, EARLIEST_OFFSET, source.fetchInitialIdentities().firstEntry().getValue())) {
      storedIdentity = reader.reader.getLogIdentity(0);
      assertThat(reader.readValues(2)).containsExactly("b", "c");
    }
    kafka.deleteRecords(topic, 0, 2);

    for (String identity : List.of(storedIdentity, source.createStartIdentity(0))) {
      try (var reader = restoreReader(topic, EARLIEST_OFFSET, identity)) {
        assertThatThrownBy(() -> reader.readValues(1))
            .isInstanceOf(InvalidPositionException.class)
            .hasMessageContaining("removed unread records");
      }
    }
  }

  @Test
  void continuesAfterABrokerRestartOnlyIfNoReadRecordWasLost() throws Exception {
    String topic = kafka.createTopic(1);
    writeValues(topic, 0, "a");
    long retainedBytes = Files.size(kafka.findSegment(topic));
    String retainedIdentity = readIdentity(topic, 1);
    writeValues(topic, 0, "lost", "lost");
    String lostIdentity = readIdentity(topic, 3);
    try (var running = new TestReader(createSource(topic), 0)) {
      running.readValues(3);
      kafka.stopBroker(1);
      try (var segment = FileChannel.open(kafka.findSegment(topic), StandardOpenOption.WRITE)) {
        segment.truncate(retainedBytes);
      } finally {
        kafka.startBroker(1);
      }
      writeValues(topic, 0, "b", "c", "d");
      assertThatThrownBy(() -> running.readValues(4)).hasMessageContaining("truncated");
    }

    try (var lost = restoreReader(topic, 3, lostIdentity);
        var retained = restoreReader(topic, 1, retainedIdentity)) {
      assertThatThrownBy(() -> lost.readValues(1))
          .isInstanceOf(InvalidPositionException.class)
          .hasMessageContaining("diverges at or before offset=1");
      assertThat(retained.readValues(3)).containsExactly("b", "c", "d");
    }
  }

  /** As after the restore of a whole cluster from a backup, which repeats leader epochs. */
  @Test
  void refusesAnotherBatchWithTheSameTopicIdAndEpoch() throws Exception {
    String original = kafka.createTopic(1);
    writeValues(original, 0, "lost");
    String topic = kafka.createTopic(1);
    writeValues(topic, 0, "a");
    writeValues(topic, 0, "b");
    var identity =
        new PartitionIdentity(
            PartitionIdentity.parseText(readIdentity(topic, 2)).topicId(),
            -1,
            PartitionIdentity.parseText(readIdentity(original, 1)).lastBatch(),
            null,
            null,
            -1,
            null);

    try (var reader = restoreReader(topic, 1, identity.formatText())) {
      assertThatThrownBy(() -> reader.readValues(1)).hasMessageContaining("written again");
    }
  }

  @Test
  void continuesAtTheStartOfTheLog() throws Exception {
    String topic = kafka.createTopic(1);
    writeValues(topic, 0, "a", "b");
    String identity = readIdentity(topic, 2);
    kafka.deleteRecords(topic, 0, 2);
    writeValues(topic, 0, "c");

    try (var reader = restoreReader(topic, 2, identity)) {
      assertThat(reader.readValues(1)).containsExactly("c");
    }
    assertThat(createSource(topic).fetchOffsetRange(0)).contains(new OffsetRange(2, 3));
  }

  @Test
  void commitsOnlyAcknowledgedOffsets() throws Exception {
    String topic = kafka.createTopic(1);
    writeValues(topic, 0, "a", "b", "c");
    try (var reader = new TestReader(createSource(topic))) {
      reader.readValues(3);
      assertThat(fetchCommittedOffset(topic)).isEqualTo(-1);
      reader.reader.acknowledgeOffsets(Map.of(0, 1L));
      TestKafka.waitUntil("offset 1", () -> fetchCommittedOffset(topic) == 1);
      reader.reader.acknowledgeOffsets(Map.of(0, 2L));
    }
    TestKafka.waitUntil("offset 2 after closing", () -> fetchCommittedOffset(topic) == 2);
  }

  @Test
  void refusesARecordAboveTheSizeLimit() throws Exception {
    String topic = kafka.createTopic(1);
    var settings = Map.of("compression.type", "lz4", "max.request.size", 20_000_000);
    try (var producer = kafka.createProducer(settings)) {
      sendValues(producer, topic, 0, "x".repeat(17_000_000));
    }
    try (var reader = new TestReader(createSource(topic))) {
      assertThatThrownBy(() -> reader.readValues(1))
          .hasMessageContaining("partition=0 offset=0")
          .hasMessageContaining("exceeds 16777216");
    }
  }

  @Test
  void namesAMissingTopic() {
    assertThatThrownBy(createSource("missing")::fetchPartitionCount)
        .hasMessageContaining("cannot find topic missing");
  }

  private String readIdentity(String topic, int recordCount) throws Exception {
    try (var reader = new TestReader(createSource(topic), 0)) {
      reader.readValues(recordCount);
      return reader.reader.getLogIdentity(0);
    }
  }

  private TestReader restoreReader(String topic, long offset, String identity) throws IOException {
    var reader = new TestReader(createSource(topic));
    reader.restorePartition(offset, identity);
    return reader;
  }

  private KafkaSource<String> createSource(String topic) {
    return TestReader.createSource(kafka.createSettings(Map.of()), topic);
  }

  private Producer<String, String> createTransactionalProducer() {
    return kafka.createProducer(Map.of("transactional.id", UUID.randomUUID().toString()));
  }

  private long fetchCommittedOffset(String topic) {
    OffsetAndMetadata committed =
        TestKafka.getResult(
                kafka
                    .admin
                    .listConsumerGroupOffsets("weir-" + TestReader.JOB_NAME)
                    .partitionsToOffsetAndMetadata())
            .get(new TopicPartition(topic, 0));
    return committed == null ? -1 : committed.offset();
  }

  private void writeValues(String topic, int partition, String... values) {
    try (var producer = kafka.createProducer(Map.of())) {
      sendValues(producer, topic, partition, values);
    }
  }

  private static void sendValues(
      Producer<String, String> producer, String topic, int partition, String... values) {
    for (String value : values) {
      var _ = producer.send(new ProducerRecord<>(topic, partition, null, value));
    }
    producer.flush();
  }

  /** Returns null, or text of random length that is compressible or not. */
  private static String createText(Random random, int maxLengthBits) {
    var bytes = new byte[random.nextInt(1 << maxLengthBits) >> (random.nextInt(4) * 3)];
    if (random.nextBoolean()) {
      random.nextBytes(bytes);
    }
    return random.nextInt(10) == 0 ? null : HexFormat.of().formatHex(bytes);
  }

  private static List<Entry> sortByPartition(List<Entry> entries) {
    return entries.stream().sorted(Comparator.comparingInt(Entry::partition)).toList();
  }
}
