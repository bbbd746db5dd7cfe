package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.PipelinedWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the transactions that a shard overlaps on its several transactional ids. */
@Timeout(120)
@Tag("process")
final class SinkPipelineTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private static final int PARTITION_COUNT = 3;
  private static final int KEY_COUNT = 7;
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);

  private final TestKafka kafka = BROKER.getKafka();
  private final String topic = kafka.createTopic(PARTITION_COUNT);
  private final KafkaSink<String> sink =
      TestSinks.createSink(kafka.createSettings(Map.of()), topic);

  /** Chunks 3 and 4 are written together, and the checkpoint of 4 never commits. */
  @Test
  void publishesACommittedChunkWithoutItsUncommittedSuccessor() throws IOException {
    try (PipelinedWriter writer = openWriter()) {
      writer.publishChunks(createChunks(0, 1), 1);
      announceChunks(writer, 3, 4);
      writer.publishChunks(createChunks(1, 2), 2);
      writer.publishChunks(createChunks(2, 3), 3);

      assertOutput(3);
    }
  }

  @Test
  void leavesNoTransactionOpenOnceItIsIdle() throws IOException {
    try (PipelinedWriter writer = openWriter()) {
      announceChunks(writer, 1, 2);
      writer.publishChunks(createChunks(0, 1), 1);
      assertThat(kafka.describeTransactions(topic))
          .anyMatch(transaction -> transaction.state() == TransactionState.ONGOING);
      writer.confirmPublication();

      assertThat(kafka.describeTransactions(topic))
          .noneMatch(transaction -> transaction.state() == TransactionState.ONGOING);
      assertOutput(1);
      writer.publishChunks(createChunks(1, 2), 2);
      assertOutput(2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void publishesOnlyCommittedChunksInAnyOrderOfCalls(long seed) throws IOException {
    var random = new Random(seed);
    long published = 0;
    long committed = 0;
    long staged = 0;
    for (int round = 0; round < 4; round++) {
      try (PipelinedWriter writer = openWriter()) {
        assertThat(writer.getPublishedSequence()).isBetween(published, committed);
        published = writer.getPublishedSequence();
        assertOutput(published);
        for (int step = 0; step < 40; step++) {
          switch (random.nextInt(8)) {
            case 0, 1 -> announceChunks(writer, ++staged);
            case 2 -> {
              if (++staged == published + 1) {
                writer.prepareChunks(createChunks(published, staged), staged);
              }
            }
            case 3, 4 -> {
              committed = Math.max(committed, staged - random.nextInt(2));
              writer.announceCommit(committed);
            }
            case 5, 6 -> {
              writer.publishChunks(createChunks(published, committed), committed);
              published = committed;
            }
            default -> writer.confirmPublication();
          }
        }
      }
    }
  }

  @Test
  void commitsAppendedChunksThatThePublicationDoesNotRepeat() throws IOException {
    try (IncrementalWriter writer = openWriter()) {
      assertThat(writer.appendChunks(createChunks(0, 5), 5, WRITE_TIMEOUT)).isTrue();
      writer.confirmPublication();
      assertThat(writer.appendChunks(createChunks(5, 9), 9, WRITE_TIMEOUT)).isTrue();
      assertThat(writer.appendChunks(createChunks(10, 12), 12, WRITE_TIMEOUT)).isFalse();
      writer.announceCommit(12);
      writer.publishChunks(createChunks(0, 1), 1);

      assertThat(writer.getPublishedSequence()).isEqualTo(9);
      assertOutput(9);
    }
  }

  @Test
  void leavesNoTransactionOpenAfterItDiscardsChunks() throws IOException {
    try (IncrementalWriter writer = openWriter()) {
      writer.publishChunks(createChunks(0, 1), 1);
      assertThat(writer.appendChunks(createChunks(1, 9), 9, WRITE_TIMEOUT)).isTrue();
      writer.discardChunks();

      assertThat(kafka.describeTransactions(topic))
          .noneMatch(transaction -> transaction.state() == TransactionState.ONGOING);
      assertOutput(1);
      writer.publishChunks(createChunks(1, 9), 9);
      assertOutput(9);
    }
  }

  /** Each checkpoint is appended in parts, and is then committed, discarded or left to a claim. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void publishesAppendedChunksOnce(long seed) throws IOException {
    var random = new Random(seed);
    IncrementalWriter writer = openWriter();
    long committed = 0;
    for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
      long appended = committed;
      for (int count = random.nextInt(4); count > 0; count--) {
        long last = appended + 1 + random.nextInt(4);
        assertThat(writer.appendChunks(createChunks(appended, last), last, WRITE_TIMEOUT)).isTrue();
        appended = last;
      }
      switch (random.nextInt(6)) {
        case 0 -> writer.discardChunks();
        case 1 -> writer.confirmPublication();
        case 2 -> {
          IncrementalWriter successor = openWriter();
          writer.close();
          writer = successor;
        }
        default -> {}
      }
      assertThat(writer.getPublishedSequence()).isEqualTo(committed);
      committed = appended + random.nextInt(3);
      if (random.nextBoolean()) {
        announceChunks(writer, committed + 1);
      }
      writer.announceCommit(committed);
      for (long sequence; (sequence = writer.getPublishedSequence()) < committed; ) {
        writer.publishChunks(createChunks(sequence, sequence + 1), sequence + 1);
      }
    }
    writer.close();

    assertOutput(committed);
  }

  /** Writers of one attempt fence each other at arbitrary points, also inside their openings. */
  @Test
  void publishesEachChunkOnceAmongCompetingWriters() throws Exception {
    int chunkCount = 150;
    try (var threads = Executors.newCachedThreadPool()) {
      Stream<Callable<Void>> writers =
          IntStream.range(0, 3)
              .mapToObj(seed -> () -> competeForShard(new Random(seed), chunkCount));
      for (Future<Void> result : threads.invokeAll(writers.toList())) {
        result.get();
      }
    }
    openWriter().close();

    assertOutput(chunkCount);
  }

  private Void competeForShard(Random random, int chunkCount) throws InterruptedException {
    for (int failureCount = 1; ; failureCount++) {
      try (PipelinedWriter writer = openWriter()) {
        for (long sequence = writer.getPublishedSequence(); sequence < chunkCount; sequence++) {
          announceChunks(writer, sequence + 2);
          writer.publishChunks(createChunks(sequence, sequence + 1), sequence + 1);
        }
        return null;
      } catch (IOException _) {
        Thread.sleep(random.nextInt(10 * failureCount));
      }
    }
  }

  private IncrementalWriter openWriter() throws IOException {
    return (IncrementalWriter) TestSinks.openWriter(sink, createContext(1, 1));
  }

  private void announceChunks(PipelinedWriter writer, long... sequences) {
    for (long sequence : sequences) {
      writer.announceChunk(createChunks(sequence - 1, sequence).getFirst(), sequence);
    }
  }

  /** Returns the chunks after {@code afterSequence}, up to {@code lastSequence}. */
  private List<byte[]> createChunks(long afterSequence, long lastSequence) {
    return createValues(afterSequence, lastSequence)
        .map(value -> TestSinks.createChunk(sink, PARTITION_COUNT, List.of(value)))
        .toList();
  }

  private void assertOutput(long lastSequence) {
    assertThat(groupByKey(kafka.readCommitted(topic).stream().map(ConsumerRecord::value)))
        .isEqualTo(groupByKey(createValues(0, lastSequence)));
  }

  private static Stream<String> createValues(long afterSequence, long lastSequence) {
    return LongStream.rangeClosed(afterSequence + 1, lastSequence)
        .mapToObj(sequence -> sequence % KEY_COUNT + " " + sequence);
  }

  private static Map<Character, List<String>> groupByKey(Stream<String> values) {
    return values.collect(Collectors.groupingBy(value -> value.charAt(0)));
  }
}
