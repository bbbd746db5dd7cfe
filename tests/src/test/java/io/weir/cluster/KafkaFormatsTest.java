package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.cluster.TranscodingJob.Count;
import io.weir.codec.json.JsonNaming;
import io.weir.format.avro.Avro;
import io.weir.format.protobuf.Protobuf;
import io.weir.format.registry.SchemaRegistry;
import io.weir.http.Polling;
import io.weir.testing.server.SchemaRegistryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a job for each format of Kafka's records through a killed worker, on one shared cluster. */
@Tag("process")
final class KafkaFormatsTest {
  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;

  private static TestCluster cluster;
  private static TestTopics topics;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster(2, 1);
    topics = new TestTopics(cluster.bootstrapServers);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void joinsWholeRecordsWithDebeziumsRows() throws IOException {
    topics.createTopics(1, "products");
    topics.createTopics(3, "orders", "prices");
    submitJob("pricing", JobJars.writeJar(PricingJob.class, cluster.directory), "");
    var random = new Random(1);
    var rowsById = new HashMap<String, String>();
    var expected = new TreeMap<String, List<String>>();
    long timestamp = System.currentTimeMillis() - 3_600_000;
    int orderCount = 6000;
    try (var producer = topics.createProducer()) {
      for (int index = 0; index < orderCount; index++) {
        String id = "product-" + random.nextInt(20);
        if (random.nextInt(10) == 0) {
          String row =
              random.nextInt(3) == 0
                  ? null
                  : "{\"id\":\"%s\",\"price\":%d.50,\"valid_from\":\"2027-01-04\"}"
                      .formatted(id, index);
          rowsById.put(id, row);
          String key = "{\"id\":\"" + id + "\"}";
          String event = "{\"after\":%s,\"op\":\"%s\"}".formatted(row, row == null ? "d" : "u");
          var _ =
              producer.send(
                  new ProducerRecord<>("products", 0, ++timestamp, key, event.getBytes(UTF_8)));
          if (row == null && random.nextBoolean()) {
            var _ =
                producer.send(
                    new ProducerRecord<String, byte[]>("products", 0, timestamp, key, null));
          }
        }
        var order =
            new ProducerRecord<>(
                "orders", null, ++timestamp, id, index % 2 == 0 ? null : new byte[1]);
        order.headers().add("trace", Integer.toString(index).getBytes(UTF_8));
        var _ = producer.send(order);
        expected
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(index + " " + timestamp + " " + rowsById.get(id));
        if (index == orderCount / 2) {
          producer.flush();
          cluster.restartBusiestWorker();
        }
      }
      var _ =
          producer.send(
              new ProducerRecord<String, byte[]>("products", 0, timestamp + 1, null, null));
    }

    Map<String, List<String>> actual = new TreeMap<>();
    for (var record : topics.readRecords("prices", orderCount)) {
      actual
          .computeIfAbsent(record.key(), _ -> new ArrayList<>())
          .add(
              "%s %d %s"
                  .formatted(
                      new String(record.headers().lastHeader("trace").value(), UTF_8),
                      record.timestamp(),
                      record.value() == null ? null : new String(record.value(), UTF_8)));
    }
    assertThat(actual).isEqualTo(expected);
    cluster.runWeir("job cancel pricing").requireSuccess();
  }

  @Test
  void transcodesAvroAndProtobufThroughAnOutageOfTheRegistry() throws Exception {
    record LaterCount(long weight, int number, String name) {}
    topics.createTopics(2, "avro-input", "protobuf", "avro-output", "avro-rejects");
    Path jar =
        JobJars.writeJar(
            TranscodingJob.class, cluster.directory, List.of(Protobuf.class, Message.class));
    int recordCount = 4000;
    try (var server = new SchemaRegistryServer();
        var producer = topics.createProducer()) {
      String options = "--param schema-registry.url=" + server.getUrl();
      var registry = SchemaRegistry.fromParameters(Map.of("schema-registry.url", server.getUrl()));
      var first = Avro.createEncoder(registry, "avro-input-value", Count.class, NAMING);
      var later = Avro.createEncoder(registry, "avro-input-value", LaterCount.class, NAMING);
      var values = new ArrayList<byte[]>();
      for (int index = 0; index < recordCount; index++) {
        var output = new ByteWriter();
        if (index < recordCount / 2) {
          first.encodeValue(new Count("key-" + index % 10, index), output);
        } else {
          later.encodeValue(new LaterCount(-index, index, "key-" + index % 10), output);
        }
        values.add(output.toByteArray());
      }
      server.setAvailable(false);
      assertThat(runSubmission("transcoding", jar, options).output())
          .contains("subject=", "the schema registry is unavailable");
      server.setAvailable(true);
      submitJob("transcoding", jar, options);

      for (int index = 0; index < recordCount; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>("avro-input", "key-" + index % 10, values.get(index)));
        if (index == recordCount / 4) {
          var _ = topics.readRecords("avro-output", index + 1);
          server.setAvailable(false);
        }
      }
      var _ = producer.send(new ProducerRecord<>("avro-input", "key", new byte[] {0, 0, 0, 9, 9}));
      waitForStall("the schema registry is unavailable");
      cluster.restartBusiestWorker();
      waitForStall("the schema registry is unavailable");
      server.setAvailable(true);
      waitForStall("the schema registry has no schemaId=2313");
      cluster
          .runWeir("job update transcoding --param schema-registry.invalid-ids=2313")
          .requireSuccess();

      Decoder<Count> decoder = Avro.createDecoder(registry, Count.class, NAMING);
      var numbersByName = new TreeMap<String, List<Integer>>();
      for (var record : topics.readRecords("avro-output", recordCount)) {
        Count count = decoder.decodeValue(record.value(), 0, record.value().length);
        assertThat(record.key()).startsWith("\0").endsWith(count.name());
        numbersByName.computeIfAbsent(count.name(), _ -> new ArrayList<>()).add(count.number());
      }
      assertThat(numbersByName)
          .isEqualTo(
              IntStream.range(0, recordCount)
                  .boxed()
                  .collect(Collectors.groupingBy(index -> "key-" + index % 10)));
      assertThat(topics.readRecords("avro-rejects", 1))
          .extracting(record -> new String(record.value(), UTF_8))
          .containsExactly("schemaId=2313 is invalid");
      cluster.runWeir("job cancel transcoding").requireSuccess();
    }
  }

  private static void waitForStall(String cause) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the status lacks cause=" + cause,
        () -> cluster.runWeir("job status transcoding").output().contains("waits: " + cause));
  }

  private static void submitJob(String name, Path jar, String options) throws IOException {
    runSubmission(name, jar, options).requireSuccess();
  }

  private static TestCluster.Result runSubmission(String name, Path jar, String options)
      throws IOException {
    return cluster.runWeir(
        "job submit %s --name %s --param bootstrap-servers=%s %s"
            .formatted(jar, name, cluster.bootstrapServers, options));
  }
}
