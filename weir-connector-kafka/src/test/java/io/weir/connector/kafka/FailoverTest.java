package io.weir.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.SinkWriter;
import io.weir.api.transport.EdgeLog;
import io.weir.api.transport.LogEdge;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs a sink, a source and an edge while brokers restart and partitions change their leaders. */
@Timeout(300)
@Tag("process")
final class FailoverTest {
  private static final int PARTITION_COUNT = 6;
  private static final int KEY_COUNT = 20;

  private interface Faults {
    void injectFaults(TestKafka kafka, String topic) throws IOException;
  }

  private final AtomicLong publishedCount = new AtomicLong();
  private final AtomicLong transferredCount = new AtomicLong();
  private final List<Future<?>> loads = new ArrayList<>();
  private volatile boolean stopped;

  @Test
  void losesAndRepeatsNothingWhenTheOnlyBrokerRestarts() throws Exception {
    runWithFaults(
        1,
        (kafka, _) -> {
          kafka.stopBroker(1);
          kafka.startBroker(1);
          waitForProgress();
        });
  }

  @Test
  void losesAndRepeatsNothingWhenLeadersAndCoordinatorsMove() throws Exception {
    runWithFaults(
        3,
        (kafka, topic) -> {
          for (int brokerId : List.of(2, 3)) {
            kafka.stopBroker(brokerId);
            waitForProgress();
            assertThat(listLeaders(kafka, topic)).doesNotContain(brokerId);
            kafka.startBroker(brokerId);
            TestKafka.waitUntil(
                "leaders on broker " + brokerId,
                () -> {
                  TestKafka.getResult(
                      kafka.admin.electLeaders(ElectionType.PREFERRED, null).partitions());
                  return listLeaders(kafka, topic).contains(brokerId);
                });
            waitForProgress();
          }
        });
  }

  /** The reader pauses inside each response, so that later ones arrive in the reused buffers. */
  @Test
  void readsAnUncompressedBacklogWhileABrokerStops() throws Exception {
    int recordCount = 40_000;
    try (var kafka = new TestKafka(3, _ -> Map.of())) {
      String topic = kafka.createTopic(PARTITION_COUNT);
      List<String> expected =
          IntStream.range(0, recordCount)
              .mapToObj(index -> "%05d".formatted(index).repeat(1 + index % 97))
              .toList();
      try (var producer = kafka.createProducer(Map.of("batch.size", 2000))) {
        for (String value : expected) {
          var _ = producer.send(new ProducerRecord<>(topic, value.substring(0, 5), value));
        }
      }
      KafkaSettings settings = kafka.createSettings(Map.of());
      try (var reader = new TestReader(TestReader.createSource(settings, topic))) {
        for (int count = 20; count <= recordCount; count += 20) {
          int minCount = count;
          reader.pollUntil(() -> reader.entries.size() >= minCount);
          Thread.sleep(1);
          if (count == recordCount / 2) {
            kafka.stopBroker(2);
          }
        }
        assertThat(reader.readValues(recordCount).stream().sorted()).isEqualTo(expected);
      }
    }
  }

  private void runWithFaults(int brokerCount, Faults faults) throws Exception {
    try (var kafka = new TestKafka(brokerCount, _ -> Map.of());
        var threads = Executors.newCachedThreadPool()) {
      String topic = kafka.createTopic(PARTITION_COUNT);
      KafkaSettings settings = kafka.createSettings(Map.of());
      Future<?> transfer = threads.submit(() -> transferBatches(kafka));
      Future<?> publication = threads.submit(() -> publishChunks(settings, topic));
      Future<List<TestReader.Entry>> entries = threads.submit(() -> readEntries(settings, topic));
      loads.addAll(List.of(transfer, publication));
      try {
        waitForProgress();
        faults.injectFaults(kafka, topic);
      } finally {
        stopped = true;
      }
      transfer.get();
      publication.get();

      assertThat(entries.get().stream().sorted(Comparator.comparing(TestReader.Entry::key)))
          .extracting(TestReader.Entry::value)
          .isEqualTo(
              LongStream.rangeClosed(1, publishedCount.get())
                  .boxed()
                  .flatMap(
                      sequence -> createValues(sequence, sequence == publishedCount.get()).stream())
                  .sorted(Comparator.comparing(value -> value.substring(0, value.indexOf(' '))))
                  .toList());
    }
  }

  /** Publishes as the runtime does: after an error, a new writer tells what is missing. */
  private Void publishChunks(KafkaSettings settings, String topic) throws IOException {
    KafkaSink<String> sink = TestSinks.createSink(settings, topic);
    for (long lastSequence = Long.MAX_VALUE; publishedCount.get() < lastSequence; ) {
      try (SinkWriter writer = TestSinks.openWriter(sink, TestSinks.createContext(1, 1))) {
        assertThat(writer.getPublishedSequence() - publishedCount.get()).isBetween(0L, 1L);
        publishedCount.set(writer.getPublishedSequence());
        while (publishedCount.get() < lastSequence) {
          long sequence = publishedCount.get() + 1;
          lastSequence = stopped ? sequence : lastSequence;
          List<String> values = createValues(sequence, sequence == lastSequence);
          List<byte[]> chunks = List.of(TestSinks.createChunk(sink, PARTITION_COUNT, values));
          if (sequence % 2 == 0) {
            writer.prepareChunks(chunks, sequence);
          }
          writer.publishChunks(chunks, sequence);
          publishedCount.set(sequence);
        }
      } catch (IOException exception) {
        assertThat(exception).isExactlyInstanceOf(IOException.class);
      }
    }
    return null;
  }

  private static List<TestReader.Entry> readEntries(KafkaSettings settings, String topic)
      throws IOException, InterruptedException {
    try (var reader = new TestReader(TestReader.createSource(settings, topic))) {
      for (int index = 0, lastCount = 0; lastCount < KEY_COUNT; index++) {
        int recordCount = index + 1;
        reader.pollUntil(() -> reader.entries.size() >= recordCount);
        lastCount += reader.entries.get(index).value().endsWith("last") ? 1 : 0;
      }
      return reader.entries;
    }
  }

  private Void transferBatches(TestKafka kafka) throws IOException {
    var edge = new LogEdge("job", "a->b", kafka.getParameters());
    var transport = new KafkaTransport();
    transport.prepareEdge(edge);
    try (EdgeLog log = transport.openLog(edge)) {
      while (!stopped) {
        long round = transferredCount.get();
        CompletableFuture.allOf(
                IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(targetIndex -> transferBatch(log, targetIndex, round))
                    .toArray(CompletableFuture[]::new))
            .join();
        transferredCount.incrementAndGet();
      }
    }
    return null;
  }

  private static CompletableFuture<?> transferBatch(EdgeLog log, int targetIndex, long round) {
    byte[] batch = ByteBuffer.allocate(12).putInt(targetIndex).putLong(round).array();
    return log.appendBatch(targetIndex, batch)
        .thenCompose(log::readBatch)
        .thenAccept(received -> assertThat(received).isEqualTo(batch));
  }

  private void waitForProgress() {
    for (AtomicLong counter : List.of(publishedCount, transferredCount)) {
      long targetCount = counter.get() + 10;
      TestKafka.waitUntil(
          "progress",
          () -> counter.get() >= targetCount || loads.stream().anyMatch(Future::isDone));
      for (Future<?> load : loads) {
        if (load.isDone()) {
          throw new AssertionError("a load has failed", load.exceptionNow());
        }
      }
    }
  }

  private static List<String> createValues(long sequence, boolean last) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(key -> key + " " + sequence + (last ? " last" : ""))
        .toList();
  }

  private static List<Integer> listLeaders(TestKafka kafka, String topic) {
    return TestKafka.getResult(kafka.admin.describeTopics(Set.of(topic)).allTopicNames())
        .get(topic)
        .partitions()
        .stream()
        .map(partition -> partition.leader().id())
        .toList();
  }
}
