package io.weir.connector.kafka.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.PipelinedWriter;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** One shard's transactions, whose chunks have the type {@code C}. */
interface Publisher<C> extends AutoCloseable {
  /** The two implementations. */
  enum Client {
    KAFKA_SINK,
    KAFKA_PRODUCER;

    Publisher<?> openPublisher(KafkaBenchmark benchmark, String topic, int shard) throws Exception {
      return this == KAFKA_SINK
          ? new SinkPublisher(benchmark, topic, shard, "")
          : new ProducerPublisher(benchmark, topic, shard);
    }
  }

  /** Returns records of about 200 bytes. */
  static List<String> createValues(String key, int count) {
    var random = new Random(1);
    return Stream.generate(
            () ->
                random
                    .ints(14, 1000, 9999)
                    .mapToObj(number -> "{\"field\":" + number + "}")
                    .collect(Collectors.joining("", key + " ", "")))
        .limit(count)
        .toList();
  }

  C createChunk(List<String> values);

  default void announceChunk(C chunk, long sequence) {}

  default void announceCommit(long sequence) {}

  void prepareChunks(List<C> chunks, long lastSequence) throws IOException;

  void publishChunks(List<C> chunks, long lastSequence) throws IOException;

  @Override
  void close();

  /** Opens a new writer after an error, as the runtime does. */
  final class SinkPublisher implements Publisher<byte[]> {
    private final KafkaSink<String> sink;
    private final ConnectorContext context;
    private final int partitionCount;
    private SinkWriter writer;

    SinkPublisher(KafkaBenchmark benchmark, String topic, int shard, String declaredRegion)
        throws IOException {
      sink = TestSinks.createSink(benchmark.createSettings(), topic);
      context =
          new ConnectorContext("job", "job-1", 1, 1, "sink-" + shard, 1 << 20, declaredRegion);
      writer = TestSinks.openWriter(sink, context);
      partitionCount = sink.fetchPartitionCount();
    }

    @Override
    public byte[] createChunk(List<String> values) {
      return TestSinks.createChunk(sink, partitionCount, values);
    }

    @Override
    public void announceChunk(byte[] chunk, long sequence) {
      ((PipelinedWriter) writer).announceChunk(chunk, sequence);
    }

    @Override
    public void announceCommit(long sequence) {
      ((PipelinedWriter) writer).announceCommit(sequence);
    }

    @Override
    public void prepareChunks(List<byte[]> chunks, long lastSequence) throws IOException {
      writer.prepareChunks(chunks, lastSequence);
    }

    @Override
    public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
      try {
        writer.publishChunks(chunks, lastSequence);
      } catch (IOException exception) {
        writer.close();
        writer = TestSinks.openWriter(sink, context);
        throw exception;
      }
    }

    @Override
    public void close() {
      writer.close();
    }
  }

  /** Writes a progress record too, as exactly-once delivery requires. */
  final class ProducerPublisher implements Publisher<List<ProducerRecord<byte[], byte[]>>> {
    private final KafkaProducer<byte[], byte[]> producer;
    private final String topic;
    private final String progressTopic;
    private int preparedCount;

    ProducerPublisher(KafkaBenchmark benchmark, String topic, int shard) throws Exception {
      this.topic = topic;
      progressTopic = benchmark.createTopic(1);
      producer =
          benchmark.createProducer(
              Map.of(
                  "transactional.id",
                  topic + "-" + shard,
                  "linger.ms",
                  5,
                  "batch.size",
                  512 * 1024,
                  "compression.type",
                  "zstd",
                  "compression.zstd.level",
                  1));
      producer.initTransactions();
    }

    @Override
    public List<ProducerRecord<byte[], byte[]>> createChunk(List<String> values) {
      return values.stream()
          .map(
              value ->
                  new ProducerRecord<>(
                      topic,
                      value.substring(0, value.indexOf(' ')).getBytes(UTF_8),
                      value.getBytes(UTF_8)))
          .toList();
    }

    @Override
    public void prepareChunks(
        List<List<ProducerRecord<byte[], byte[]>>> chunks, long lastSequence) {
      if (preparedCount == 0) {
        producer.beginTransaction();
      }
      if (preparedCount < chunks.size()) {
        for (var chunk : chunks.subList(preparedCount, chunks.size())) {
          for (var record : chunk) {
            var _ = producer.send(record);
          }
        }
        var _ = producer.send(new ProducerRecord<>(progressTopic, new byte[100]));
        producer.flush();
      }
      preparedCount = chunks.size();
    }

    @Override
    public void publishChunks(
        List<List<ProducerRecord<byte[], byte[]>>> chunks, long lastSequence) {
      prepareChunks(chunks, lastSequence);
      producer.commitTransaction();
      preparedCount = 0;
    }

    @Override
    public void close() {
      producer.close(Duration.ZERO);
    }
  }
}
