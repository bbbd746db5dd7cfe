package io.weir.nexmark.tool;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.nexmark.model.Digest;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Generator;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Topics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Writes the input topic and reads output topics, with Kafka's own clients. */
final class KafkaTopics {
  private final String bootstrapServers;

  KafkaTopics(String bootstrapServers) {
    this.bootstrapServers = bootstrapServers;
  }

  void createTopic(String topic) throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(createSettings(Map.of()))) {
      admin
          .createTopics(List.of(new NewTopic(topic, Generator.PARTITION_COUNT, (short) 1)))
          .all()
          .get();
    }
  }

  void deleteTopic(String topic) throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(createSettings(Map.of()))) {
      admin.deleteTopics(List.of(topic)).all().get();
    }
  }

  void writeEvents(long eventCount) {
    long endOffset = Generator.computeEndOffset(eventCount);
    listPartitions().forEach(partition -> writePartition(partition, endOffset));
  }

  Digest readResults(String topic, Query query) {
    Decoder<?> decoder = Json.createDecoder(query.getResultType(), JsonNaming.SNAKE_CASE);
    return listPartitions()
        .mapToObj(partition -> readPartition(new TopicPartition(topic, partition), decoder))
        .collect(Digest::new, Digest::addDigest, Digest::addDigest);
  }

  private static IntStream listPartitions() {
    return IntStream.range(0, Generator.PARTITION_COUNT).parallel();
  }

  /** A failed send shows as a wrong digest. */
  private void writePartition(int partition, long endOffset) {
    Encoder<Event> encoder = Json.createEncoder(Event.class, JsonNaming.SNAKE_CASE);
    var value = new ByteWriter();
    Map<String, Object> settings =
        createSettings(
            Map.of(
                "compression.type", "lz4",
                "batch.size", 65_536,
                "linger.ms", 100,
                "max.in.flight.requests.per.connection", 1));
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (long offset = 0; offset < endOffset; offset++) {
        Event event = Generator.createEvent(partition, offset);
        value.setPosition(0);
        encoder.encodeValue(event, value);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    Topics.EVENTS, partition, event.getTimestamp(), null, value.toByteArray()));
      }
    }
  }

  /** Reads the committed records, and waits for the transactions that are still open. */
  private Digest readPartition(TopicPartition partition, Decoder<?> decoder) {
    var digest = new Digest();
    long endOffset;
    try (var consumer = createConsumer("read_uncommitted")) {
      endOffset = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
    }
    try (var consumer = createConsumer("read_committed")) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      while (consumer.position(partition) < endOffset) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(20))) {
          digest.addResult((Result) decoder.decodeValue(record.value(), 0, record.value().length));
        }
      }
    } catch (MalformedRecordException exception) {
      throw new IllegalStateException(
          "partition=" + partition + " has a malformed result", exception);
    }
    return digest;
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(String isolationLevel) {
    return new KafkaConsumer<>(
        createSettings(
            Map.of(
                "isolation.level", isolationLevel,
                "max.poll.records", 10_000,
                "fetch.max.wait.ms", 20,
                "receive.buffer.bytes", -1)),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  private Map<String, Object> createSettings(Map<String, Object> additions) {
    var settings = new HashMap<>(additions);
    settings.put("bootstrap.servers", bootstrapServers);
    settings.put("enable.metrics.push", false);
    return settings;
  }
}
