package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the grid job's rules and the command line's errors on one shared cluster. */
@Tag("process")
final class GridRulesTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster(2, 1);
    cluster.runGridcheck("topics").requireSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "none, ''",
    "lz4, --param join=keyed --param regions=false",
    "zstd, --transport *=tcp",
    "gzip, --transport *=shm",
    "snappy, --parallelism 7"
  })
  void matchesTheOracleOnEveryRule(String compression, String submitArguments) throws IOException {
    String options = GridInput.JOB_OPTIONS + " --topic-prefix " + compression + ".";
    writeInput(compression);
    cluster.submitGridJob(compression, options, submitArguments).requireSuccess();
    JsonNode report =
        Polling.waitUntilPresent(
                TestCluster.TIMEOUT,
                "the output is incomplete",
                () -> {
                  cluster.runGridcheck("verify --prefix-ok " + options).requireSuccess();
                  return Optional.of(cluster.runGridcheck("verify " + options))
                      .filter(result -> result.exitCode() == 0);
                })
            .parseLastLine();
    assertThat(report.at("/alerts/received").asInt()).isGreaterThan(1000);
    assertThat(report.at("/windows/received").asInt()).isGreaterThan(100);
    assertThat(readKeys(compression + ".rejects", report.at("/rejects/received").asInt()))
        .doesNotContain("valid")
        .filteredOn("malformed"::equals)
        .hasSize(GridInput.MALFORMED_COUNT);
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "no partition is named",
        () ->
            cluster
                .getJobStatus(compression)
                .path("watermark_holder")
                .toString()
                .contains("feeder-events"));
    cluster.runWeir("job cancel " + compression).requireSuccess();
  }

  @Test
  void failsWhenRetentionHasRemovedUnreadRecords() throws IOException {
    cluster.runGridcheck("topics --topic-prefix lost.").requireSuccess();
    cluster.submitGridJob("lost", "--topic-prefix lost.", "").requireSuccess();
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the source has not resolved its offsets",
        () -> cluster.fetchAcknowledgedOffsets("lost").size() == 72);
    cluster.runWeir("job stop lost").requireSuccess();
    try (var input = new GridInput(cluster.bootstrapServers, "lost.", "none");
        Admin admin =
            Admin.create(
                Map.of(
                    "bootstrap.servers", cluster.bootstrapServers, "enable.metrics.push", false))) {
      input.writeRecords();
      admin
          .deleteRecords(
              Map.of(new TopicPartition("lost.readings", 0), RecordsToDelete.beforeOffset(5)))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
    cluster.runWeir("job resume lost");
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the job has not failed",
        () ->
            cluster
                .runWeir("job status lost")
                .output()
                .contains("offset=0 of topic=lost.readings partition=0 is out of range"));
    assertThat(cluster.runWeir("job status lost").output()).contains("in operator readings");
    cluster.runWeir("job cancel lost").requireSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--param window-ms=0 | window-ms=0 is not an integer from 1",
        "--param topic-prefix=absent. | cannot find topic absent.",
        "--transport *=local | edge feeder-events->join cannot use transport=local",
        "--transport *=udp | there is no such transport",
        "--transport nothing=tcp | matches none of the edges",
        "--param kafka.isolation.level=x | is not supported"
      })
  void refusesAnInvalidSubmission(String arguments, String expectedMessage) throws IOException {
    TestCluster.Result result = cluster.submitGridJob("invalid", "", arguments);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains(expectedMessage);
    assertThat(cluster.runWeir("job status invalid").output()).contains("there is no job invalid");
  }

  @Test
  void requiresCredentialsExceptForHealth() throws IOException {
    String url = cluster.findLeader().path("http_url").asText();
    assertThat(
            ((HttpURLConnection) URI.create(url + "/health").toURL().openConnection(Proxy.NO_PROXY))
                .getResponseCode())
        .isEqualTo(200);
    assertThat(
            ((HttpURLConnection)
                    URI.create(url + "/api/jobs").toURL().openConnection(Proxy.NO_PROXY))
                .getResponseCode())
        .isEqualTo(401);
  }

  private static void writeInput(String compression) throws IOException {
    cluster.runGridcheck("topics --topic-prefix " + compression + ".").requireSuccess();
    try (var input = new GridInput(cluster.bootstrapServers, compression + ".", compression)) {
      input.writeRecords();
    }
  }

  private static List<String> readKeys(String topic, int recordCount) throws IOException {
    var keys = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                cluster.bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "enable.metrics.push",
                false),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, 8)
              .mapToObj(partition -> new TopicPartition(topic, partition))
              .toList());
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "records are missing",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
            return keys.size() == recordCount;
          });
    }
    return keys;
  }
}
