package gridcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import gridcheck.engine.TestEngine;
import gridcheck.job.JobParameters;
import gridcheck.job.Topic;
import gridcheck.kafka.Broker;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Polling;
import gridcheck.kafka.TopicReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Runs the subcommands against a real broker and {@link TestEngine}. */
@Tag("process")
class EndToEndTest {
  private static final JobParameters JOB = new JobParameters(1000, 200, 200, 2, 3);
  private static final String JOB_OPTIONS =
      " --window-ms 1000 --lateness-ms 200 --max-skew-ms 200 --season-windows 2 --history-depth 3";
  private static final String VERIFY = "verify --timeout 0 --grace-period 0" + JOB_OPTIONS;

  /** Above the ports that concurrent modules reserve, and below the ephemeral range. */
  private static final int FIRST_PORT = 29_900;

  @TempDir private static Path directory;
  private static Broker broker;
  private static String bootstrapServers;

  private String topicPrefix;
  private Cluster cluster;

  @BeforeAll
  static void startBroker() throws IOException {
    int port = findFreePort(FIRST_PORT);
    broker = new Broker(directory, "127.0.0.1", port, findFreePort(port + 1));
    bootstrapServers = "127.0.0.1:" + port;
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  @BeforeEach
  void createTopics(TestInfo testInfo) throws IOException {
    topicPrefix = testInfo.getTestMethod().orElseThrow().getName() + "-";
    runCommand(0, "topics");
    cluster = new Cluster(bootstrapServers, topicPrefix);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void verifiesBacklogAndDetectsCommittedDuplicate() throws IOException {
    JsonNode backlog =
        runCommand(
            0, "backlog --readings 400000 --rate 20000 --meters 3000 --feeders 200" + JOB_OPTIONS);
    assertEquals(400_000, backlog.get("readings").asLong());
    assertEquals(400, backlog.at("/expected/alerts").asDouble(), 80);
    assertTrue(backlog.at("/expected/rejects").asLong() > 0);
    Path backlogFile = Files.writeString(directory.resolve("backlog.json"), backlog.toString());
    runCommand(1, "drain --timeout 0 --expect " + backlogFile);
    assertEquals(backlog.at("/expected/windows"), runCommand(1, VERIFY).at("/windows/missing"));
    try (var _ = new TestEngine(cluster, JOB)) {
      runCommand(0, VERIFY + " --prefix-ok");
      runCommand(0, "drain --timeout 60 --expect " + backlogFile);
    }
    runCommand(0, VERIFY);
    runCommand(1, VERIFY.replace("--history-depth 3", "--history-depth 2"));
    duplicateAlert(false);
    runCommand(0, VERIFY);
    duplicateAlert(true);
    assertEquals(1, runCommand(1, VERIFY).at("/alerts/duplicate").asLong());
    runCommand(1, VERIFY + " --prefix-ok");
  }

  @Test
  void verifiesSampleOfKeysAfterTrimmingTheOthers() throws IOException {
    String backlog = "backlog --readings 40000 --rate 20000 --meters 1000 --parts 2" + JOB_OPTIONS;
    assertEquals(
        40_000,
        runCommand(0, backlog + " --part 0").get("readings").asLong()
            + runCommand(0, backlog + " --part 1").get("readings").asLong());
    runCommand(1, VERIFY + " --part 0 --parts 16");
    try (var _ = new TestEngine(cluster, JOB)) {
      runCommand(0, "drain --timeout 60 --expect-from-input" + JOB_OPTIONS);
    }
    long expectedCount = countVerifiedWindows(0, 8) - countVerifiedWindows(8, 16);
    runCommand(0, "trim --retention 0 --parts 16 --kept-parts 1");
    assertEquals(expectedCount, countVerifiedWindows(0, 16));
    runCommand(2, VERIFY + " --part 8 --parts 16");
    assertTrue(runCommand(2, VERIFY + " --part 0 --parts 3").toString().contains("parts=3"));
  }

  private long countVerifiedWindows(int partIndex, int partCount) throws IOException {
    return runCommand(0, VERIFY + " --part " + partIndex + " --parts " + partCount)
        .at("/windows/received")
        .asLong();
  }

  @Test
  void measuresLiveDelays() throws IOException {
    Path timeline = directory.resolve("timeline.csv");
    try (var _ = new TestEngine(cluster, JOB)) {
      JsonNode summary =
          runCommand(
              0,
              "live --rate 10000 --meters 1000 --duration 5 --warmup 1 --start-delay 1"
                  + " --verify --timeline "
                  + timeline
                  + JOB_OPTIONS);
      assertTrue(summary.at("/verify/ok").asBoolean());
      assertTrue(summary.at("/alert_delay_ms/p50").asDouble() > 0, summary.toString());
      // The closes at 1.2, 2.2, 3.2 and 4.2 s.
      assertEquals(4, summary.get("window_closes").asInt());
    }
    assertEquals(6, Files.readAllLines(timeline).size());
  }

  @Test
  void reportsErrorsAsJson() throws IOException {
    assertTrue(runCommand(2, "topics").get("error").asText().contains("TopicExistsException"));
    assertTrue(runCommand(2, "verify --window-ms 0").get("error").asText().contains("window-ms=0"));
    assertTrue(runCommand(2, "backlog --rate 1").get("error").asText().contains("--readings"));
  }

  /** Returns when the transaction marker is in the log. */
  private void duplicateAlert(boolean commit) {
    AtomicReference<ConsumerRecord<byte[], byte[]>> alert = new AtomicReference<>();
    long[] endOffsets = cluster.fetchEndOffsets(Topic.ALERTS);
    TopicReader.readUpTo(
        cluster, Topic.ALERTS, endOffsets, (_, records) -> records.forEach(alert::set));
    try (var producer = TestEngine.createTransactionalProducer(cluster)) {
      producer.beginTransaction();
      var _ =
          producer.send(
              new ProducerRecord<>(alert.get().topic(), alert.get().key(), alert.get().value()));
      producer.flush();
      if (commit) {
        producer.commitTransaction();
      } else {
        producer.abortTransaction();
      }
    }
    int partition = alert.get().partition();
    assertTrue(
        Polling.waitUntil(
            Duration.ofSeconds(30),
            () -> cluster.fetchEndOffsets(Topic.ALERTS)[partition] > endOffsets[partition]));
  }

  private JsonNode runCommand(int expectedExitCode, String command) throws IOException {
    PrintStream originalOutput = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      int exitCode =
          Main.runCommand(
              (command + " -b " + bootstrapServers + " --topic-prefix " + topicPrefix).split(" "));
      assertEquals(expectedExitCode, exitCode, output.toString(UTF_8));
    } finally {
      System.setOut(originalOutput);
    }
    return Summary.MAPPER.readTree(output.toString(UTF_8).lines().toList().getLast());
  }

  private static int findFreePort(int firstPort) throws IOException {
    for (int port = firstPort; port < FIRST_PORT + 100; port++) {
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (BindException _) {
        // The port is in use.
      }
    }
    throw new IOException("no free port from firstPort=" + firstPort);
  }
}
