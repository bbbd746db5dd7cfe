package io.weir.cluster;

import io.weir.http.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Creates, writes and reads the topics of a test with Kafka's own clients. */
record TestTopics(String bootstrapServers) {
  void createTopics(int partitionCount, String... names) {
    try (Admin admin = Admin.create(createConfig())) {
      admin
          .createTopics(
              Stream.of(names).map(name -> new NewTopic(name, partitionCount, (short) 3)).toList())
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }

  KafkaProducer<String, byte[]> createProducer() {
    // With more requests in flight, a new partition can refuse the first batch and accept the
    // second. It then never accepts the first.
    var config = new HashMap<>(createConfig());
    config.put("max.in.flight.requests.per.connection", 1);
    return new TestProducer(config);
  }

  /** Waits for at least {@code recordCount} committed records, and returns all that it has read. */
  List<ConsumerRecord<String, byte[]>> readRecords(String topic, int recordCount)
      throws IOException {
    var records = new ArrayList<ConsumerRecord<String, byte[]>>();
    try (var consumer =
        new KafkaConsumer<>(
            createConfig(), new StringDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList());
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "topic " + topic + " has less than recordCount=" + recordCount,
          () -> {
            var polled = consumer.poll(Duration.ofMillis(300));
            polled.forEach(records::add);
            return polled.isEmpty() && records.size() >= recordCount;
          });
    }
    return records;
  }

  private Map<String, Object> createConfig() {
    return Map.of(
        "bootstrap.servers",
        bootstrapServers,
        "isolation.level",
        "read_committed",
        "auto.offset.reset",
        "earliest",
        "enable.metrics.push",
        false);
  }
}
