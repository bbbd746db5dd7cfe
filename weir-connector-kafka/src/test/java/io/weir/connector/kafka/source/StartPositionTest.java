package io.weir.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.StartPosition;
import io.weir.api.io.MalformedRecordException;
import io.weir.connector.kafka.KafkaRecord;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resolves starts in a topic whose timestamps are out of order, and whose partition 2 is empty. */
@Tag("process")
final class StartPositionTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();
  private final String topic = kafka.createTopic(3, Map.of("retention.ms", "-1"));
  private final KafkaSource<Long> source =
      new KafkaSource<>(
          kafka.createSettings(Map.of()), topic, Long.class, StartPositionTest::decodeTime);

  @BeforeEach
  void writeRecords() {
    appendRecords(0, 1000, 4000, 2000, 6000);
    appendRecords(1, 1500, 2500);
  }

  @Test
  void resolvesEachKindOfPosition() throws IOException {
    assertThat(resolveOffsets("earliest")).containsExactly(0L, 0L, 0L);
    assertThat(resolveOffsets("latest")).containsExactly(4L, 2L, 0L);
    assertThat(resolveOffsets("1970-01-01T02:00:03+02:00")).containsExactly(1L, 2L, 0L);
    assertThat(resolveOffsets("offsets:0=3, 1=0, 2=0")).containsExactly(3L, 0L, 0L);
    commitOffset(0, 2);
    assertThatThrownBy(() -> resolveOffsets("group:" + topic))
        .hasMessageContaining("has offsets for partitions=[0, 2]");
    commitOffset(1, 1);
    assertThat(resolveOffsets("group:" + topic)).containsExactly(2L, 1L, 0L);
  }

  @Test
  void refusesAPositionThatTheLogLacks() {
    kafka.deleteRecords(topic, 0, 2);

    assertThatThrownBy(() -> resolveOffsets("group:unknown"))
        .hasMessageContaining("group=unknown has committed no offset");
    assertThatThrownBy(() -> resolveOffsets("offsets:0=2"))
        .hasMessageContaining("partitionCount=3");
    assertThatThrownBy(() -> resolveOffsets("offsets:0=1,1=0,2=0"))
        .hasMessageContaining("offset=1", "startOffset=2");
    assertThatThrownBy(() -> resolveOffsets("offsets:0=2,1=3,2=0"))
        .hasMessageContaining("offset=3", "endOffset=2");
    assertThatThrownBy(() -> resolveOffsets("2027-01-31 12:00")).hasMessageContaining("such as");
  }

  @Test
  void startsBeforeAnOpenTransaction() throws IOException {
    try (var producer = kafka.createProducer(Map.of("transactional.id", topic))) {
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>(topic, 1, 3000L, null, "3000"));
      var _ = producer.send(new ProducerRecord<>(topic, 1, 9000L, null, "9000"));
      producer.flush();

      assertThat(resolveOffsets("latest")).containsExactly(4L, 2L, 0L);
      assertThat(resolveOffsets("1970-01-01T00:00:08Z")).containsExactly(4L, 2L, 0L);
      producer.abortTransaction();
    }
  }

  /** Markers have the broker's time, which is far ahead of these timestamps. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void startsAtTheFirstCommittedRecordOfATime(long seed) throws IOException {
    var random = new Random(seed);
    try (var first = kafka.createProducer(Map.of("transactional.id", topic + "-1"));
        var second = kafka.createProducer(Map.of("transactional.id", topic + "-2"))) {
      var producers = List.of(first, second);
      producers.forEach(KafkaProducer::beginTransaction);
      for (long time = 10_000; time < 16_000; time += 100) {
        var producer = producers.get(random.nextInt(2));
        long timestamp = time + random.nextInt(500);
        var _ = producer.send(new ProducerRecord<>(topic, 2, timestamp, null, "" + timestamp));
        if (random.nextInt(3) > 0) {
          producer.flush();
        }
        if (random.nextInt(4) == 0) {
          producer.flush();
          if (random.nextBoolean()) {
            producer.commitTransaction();
          } else {
            producer.abortTransaction();
          }
          producer.beginTransaction();
        }
      }
      producers.forEach(KafkaProducer::commitTransaction);
    }
    appendRecords(2, 17_000);
    var committed =
        kafka.readCommitted(topic).stream().filter(record -> record.partition() == 2).toList();

    for (long time = 10_000; time <= 17_000; time += 500) {
      long minTimestamp = time;
      long expectedOffset =
          committed.stream()
              .filter(record -> record.timestamp() >= minTimestamp)
              .findFirst()
              .orElseThrow()
              .offset();
      List<Long> offsets = resolveOffsets(Instant.ofEpochMilli(time).toString());

      assertThat(offsets.get(2)).as("time=%d", time).isEqualTo(expectedOffset);
      assertThat(source.fetchMaxSkippedTime(offsets, null, 0))
          .as("time=%d", time)
          .isBetween(
              committed.stream()
                  .filter(record -> record.offset() < expectedOffset)
                  .mapToLong(ConsumerRecord::timestamp)
                  .reduce(6000, Math::max),
              16_500L);
    }
  }

  @Test
  void boundsRemovedRecordsByTheFirstCommittedOne() throws IOException {
    appendRecords(2, 5000);
    try (var producer = kafka.createProducer(Map.of("transactional.id", topic))) {
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>(topic, 2, 100L, null, "100"));
      producer.flush();
      producer.abortTransaction();
    }
    appendRecords(2, 5001);
    assertThat(kafka.readCommitted(topic)).hasSize(8);
    kafka.deleteRecords(topic, 2, 1);

    assertThat(source.fetchMaxSkippedTime(List.of(0L, 0L, 1L), null, 0)).isEqualTo(5001);
  }

  @Test
  void knowsNoBoundIfASkippedRecordFailsItsDecoder() throws IOException {
    try (var producer = kafka.createProducer(Map.of())) {
      var _ = producer.send(new ProducerRecord<>(topic, 2, 7000L, null, "no number"));
    }

    assertThat(source.fetchMaxSkippedTime(List.of(0L, 0L, 1L), time -> time, 0))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void findsTheLatestSkippedTime() throws IOException {
    assertThat(source.fetchMaxSkippedTime(List.of(0L, 0L, 0L), null, 0)).isEqualTo(Long.MIN_VALUE);
    assertThat(source.fetchMaxSkippedTime(List.of(1L, 1L, 0L), null, 0)).isEqualTo(1500);
    assertThat(source.fetchMaxSkippedTime(List.of(3L, 2L, 0L), null, 0)).isEqualTo(4000);
    assertThat(source.fetchMaxSkippedTime(List.of(3L, 2L, 0L), time -> -time, 0)).isEqualTo(-1000);

    kafka.deleteRecords(topic, 1, 1);
    assertThat(source.fetchMaxSkippedTime(List.of(0L, 1L, 0L), null, 0)).isEqualTo(2500);

    appendRecords(2, Instant.now().plus(Duration.ofMinutes(1)).toEpochMilli());
    assertThat(source.fetchMaxSkippedTime(List.of(0L, 1L, 1L), time -> time * 2, 0))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void findsATimeThatIsAheadOfManyLaterRecords() throws IOException {
    appendRecords(2, 90_000);
    appendRecords(2, LongStream.range(0, 1500).toArray());

    assertThat(source.fetchMaxSkippedTime(List.of(0L, 0L, 1501L), time -> time, 10))
        .isEqualTo(90_000);
  }

  @Test
  void boundsRemovedRecordsByTheFirstRetainedOneAndTheLateness() throws IOException {
    kafka.deleteRecords(topic, 0, 2);

    assertThat(source.fetchMaxSkippedTime(List.of(2L, 0L, 0L), null, 2000)).isEqualTo(4000);
    assertThat(source.fetchMaxSkippedTime(List.of(3L, 0L, 0L), time -> time, 2000)).isEqualTo(4000);
  }

  @Test
  void includesTheTombstonesThatARecordDecoderSees() throws IOException {
    try (var producer = kafka.createProducer(Map.of())) {
      var _ = producer.send(new ProducerRecord<String, String>(topic, 2, 7000L, "key", null));
    }
    var records =
        KafkaSource.ofRecords(
            kafka.createSettings(Map.of()), topic, Long.class, KafkaRecord::getTimestamp);

    assertThat(records.fetchMaxSkippedTime(List.of(0L, 0L, 1L), time -> time, 0)).isEqualTo(7000);
  }

  @Test
  void knowsNoBoundIfTheSkippedValuesExceedTheScanLimit() throws IOException {
    String value = "0".repeat(1_000_000);
    try (var producer = kafka.createProducer(Map.of("compression.type", "none"))) {
      for (int index = 0; index < 140; index++) {
        var _ = producer.send(new ProducerRecord<>(topic, 2, 7000L, null, value));
      }
    }
    List<Long> offsets = List.of(0L, 0L, 140L);

    assertThat(source.fetchMaxSkippedTime(offsets, time -> time, 0)).isEqualTo(Long.MAX_VALUE);
    assertThat(source.fetchMaxSkippedTime(offsets, null, 0)).isEqualTo(7000);
  }

  @Test
  void scansEachSkippedTimeOnceAmongRecordsThatFailTheDecoder() {
    appendRecords(2, LongStream.range(10_000, 10_600).toArray());
    kafka.deleteRecords(topic, 2, 7);
    ToLongFunction<Long> timeFunction =
        time -> {
          if (time == 10_300) {
            throw new IllegalStateException("injected failure");
          }
          return time;
        };

    var expected = new ArrayList<>(List.of(1000L, 4000L, 2000L));
    LongStream.range(10_007, 10_590).filter(time -> time != 10_300).forEach(expected::add);
    assertThat(scanTimes(List.of(3L, 0L, 590L), timeFunction, Duration.ofMinutes(1)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void scansTheFirstRetainedRecordsFromTheStart() throws IOException {
    kafka.deleteRecords(topic, 0, 2);
    var times = new ArrayList<Long>();

    source.scanFirstRecords(List.of(1L, 1L), times::add);
    assertThat(times).containsExactlyInAnyOrder(2000L, 6000L, 2500L);

    times.clear();
    source.scanFirstRecords(List.of(), time -> times.add(time) && times.size() < 3);
    assertThat(times).hasSize(3);
  }

  /** Decoding all 2,000 records would take 20 s. */
  @Test
  void endsTheScanOfALongLogAtItsTimeout() {
    appendRecords(2, LongStream.range(10_000, 12_000).toArray());

    assertThat(
            scanTimes(List.of(0L, 0L, 2000L), StartPositionTest::delayTime, Duration.ofSeconds(1)))
        .hasSizeLessThanOrEqualTo(101)
        .allMatch(time -> time >= 11_800);
  }

  @Test
  void endsTheScanAtItsTimeoutWhileTheDecoderIsUnavailable() {
    ToLongFunction<Long> timeFunction =
        _ -> {
          throw new UncheckedIOException(new IOException("injected outage"));
        };

    assertThat(scanTimes(List.of(4L, 2L, 0L), timeFunction, Duration.ofMillis(300))).isEmpty();
  }

  /** Without that time, the planner has only the declared skew. */
  @Test
  @ExpectedFailure(value = "declared-skew-cuts-window", message = "the time of the oldest record")
  void findsTheOldestTimeOfALogThatOutlastsTheScan() {
    appendRecords(2, LongStream.range(10_000, 12_000).toArray());

    assertThat(
            scanTimes(List.of(0L, 0L, 2000L), StartPositionTest::delayTime, Duration.ofMillis(300)))
        .as("the time of the oldest record")
        .contains(10_000L);
  }

  private static long delayTime(long time) {
    try {
      Thread.sleep(10);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    return time;
  }

  private List<Long> scanTimes(
      List<Long> offsets, ToLongFunction<Long> timeFunction, Duration timeout) {
    var times = new ArrayList<Long>();
    source.scanSkippedTimes(offsets, timeFunction, timeout, times::add);
    return times;
  }

  private List<Long> resolveOffsets(String position) throws IOException {
    return source.fetchStartRanges(StartPosition.parseText(position)).stream()
        .map(OffsetRange::startOffset)
        .toList();
  }

  private void commitOffset(int partition, long offset) {
    TestKafka.getResult(
        kafka
            .admin
            .alterConsumerGroupOffsets(
                topic, Map.of(new TopicPartition(topic, partition), new OffsetAndMetadata(offset)))
            .all());
  }

  private void appendRecords(int partition, long... timestamps) {
    try (var producer = kafka.createProducer(Map.of())) {
      for (long timestamp : timestamps) {
        var _ =
            producer.send(
                new ProducerRecord<>(topic, partition, timestamp, null, Long.toString(timestamp)));
      }
    }
  }

  private static Long decodeTime(byte[] array, int offset, int length)
      throws MalformedRecordException {
    return Long.valueOf(new String(array, offset, length, UTF_8));
  }
}
