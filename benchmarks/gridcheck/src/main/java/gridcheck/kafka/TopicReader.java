package gridcheck.kafka;

import gridcheck.job.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads a topic read_committed from offset 0 on background threads. Each partition belongs to one
 * thread.
 */
public final class TopicReader implements AutoCloseable {
  public interface BatchHandler {
    void handleBatch(int partition, List<ConsumerRecord<byte[], byte[]>> records);
  }

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  private final Cluster cluster;
  private final Topic topic;
  private final long[] limitOffsets;
  private final BatchHandler handler;
  private final AtomicLongArray positions;
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private volatile boolean closed;

  private TopicReader(
      Cluster cluster, Topic topic, long[] limitOffsets, int maxThreadCount, BatchHandler handler) {
    this.cluster = cluster;
    this.topic = topic;
    this.limitOffsets = limitOffsets;
    this.handler = handler;
    this.positions = new AtomicLongArray(limitOffsets.length);
    int[] included = streamPartitions().toArray();
    int threadCount = Math.min(maxThreadCount, included.length);
    for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
      List<TopicPartition> partitions =
          IntStream.iterate(
                  threadIndex, index -> index < included.length, index -> index + threadCount)
              .mapToObj(index -> new TopicPartition(cluster.getTopicName(topic), included[index]))
              .toList();
      Thread.Builder builder = Thread.ofPlatform().daemon().name("read-" + partitions.getFirst());
      tasks.add(CompletableFuture.runAsync(() -> consumePartitions(partitions), builder::start));
    }
  }

  /** Starts reading, including records committed later, until {@link #close}. */
  public static TopicReader followTopic(
      Cluster cluster, Topic topic, int maxThreadCount, BatchHandler handler) {
    long[] limitOffsets = new long[cluster.getPartitionCount(topic)];
    Arrays.fill(limitOffsets, Long.MAX_VALUE);
    return new TopicReader(cluster, topic, limitOffsets, maxThreadCount, handler);
  }

  /** Reads exactly the records below {@code endOffsets} and returns. */
  public static void readUpTo(
      Cluster cluster, Topic topic, long[] endOffsets, BatchHandler handler) {
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (TopicReader reader = new TopicReader(cluster, topic, endOffsets, threadCount, handler)) {
      reader.waitForOffsets(endOffsets);
    }
  }

  /** Returns when every record committed before this call has been handled. */
  public void waitForEndOffsets() {
    waitForOffsets(cluster.fetchEndOffsets(topic));
  }

  public void rethrowFailure() {
    tasks.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    closed = true;
    tasks.forEach(CompletableFuture::join);
  }

  private void waitForOffsets(long[] offsets) {
    for (long lag = computeLag(offsets); lag > 0; lag = computeLag(offsets)) {
      long previousLag = lag;
      if (!Polling.waitUntil(STALL_TIMEOUT, () -> computeLag(offsets) < previousLag)) {
        throw new IllegalStateException(
            "topic="
                + cluster.getTopicName(topic)
                + " remained at lag="
                + lag
                + " for "
                + STALL_TIMEOUT);
      }
    }
  }

  private IntStream streamPartitions() {
    return IntStream.range(0, limitOffsets.length)
        .filter(partition -> cluster.includesPartition(topic, partition));
  }

  private long computeLag(long[] offsets) {
    rethrowFailure();
    return streamPartitions()
        .mapToLong(partition -> Math.max(0, offsets[partition] - positions.get(partition)))
        .sum();
  }

  private void consumePartitions(List<TopicPartition> partitions) {
    KafkaConsumer<byte[], byte[]> consumer = createConsumer();
    try {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      while (!closed) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        records
            .partitions()
            .forEach(partition -> handleBatch(partition, records.records(partition)));
        recordPositions(consumer, partitions);
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ofSeconds(5)));
    }
  }

  private void recordPositions(
      KafkaConsumer<byte[], byte[]> consumer, List<TopicPartition> partitions) {
    try {
      for (TopicPartition partition : partitions) {
        long position = consumer.position(partition);
        positions.set(partition.partition(), position);
        if (position >= limitOffsets[partition.partition()]) {
          consumer.pause(List.of(partition));
        }
      }
    } catch (TimeoutException _) {
      // The broker is down. A caller that waits for offsets has its own timeout.
    }
  }

  private void handleBatch(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    int count = records.size();
    while (count > 0 && records.get(count - 1).offset() >= limitOffsets[partition.partition()]) {
      count--;
    }
    handler.handleBatch(partition.partition(), records.subList(0, count));
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    Map<String, Object> config = cluster.createClientConfig();
    config.put("isolation.level", "read_committed");
    // A log that no longer starts at offset 0 is an error: the oracle needs every record.
    config.put("auto.offset.reset", "none");
    config.put("allow.auto.create.topics", false);
    config.put("max.poll.records", 2000);
    config.put("max.partition.fetch.bytes", 2 << 20);
    config.put("fetch.max.wait.ms", 100);
    config.put("receive.buffer.bytes", -1);
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
