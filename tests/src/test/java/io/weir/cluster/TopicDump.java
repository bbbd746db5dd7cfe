package io.weir.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The settings and committed text records of a topic. */
record TopicDump(
    String name, int partitionCount, Map<String, String> settings, List<Entry> entries) {
  record Entry(int partition, String key, String value) {}

  static List<Entry> readEntries(String bootstrapServers, String name) {
    Map<String, Object> settings = createClientSettings(bootstrapServers);
    settings.putAll(Map.of("isolation.level", "read_committed", "fetch.max.wait.ms", 10));
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          consumer.partitionsFor(name).stream()
              .map(info -> new TopicPartition(name, info.partition()))
              .toList());
      consumer.seekToBeginning(consumer.assignment());
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
      var entries = new ArrayList<Entry>();
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer
            .poll(Duration.ofMillis(20))
            .forEach(
                record -> entries.add(new Entry(record.partition(), record.key(), record.value())));
      }
      return entries;
    }
  }

  static void appendEntries(String bootstrapServers, String name, List<Entry> entries)
      throws Exception {
    var settings = new HashMap<String, Object>(createClientSettings(bootstrapServers));
    // A new partition can refuse the first batch and take the second. The first one's retry is then
    // out of sequence until it expires.
    settings.put("max.in.flight.requests.per.connection", 1);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (var result :
          entries.stream()
              .map(
                  entry ->
                      producer.send(
                          new ProducerRecord<>(
                              name, entry.partition(), entry.key(), entry.value())))
              .toList()) {
        var _ = result.get();
      }
    }
  }

  void createTopic(String bootstrapServers) throws Exception {
    try (Admin admin = Admin.create(createClientSettings(bootstrapServers))) {
      admin
          .createTopics(
              List.of(
                  new NewTopic(name, Optional.of(partitionCount), Optional.empty())
                      .configs(settings)))
          .all()
          .get();
    }
    appendEntries(bootstrapServers, name, entries);
  }

  private static Map<String, Object> createClientSettings(String bootstrapServers) {
    return new HashMap<>(
        Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false));
  }
}
