package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes the input of {@link CounterJob} until it is closed, and then checks output topics against
 * it.
 */
final class CounterLoad implements AutoCloseable {
  private static final int PARTITION_COUNT = 4;
  private static final int KEY_COUNT = 100;

  private final String bootstrapServers;
  private final KafkaProducer<String, String> producer;
  private final Map<String, Long> inputCounts = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  CounterLoad(String bootstrapServers, String... outputTopics) {
    this.bootstrapServers = bootstrapServers;
    Map<String, Object> settings =
        Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false);
    try (Admin admin = Admin.create(settings)) {
      admin
          .createTopics(
              Stream.concat(Stream.of(CounterJob.INPUT_TOPIC), Stream.of(outputTopics))
                  .map(topic -> new NewTopic(topic, Optional.of(PARTITION_COUNT), Optional.empty()))
                  .toList())
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
    // With more requests in flight, a new partition can refuse the first batch and accept the
    // second. It then never accepts the first.
    var producerSettings = new HashMap<>(settings);
    producerSettings.put("max.in.flight.requests.per.connection", 1);
    producer =
        new KafkaProducer<>(producerSettings, new StringSerializer(), new StringSerializer());
    var random = new Random(1);
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              var _ = writeRecord("key-" + random.nextInt(KEY_COUNT));
            },
            0,
            1,
            TimeUnit.MILLISECONDS);
  }

  /** Completes with the record's position, as a job error states it. */
  CompletableFuture<String> writeRecord(String key) {
    inputCounts.merge(key, 1L, Long::sum);
    var position = new CompletableFuture<String>();
    var _ =
        producer.send(
            new ProducerRecord<>(CounterJob.INPUT_TOPIC, key, "{\"key\":\"" + key + "\"}"),
            (metadata, _) ->
                position.complete(
                    "partition=" + metadata.partition() + " offset=" + metadata.offset()));
    return position;
  }

  /**
   * Checks that each key's numbers are consecutive and reach its input count. Returns the first
   * number of each key.
   */
  Map<String, Long> verifyOutput(String topic) throws IOException {
    var firstCounts = new HashMap<String, Long>();
    var lastCounts = new HashMap<String, Long>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                bootstrapServers,
                "enable.metrics.push",
                false,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(partition -> new TopicPartition(topic, partition))
              .toList());
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "topic " + topic + " is incomplete",
          () -> {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
              long count = JsonFormat.MAPPER.readTree(record.value()).path("count").asLong();
              firstCounts.putIfAbsent(record.key(), count);
              Long previous = lastCounts.put(record.key(), count);
              assertThat(previous)
                  .as("the count of %s before %d", record.key(), count)
                  .isIn(Arrays.asList(null, count - 1));
            }
            return lastCounts.equals(inputCounts);
          });
    }
    return firstCounts;
  }

  @Override
  public void close() {
    timer.close();
    producer.close();
  }
}
