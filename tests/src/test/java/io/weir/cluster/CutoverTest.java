package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts the grid job from a consumer group and rewinds it, each with a killed worker. */
@Tag("process")
final class CutoverTest {
  private static final String OPTIONS =
      "--window-ms 5000 --lateness-ms 1000 --max-skew-ms 1000 --season-windows 2";
  private static final Instant FIRST_TIME = Instant.parse("2026-01-01T00:00:00Z");

  @TempDir Path directory;

  @Test
  void publishesOnlyWholeResultsAfterAStartAndARewind() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster(3, 1);
      cluster.runGridcheck("topics --partitions 8").requireSuccess();
      cluster
          .runGridcheck("backlog --partitions 8 --readings 300000 --rate 5000 " + OPTIONS)
          .requireSuccess();
      assertThat(cluster.submitGridJob("grid", OPTIONS, "--param start=group:former").output())
          .contains("group=former has committed no offset");

      saveCutover(cluster, FIRST_TIME.plusMillis(32_500));
      assertThat(
              cluster
                  .submitGridJob("grid", OPTIONS, "--param start=group:former")
                  .requireSuccess()
                  .output())
          .contains("source readings starts at group:former", "up to 2026-01-01T00:00:33");
      long windowCount = killWorkerAndVerify(cluster, "worker-1");

      Instant rewindTime = FIRST_TIME.plusMillis(12_500);
      String command = "job rewind grid --to-time " + rewindTime;
      for (String option : List.of(" --dry-run", "")) {
        TestCluster.Result refusal = cluster.runWeir(command + option);
        assertThat(refusal.exitCode()).isNotZero();
        assertThat(refusal.output())
            .contains("sinks=[alerts, rejects, windows]", "--allow-dropped-state=join,score");
      }
      saveCutover(cluster, rewindTime);
      cluster.runWeir(command + " --allow-dropped-state=join,score").requireSuccess();
      assertThat(killWorkerAndVerify(cluster, "worker-2")).isGreaterThan(windowCount);
    }
  }

  /** Returns the number of windows since the cutover. */
  private long killWorkerAndVerify(TestCluster cluster, String workerId) throws IOException {
    cluster.sendSignal("KILL", cluster.findNode(workerId));
    JsonNode report =
        cluster
            .runGridcheck(
                "verify --timeout 200 --cutover %s %s"
                    .formatted(directory.resolve("cutover.json"), OPTIONS))
            .requireSuccess()
            .parseLastLine();
    assertThat(report.at("/alerts/received").asLong()).isPositive();
    assertThat(report.at("/windows/received").asLong()).isPositive();
    return report.at("/windows/received").asLong();
  }

  /** Commits the offsets of {@code time} to the group {@code former}, with Kafka's own consumer. */
  private void saveCutover(TestCluster cluster, Instant time) throws IOException {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                cluster.bootstrapServers,
                "group.id",
                "former",
                "enable.metrics.push",
                false),
            new StringDeserializer(),
            new StringDeserializer())) {
      var timestamps = new HashMap<TopicPartition, Long>();
      consumer
          .partitionsFor("readings")
          .forEach(
              each ->
                  timestamps.put(
                      new TopicPartition(each.topic(), each.partition()), time.toEpochMilli()));
      var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
      consumer
          .offsetsForTimes(timestamps)
          .forEach(
              (partition, found) -> offsets.put(partition, new OffsetAndMetadata(found.offset())));
      consumer.commitSync(offsets);
    }
    cluster
        .runGridcheck("offsets --group former --save-cutover " + directory.resolve("cutover.json"))
        .requireSuccess();
  }
}
