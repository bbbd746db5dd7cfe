package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Injects faults into real processes while load runs, and has gridcheck verify every output record.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("process")
final class FaultTest {
  private static final String JOB_OPTIONS =
      "--window-ms 4000 --lateness-ms 1000 --max-skew-ms 1000 --season-windows 2 --history-depth 3";
  private static final Pattern LOAD_END = Pattern.compile("load start_ms=\\d+ end_ms=(\\d+)\\n");

  private TestCluster cluster;
  private TestCluster.Command load;

  @BeforeEach
  void startJob(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster(3, 2);
    cluster.runGridcheck("topics").requireSuccess();
    cluster.submitGridJob("grid", JOB_OPTIONS, "").requireSuccess();
    startLoad("", 0);
  }

  @AfterEach
  void verifyOutput() throws IOException {
    try (TestCluster closing = cluster) {
      // The load's own count can time out during a long fault, so the comparison of every record
      // decides.
      load.awaitResult();
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the output is incomplete",
          () -> {
            closing.runGridcheck("verify --prefix-ok " + JOB_OPTIONS).requireSuccess();
            return closing.runGridcheck("verify " + JOB_OPTIONS).exitCode() == 0;
          });
    }
  }

  @Test
  void survivesKillsOfAWorkerTheLeaderAndAllNodes() throws IOException {
    JsonNode worker = cluster.findNode("worker-1");
    cluster.sendSignal("KILL", worker);
    waitForCommit();
    int attempt = getAttempt();
    assertThat(attempt).isGreaterThan(1);
    cluster.sendSignal("KILL", cluster.findLeader());
    waitForCommit();
    assertThat(getAttempt()).as("a new leader adopts the attempt").isEqualTo(attempt);
    for (JsonNode node : cluster.listNodes(node -> node.path("alive").asBoolean())) {
      cluster.sendSignal("KILL", node);
    }
    cluster.runWeir("cluster start").requireSuccess();
    waitForCommit();
  }

  @Test
  void fencesAWorkerThatWakesAfterItsReplacementAndSurvivesABrokerRestart() throws IOException {
    JsonNode worker = cluster.findNode("worker-2");
    cluster.sendSignal("STOP", worker);
    Polling.waitUntil(
        TestCluster.TIMEOUT, "the paused worker is not replaced", () -> getAttempt() > 1);
    waitForCommit();
    cluster.sendSignal("CONT", worker);
    waitForCommit();
    cluster.restartBroker();
    waitForCommit();
  }

  @Test
  void ignoresAnAlertWorkerThatWakesAfterItsStandbyHasPublished() throws IOException {
    JsonNode before =
        Polling.waitUntilPresent(
            TestCluster.TIMEOUT,
            "the alert region has no standby",
            () -> Optional.of(getAlertRegion()).filter(each -> !each.path("standbys").isEmpty()));
    JsonNode worker = cluster.findNode(before.path("workers").path(0).asText());
    assertThat(before.path("workers")).doesNotContainAnyElementsOf(before.path("standbys"));

    renewEndedLoad();
    cluster.sendSignal("STOP", worker);
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the standby does not take over",
        () -> getAlertRegion().path("workers").equals(before.path("standbys")));
    long endOffsetSum = sumEndOffsets("alerts");
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the standby publishes nothing",
        () -> {
          renewEndedLoad();
          return sumEndOffsets("alerts") > endOffsetSum + 50;
        });
    cluster.sendSignal("CONT", worker);

    waitForCommit();
    assertThat(getAlertRegion().path("workers")).isEqualTo(before.path("standbys"));
  }

  @Test
  void acknowledgesNothingWithoutAMajorityAndCatchesUpAnEmptyReplica()
      throws IOException, InterruptedException {
    List<JsonNode> followers =
        cluster.listNodesFromLeader(
            node ->
                node.path("role").asText().equals("coordinator")
                    && !node.path("leader").asBoolean());
    for (JsonNode follower : followers) {
      cluster.sendSignal("KILL", follower);
    }
    Thread.sleep(5000);
    long acknowledged = sumAcknowledgedOffsets();
    Thread.sleep(3000);
    assertThat(sumAcknowledgedOffsets()).isEqualTo(acknowledged);
    Path dataDirectory = Path.of(followers.getFirst().path("data_directory").asText());
    Files.move(dataDirectory, dataDirectory.resolveSibling("lost-disk"));
    cluster.startNode(followers.getFirst());
    waitForCommit();
    assertThat(getAttempt()).as("the outage causes no restart").isEqualTo(1);
  }

  /** Workers 1 and 3 share a host label, and thus a checkpoint object. */
  @Test
  void survivesTheLossOfAWriteGroupsMachineAndOfAllWorkerDisks() throws IOException {
    cluster.runWeir("job update grid --param weir.write-group-min-workers=1").requireSuccess();
    waitForCommit();
    destroyWorkers("worker-1", "worker-3");
    waitForCommit();
    cluster.runWeir("cluster start").requireSuccess();
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the workers get no tasks",
        () -> cluster.listNodes(node -> node.path("task_count").asInt() > 0).size() == 3);
    waitForCommit();
    destroyWorkers("worker-1", "worker-2", "worker-3");
    cluster.runWeir("cluster start").requireSuccess();
    waitForCommit();
  }

  @Test
  void rescalesStopsAndResumes() throws IOException {
    cluster.runWeir("job update grid --parallelism 11").requireSuccess();
    waitForCommit();
    assertThat(cluster.runWeir("job update grid --param window-ms=5000").output())
        .contains("cannot restore")
        .contains("sizeMillis=5000");
    cluster.runWeir("job stop grid").requireSuccess();
    assertThat(cluster.getJobStatus("grid").path("state").asText()).isEqualTo("STOPPED");
    cluster.runWeir("job resume grid --parallelism 2 --transport *=tcp").requireSuccess();
    waitForCommit();
  }

  @Test
  void changesItsRegionsAndItsJoin() throws IOException {
    cluster.runWeir("savepoint create grid").requireSuccess();
    assertThat(getAttempt()).as("a savepoint causes no restart").isEqualTo(1);

    cluster.runWeir("job update grid --param regions=false --param join=keyed").requireSuccess();
    assertThat(listRegionNames()).containsExactly("main");

    Path savepoint = cluster.directory.resolve("savepoint");
    cluster.runWeir("job stop grid --savepoint " + savepoint).requireSuccess();
    cluster.runWeir("job cancel grid").requireSuccess();
    cluster.submitGridJob("grid", JOB_OPTIONS, "--savepoint " + savepoint).requireSuccess();
    assertThat(listRegionNames()).containsExactly("main", "alerts");
    assertThat(cluster.runWeir("job status grid").output()).contains("REGION", "alerts/readings");
  }

  private void startLoad(String options, long initialOffsetSum) throws IOException {
    load =
        cluster.startGridcheck(
            "live %s --rate 10000 --duration 40 --warmup 0 %s".formatted(JOB_OPTIONS, options));
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "no offsets are acknowledged",
        () -> sumAcknowledgedOffsets() > initialOffsetSum + 20_000);
  }

  /** On a saturated machine, the steps of a test that needs input can outlast one load. */
  private void renewEndedLoad() throws IOException {
    Matcher end = LOAD_END.matcher(Files.readString(load.outputFile()));
    if (end.find() && System.currentTimeMillis() >= Long.parseLong(end.group(1))) {
      load.awaitResult();
      // The oracle would count the output of all loads. verifyOutput compares every record.
      startLoad("--no-count", sumAcknowledgedOffsets());
    }
  }

  private void waitForCommit() throws IOException {
    cluster.waitForCommit("grid", () -> !load.process().isAlive());
  }

  private List<String> listRegionNames() throws IOException {
    return cluster.getJobStatus("grid").path("regions").findValuesAsText("name");
  }

  /** Stops all the workers before the first one ends, and removes their data directories. */
  private void destroyWorkers(String... ids) throws IOException {
    List<JsonNode> workers =
        cluster.listNodes(node -> List.of(ids).contains(node.path("id").asText()));
    for (JsonNode worker : workers) {
      cluster.sendSignal("STOP", worker);
    }
    for (JsonNode worker : workers) {
      cluster.sendSignal("KILL", worker);
      Path dataDirectory = Path.of(worker.path("data_directory").asText());
      Files.move(dataDirectory, Files.createTempDirectory(cluster.directory, null).resolve("lost"));
    }
  }

  private JsonNode getAlertRegion() throws IOException {
    return cluster.getJobStatus("grid").path("regions").path(1);
  }

  /** Counts the records and the markers that a reader of committed data has passed. */
  private long sumEndOffsets(String topic) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.bootstrapServers,
            "enable.metrics.push",
            false,
            "isolation.level",
            "read_committed");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      return consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private int getAttempt() throws IOException {
    return cluster.getJobStatus("grid").path("attempt").asInt();
  }

  private long sumAcknowledgedOffsets() {
    return cluster.fetchAcknowledgedOffsets("grid").stream().mapToLong(Long::longValue).sum();
  }
}
