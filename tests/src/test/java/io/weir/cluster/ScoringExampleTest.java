package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.examples.scoring.MockService;
import io.weir.http.Polling;
import io.weir.testing.server.TestPorts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/scoring} through kills, an outage of its service and a rescaling. */
@Tag("process")
final class ScoringExampleTest {
  private static final int BATCH_SIZE = 3000;

  private final Random random = new Random(1);
  private final Map<String, List<String>> expected = new TreeMap<>();

  @Test
  void publishesEachScoreOnceAndInTheOrderOfItsMeter(@TempDir Path directory) throws Exception {
    int port = TestPorts.reservePorts();
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster(2, 1);
      var topics = new TestTopics(cluster.bootstrapServers);
      topics.createTopics(3, "readings", "scores");
      try (var _ = new MockService(port)) {
        cluster
            .runWeir(
                "job submit %s --name scoring --parallelism 2 --param bootstrap-servers=%s --param service-url=http://127.0.0.1:%d/"
                    .formatted(
                        TestCluster.ROOT.resolve("examples/scoring/target/scoring.jar"),
                        cluster.bootstrapServers,
                        port))
            .requireSuccess();
        sendReadings(topics);
        cluster.restartBusiestWorker();
        assertScores(topics, BATCH_SIZE);
      }

      sendReadings(topics);
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the job has no stall cause",
          () -> cluster.runWeir("job status scoring").output().contains("ConnectException"));
      cluster.runWeir("job rescale scoring --parallelism 3").requireSuccess();
      cluster.restartBusiestWorker();

      try (var _ = new MockService(port)) {
        assertScores(topics, 2 * BATCH_SIZE);
      }
    }
  }

  private void sendReadings(TestTopics topics) {
    try (var producer = topics.createProducer()) {
      for (int index = 0; index < BATCH_SIZE; index++) {
        String meterId = "m" + random.nextInt(1 + random.nextInt(200));
        long watts = random.nextInt(10_000) - 100;
        String fields = "{\"meter_id\":\"%s\",\"watts\":%d".formatted(meterId, watts);
        var _ =
            producer.send(
                new ProducerRecord<>("readings", meterId, (fields + "}").getBytes(UTF_8)));
        expected
            .computeIfAbsent(meterId, _ -> new ArrayList<>())
            .add(fields + ",\"score\":" + (watts < 0 ? "null" : Long.toString(watts % 101)) + "}");
      }
    }
  }

  private void assertScores(TestTopics topics, int recordCount) throws Exception {
    Map<String, List<String>> actual = new TreeMap<>();
    for (var record : topics.readRecords("scores", recordCount)) {
      actual
          .computeIfAbsent(record.key(), _ -> new ArrayList<>())
          .add(new String(record.value(), UTF_8));
    }
    assertThat(actual).isEqualTo(expected);
  }
}
