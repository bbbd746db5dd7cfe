package io.weir.connector.kafka.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.IncrementalWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestSinks;
import io.weir.testing.connector.SinkWriters;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/** Writes a window close of the grid job at its full size, with new writers as in a first close. */
final class CloseBenchmark {
  private static final int PARTITION_COUNT = Integer.getInteger("partitionCount", 8);
  private static final int SHARD_COUNT = PARTITION_COUNT * Integer.getInteger("sharingCount", 4);
  private static final int RECORDS_PER_SHARD = 1_000_000 * PARTITION_COUNT / SHARD_COUNT;

  /** What one of 2,800 window tasks sends to a shard. */
  private static final int RECORDS_PER_CHUNK = Integer.getInteger("recordsPerChunk", 89);

  private static final int DISTINCT_RECORD_COUNT = 20_000;
  private static final int CALL_COUNT = 3;
  private static final String WINDOW_FORMAT =
      "%1$s {\"meter\":\"%1$s\",\"feeder\":\"F%2$05d\",\"start\":1799246400000,\"count\":%3$d,\"mean_power_w\":%4$d,\"max_power_w\":%5$d,\"min_voltage_mv\":%6$d,\"max_voltage_mv\":%7$d,\"alert_count\":0,\"history_count\":28,\"score\":%8$d}";

  private final KafkaBenchmark benchmark;

  CloseBenchmark(KafkaBenchmark benchmark) {
    this.benchmark = benchmark;
  }

  void measureClose() throws Exception {
    String topic = benchmark.createTopic(PARTITION_COUNT);
    String otherTopic = benchmark.createTopic(3);
    KafkaSink<String> sink =
        TestSinks.createSink(benchmark.createSettings(), topic).withShardCount(SHARD_COUNT);
    var start = new CompletableFuture<Long>();
    var shardNanos = new Histogram(3);
    var otherNanos = new Histogram(3);
    try (var threads = Executors.newCachedThreadPool();
        var producer = benchmark.createProducer(Map.of())) {
      var writers = new ArrayList<Future<IncrementalWriter>>();
      var results = new ArrayList<Future<Long>>();
      for (int index = 0; index < SHARD_COUNT; index++) {
        int shard = index;
        List<byte[]> chunks = createChunks(sink, shard);
        Future<IncrementalWriter> writer = threads.submit(() -> openWriter(sink, shard));
        writers.add(writer);
        results.add(threads.submit(() -> writeChunks(writer.get(), chunks, start.get())));
      }
      for (Future<IncrementalWriter> writer : writers) {
        writer.get();
      }
      var idleNanos = new Histogram(3);
      for (int index = 0; index < 30; index++) {
        idleNanos.recordValue(measureWrite(producer, otherTopic, index));
      }
      KafkaBenchmark.printLatency("another write, before the close", idleNanos);
      start.complete(System.nanoTime());
      for (int index = 0; !results.stream().allMatch(Future::isDone); index++) {
        otherNanos.recordValue(measureWrite(producer, otherTopic, index));
      }
      for (Future<Long> result : results) {
        shardNanos.recordValue(result.get());
      }
    }
    KafkaBenchmark.printLatency("another write, during the close", otherNanos);
    KafkaBenchmark.printLatency("a shard's writes", shardNanos);
    checkOffsets(topic);
    benchmark.deleteTopics();
  }

  private void checkOffsets(String topic) throws Exception {
    long recordCount =
        (long) SHARD_COUNT
            / PARTITION_COUNT
            * (RECORDS_PER_SHARD / RECORDS_PER_CHUNK)
            * RECORDS_PER_CHUNK;
    for (int index = 0; index < PARTITION_COUNT; index++) {
      var partition = new TopicPartition(topic, index);
      long endOffset =
          benchmark
              .admin()
              .listOffsets(Map.of(partition, OffsetSpec.latest()))
              .partitionResult(partition)
              .get()
              .offset();
      // The difference is the transactions' markers.
      if (endOffset < recordCount || endOffset > recordCount + SHARD_COUNT) {
        throw new IllegalStateException(
            "%s has endOffset=%d for recordCount=%d".formatted(partition, endOffset, recordCount));
      }
    }
  }

  private static IncrementalWriter openWriter(KafkaSink<String> sink, int shard)
      throws IOException {
    return (IncrementalWriter)
        TestSinks.retryOpening(
            () -> SinkWriters.openWriter(sink, TestSinks.createContext(1, 1), shard));
  }

  /** Returns the time until the last acknowledgment, and then commits. */
  private static long writeChunks(IncrementalWriter writer, List<byte[]> chunks, long startNanos)
      throws IOException {
    try (writer) {
      for (int call = 0; call < CALL_COUNT; call++) {
        int end = chunks.size() * (call + 1) / CALL_COUNT;
        List<byte[]> part = chunks.subList(chunks.size() * call / CALL_COUNT, end);
        if (!writer.appendChunks(part, end, Duration.ofMinutes(1))) {
          throw new IOException("the writer has stopped before sequence=" + end);
        }
      }
      long nanos = System.nanoTime() - startNanos;
      writer.announceCommit(chunks.size());
      writer.publishChunks(chunks.subList(0, 1), 1);
      return nanos;
    }
  }

  private static long measureWrite(KafkaProducer<byte[], byte[]> producer, String topic, int index)
      throws Exception {
    long startNanos = System.nanoTime();
    producer.send(new ProducerRecord<>(topic, index % 3, null, new byte[100])).get();
    return System.nanoTime() - startNanos;
  }

  private static List<byte[]> createChunks(KafkaSink<String> sink, int shard) {
    var random = new Random(shard);
    var chunks = new ArrayList<byte[]>();
    for (int index = 0; index < RECORDS_PER_SHARD / RECORDS_PER_CHUNK; index++) {
      // A repetition is beyond the reach of a merged batch's compression.
      int period = DISTINCT_RECORD_COUNT / RECORDS_PER_CHUNK;
      chunks.add(index < period ? createChunk(sink, shard, random) : chunks.get(index - period));
    }
    return chunks;
  }

  private static byte[] createChunk(KafkaSink<String> sink, int shard, Random random) {
    var values = new ArrayList<String>();
    while (values.size() < RECORDS_PER_CHUNK) {
      String meter = "M" + (100_000_000 + random.nextInt(8_000_000));
      if (Utils.toPositive(Utils.murmur2(meter.getBytes(UTF_8))) % SHARD_COUNT == shard) {
        values.add(
            WINDOW_FORMAT.formatted(
                meter,
                random.nextInt(4000),
                random.nextInt(65, 85),
                random.nextInt(3000),
                random.nextInt(3000, 5000),
                random.nextInt(225_000, 228_000),
                random.nextInt(232_000, 235_000),
                random.nextInt(400)));
      }
    }
    return TestSinks.createChunk(sink, PARTITION_COUNT, values);
  }
}
