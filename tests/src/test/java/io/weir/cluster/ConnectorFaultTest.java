package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.PostgresServer;
import io.weir.testing.server.SeaweedServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the file and PostgreSQL connectors, with checkpoints in S3, through the faults of {@link
 * FaultTest} while input arrives, and compares each key's output in order.
 */
@Tag("process")
final class ConnectorFaultTest {
  private static final int FILE_COUNT = 3;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Map<String, List<Long>> expectedTotals = new TreeMap<>();

  @Test
  void writesExactlyOnceThroughFaults() throws Exception {
    try (var postgres = new PostgresServer();
        var seaweed = new SeaweedServer();
        var cluster = new TestCluster(directory, false)) {
      postgres.executeSql(
          """
          CREATE TABLE history (id bigserial, key text, amount bigint);
          CREATE TABLE latest (key text PRIMARY KEY, amount bigint)""");
      Files.createDirectory(directory.resolve("input"));
      for (int index = 0; index < FILE_COUNT; index++) {
        Files.writeString(getInputFile(index), "key,amount\n");
      }
      cluster.startCluster(3, 2, "--store " + seaweed.getStoreUri("cluster"));
      cluster
          .runWeir(
              "job submit %s --name totals --param directory=%s --param url=%s"
                  .formatted(
                      JobJars.writeJar(RunningTotalJob.class, directory),
                      directory,
                      postgres.getUrl()))
          .requireSuccess();
      try (var load = Executors.newSingleThreadScheduledExecutor()) {
        var _ = load.scheduleWithFixedDelay(this::appendRows, 0, 20, TimeUnit.MILLISECONDS);
        injectFaults(cluster, postgres);
      }
      waitForOutput(postgres);
      repairTruncatedFile(cluster);
      waitForOutput(postgres);
      cluster.runWeir("job stop totals").requireSuccess();
      verifyOutput(postgres);
      verifyRenamedFileFailsTheJob(cluster);
      String password = postgres.getUrl().replaceAll(".*password=", "");
      assertThat(cluster.getJobStatus("totals").toString()).doesNotContain(password);
      assertThat(String.join("\n", readLines(directory.resolve("cluster/logs"))))
          .doesNotContain(password);
    }
  }

  private void injectFaults(TestCluster cluster, PostgresServer postgres) throws IOException {
    cluster.waitForCommit("totals");
    JsonNode paused = cluster.findNode("worker-2");
    int attempt = getAttempt(cluster);
    cluster.sendSignal("STOP", paused);
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the paused worker is not replaced",
        () -> getAttempt(cluster) > attempt);
    cluster.waitForCommit("totals");
    cluster.sendSignal("CONT", paused);
    postgres.crashAndRestart();
    cluster.sendSignal("KILL", cluster.findNode("worker-1"));
    cluster.waitForCommit("totals");
    cluster.sendSignal("KILL", cluster.findLeader());
    cluster.waitForCommit("totals");
    for (JsonNode node : cluster.listNodes(node -> node.path("alive").asBoolean())) {
      cluster.sendSignal("KILL", node);
    }
    cluster.runWeir("cluster start").requireSuccess();
    cluster.waitForCommit("totals");
    cluster.runWeir("job update totals --parallelism 2").requireSuccess();
  }

  private void waitForOutput(PostgresServer postgres) throws IOException {
    long rowCount = expectedTotals.values().stream().mapToLong(List::size).sum();
    Polling.waitUntil(
        TestCluster.TIMEOUT, "the output is incomplete", () -> countRows(postgres) >= rowCount);
  }

  /** The totals of the new rows continue from the job's state. */
  private void repairTruncatedFile(TestCluster cluster) throws IOException {
    Files.writeString(getInputFile(0), "key,amount\n");
    for (int count = 0; count < 20; count++) {
      appendRows();
    }
    String command =
        "job repair set-position totals --operator input --partition 0 --offset earliest";
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "no error names the repair",
        () -> cluster.getJobStatus("totals").toString().contains(command));
    cluster.runWeir(command).requireSuccess();
  }

  private void verifyOutput(PostgresServer postgres) throws SQLException, IOException {
    assertThat(groupByKey(postgres.executeSql("SELECT to_json(history) FROM history ORDER BY id")))
        .isEqualTo(expectedTotals);
    assertThat(groupByKey(readLines(directory.resolve("output")))).isEqualTo(expectedTotals);
    var lastTotals = new TreeMap<>(expectedTotals);
    lastTotals.replaceAll((_, totals) -> List.of(totals.getLast()));
    assertThat(groupByKey(postgres.executeSql("SELECT to_json(latest) FROM latest")))
        .isEqualTo(lastTotals);
  }

  private void verifyRenamedFileFailsTheJob(TestCluster cluster) throws IOException {
    Files.move(getInputFile(0), getInputFile(FILE_COUNT));
    cluster.runWeir("job resume totals");
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the job reads a renamed file",
        () -> cluster.getJobStatus("totals").toString().contains("at the checkpoint and is now"));
  }

  /** Each key belongs to one file, so that its order is defined. */
  private void appendRows() {
    int fileIndex = random.nextInt(FILE_COUNT);
    var text = new StringBuilder();
    for (int count = 0; count < 40; count++) {
      String key = fileIndex + "-" + random.nextInt(1 + random.nextInt(300));
      int amount = 1 + random.nextInt(100);
      List<Long> totals = expectedTotals.computeIfAbsent(key, _ -> new ArrayList<>());
      totals.add(amount + (totals.isEmpty() ? 0 : totals.getLast()));
      text.append(key).append(',').append(amount).append('\n');
    }
    try {
      Files.writeString(getInputFile(fileIndex), text, StandardOpenOption.APPEND);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getInputFile(int index) {
    return directory.resolve("input/part-" + index + ".csv");
  }

  private static int getAttempt(TestCluster cluster) throws IOException {
    return cluster.getJobStatus("totals").path("attempt").asInt();
  }

  private static long countRows(PostgresServer postgres) throws IOException {
    try {
      return Long.parseLong(postgres.executeSql("SELECT count(*) FROM history").getFirst());
    } catch (SQLException exception) {
      throw new IOException(exception);
    }
  }

  /** Returns the lines of a directory's files, in name order. */
  private static List<String> readLines(Path directory) throws IOException {
    var lines = new ArrayList<String>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  private static Map<String, List<Long>> groupByKey(List<String> jsonRows) throws IOException {
    var amounts = new TreeMap<String, List<Long>>();
    for (String text : jsonRows) {
      JsonNode row = JsonFormat.MAPPER.readTree(text);
      amounts
          .computeIfAbsent(row.path("key").asText(), _ -> new ArrayList<>())
          .add(row.path("amount").asLong());
    }
    return amounts;
  }
}
