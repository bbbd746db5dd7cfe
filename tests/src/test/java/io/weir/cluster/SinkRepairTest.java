package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ConnectorContext;
import io.weir.connector.postgres.PostgresSink;
import io.weir.http.Polling;
import io.weir.testing.connector.SinkWriters;
import io.weir.testing.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resolves each fault of a PostgreSQL sink with the command that the job's error names. */
@Tag("process")
final class SinkRepairTest {
  private static final int KEY_COUNT = 50;

  record Amount(long amount) {}

  @TempDir Path directory;
  private TestCluster cluster;
  private PostgresServer postgres;

  @Test
  void continuesAfterEachRepair() throws Exception {
    try (var server = new PostgresServer();
        var startedCluster = new TestCluster(directory, false)) {
      postgres = server;
      cluster = startedCluster;
      submitJob();
      appendRows(0);
      waitForBatches(1);

      var laterJob = new ConnectorContext("totals", "later", Long.MAX_VALUE, 1, "history", 0);
      SinkWriters.openWriter(
              PostgresSink.ofAppend(postgres.getUrl(), "history", Amount.class), laterJob, 0)
          .close();
      appendRows(1);
      runNamedRepair("take-over-sink");
      waitForBatches(2);

      postgres.executeSql(
          "UPDATE weir_progress SET sequence = 0 WHERE (job_name, sink_id) = ('totals', 'history')");
      appendRows(2);
      runNamedRepair("reset-sink");
      waitForBatches(3);

      appendText(new UUID(0, 0) + ",-77\n");
      appendRows(3);
      runNamedRepair("divert-record");
      waitForBatches(4);

      cluster.runWeir("job cancel totals").requireSuccess();
      assertThat(selectValues("SELECT count(*) FROM history GROUP BY key"))
          .hasSize(4 * 2 * KEY_COUNT)
          .containsOnly("1");
      assertThat(selectValues("SELECT amount FROM latest WHERE amount > 0"))
          .hasSize(4 * KEY_COUNT)
          .containsOnly("2");
      try (Stream<Path> paths = Files.walk(directory.resolve("cluster/store/diverted"))) {
        List<Path> files = paths.filter(Files::isRegularFile).toList();
        assertThat(files).hasSize(1);
        assertThat(files.getFirst()).content().hasLineCount(1).contains("-77", "check constraint");
      }
    }
  }

  private void submitJob() throws IOException, SQLException {
    postgres.executeSql(
        """
        CREATE TABLE history (key text, amount bigint CHECK (amount > 0));
        CREATE TABLE latest (key uuid PRIMARY KEY, amount bigint)""");
    Files.createDirectory(directory.resolve("input"));
    appendText("key,amount\n");
    cluster.startCluster(1, 1);
    cluster
        .runWeir(
            "job submit %s --name totals --parallelism 1 --param directory=%s --param url=%s"
                .formatted(
                    JobJars.writeJar(RunningTotalJob.class, directory),
                    directory,
                    postgres.getUrl()))
        .requireSuccess();
  }

  /** Appends two spellings of each of several new UUIDs. The later one has the amount 2. */
  private void appendRows(int batchIndex) throws IOException {
    var text = new StringBuilder();
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = new UUID(-1 - batchIndex, index).toString();
      text.append(key.toUpperCase(Locale.ROOT)).append(",1\n").append(key).append(",2\n");
    }
    appendText(text.toString());
  }

  private void appendText(String text) throws IOException {
    Files.writeString(
        directory.resolve("input/amounts.csv"),
        text,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private void runNamedRepair(String action) throws IOException {
    String command = "job repair " + action + " totals --operator history";
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "no error names " + command,
        () -> cluster.getJobStatus("totals").toString().contains("`weir " + command + "`"));
    cluster.runWeir(command).requireSuccess();
  }

  /** Returns once a checkpoint knows that {@code batchCount} batches are published. */
  private void waitForBatches(int batchCount) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the output is incomplete",
        () -> selectValues("SELECT key FROM history").size() >= batchCount * 2 * KEY_COUNT);
    cluster.waitForCommit("totals", () -> true);
    cluster.waitForCommit("totals", () -> true);
  }

  private List<String> selectValues(String sql) throws IOException {
    try {
      return postgres.executeSql(sql);
    } catch (SQLException exception) {
      throw new IOException(exception);
    }
  }
}
