package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a job for each format of Kafka's records through a killed worker, on one shared cluster. */
@Tag("process")
final class KafkaFormatsTest {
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
          restartBusiestWorker();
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

  private static void submitJob(String name, Path jar, String options) throws IOException {
    cluster
        .runWeir(
            "job submit %s --name %s --param bootstrap-servers=%s %s"
                .formatted(jar, name, cluster.bootstrapServers, options))
        .requireSuccess();
  }

  private static void restartBusiestWorker() throws IOException {
    JsonNode worker =
        cluster.listNodes(node -> node.path("task_count").asInt() > 0).stream()
            .max(Comparator.comparingInt(node -> node.path("task_count").asInt()))
            .orElseThrow();
    cluster.sendSignal("KILL", worker);
    cluster.startNode(worker);
  }
}
