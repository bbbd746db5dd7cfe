package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.weir.cli.cluster.LocalCluster;
import io.weir.cluster.HeapLimitJob.Row;
import io.weir.cluster.HeapLimitJob.Shape;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.server.PostgresServer;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * P4: input within the documented limits ends no worker. Whether a heap overflows depends on
 * timing.
 */
@Tag("process")
final class HeapLimitTest {
  private static final String EXHAUSTED_HEAP = "the workers that have run out of heap";
  private static final String LIST_LIMIT = "cannot read a list";
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

  /** For a test that requires the job to finish or to fail, however slow the machine is. */
  private static final Duration OUTCOME_TIMEOUT = Duration.ofMinutes(5);

  private Duration observationTime = OBSERVATION_TIME;

  @TempDir(cleanup = CleanupMode.ALWAYS)
  Path directory;

  @Test
  void survivesAListThatOnlyItsPanesTogetherMakeTooLarge() throws Exception {
    observationTime = OUTCOME_TIMEOUT;
    writeRows("input/0.csv", 480, index -> new Row(index * 1000L, 0, 0, 160, 1000));
    assertThat(runJob(Shape.SLIDING_LIST, "192m", "").path("errors").findValuesAsText("message"))
        .anyMatch(message -> message.contains(LIST_LIMIT + " of key=0 in the window"));
  }

  @Test
  void firesManyListsThatAreEachBelowTheLimit() throws Exception {
    writeRows("input/0.csv", 160, index -> new Row(index * 3000L, index / 10, 0, 400, 1000));
    checkNoFailure(runJob(Shape.SLIDING_LIST, "192m", ""));
  }

  @Test
  void firesManyPanesWithLargeAccumulators() throws Exception {
    writeRows("input/0.csv", 64, index -> new Row(index * 1000L, index, 0, 1, 1_000_000));
    checkNoFailure(runJob(Shape.SLIDING_ITEM, "192m", ""));
  }

  @Test
  void readsAListWithFewLiveElementsInABacklog() throws Exception {
    writeRows(
        "input/0.csv",
        1200,
        index -> new Row(index * 500L, 0, 0, index % 2 * 99 + 1, index % 2 * 1000));
    checkNoFailure(runJob(Shape.EXPIRING_LIST, "256m", ""));
  }

  @Test
  void refusesRecordsAboveAnEighthOfTheHeap() throws Exception {
    observationTime = OUTCOME_TIMEOUT;
    writeLargeRecords(60_000_000);
    assertThat(runJob(Shape.RUNNING_COUNT, "1g", "").path("errors").toString())
        .contains("maxRecordBytes=", "source=input", "offset=");
  }

  @Test
  void survivesLargeRecordsBeforeAKeyedSink() throws Exception {
    observationTime = OUTCOME_TIMEOUT;
    writeLargeRecords(36_000_000);
    assertThat(runJob(Shape.RUNNING_COUNT, "1g", "").path("state").asText()).isEqualTo("FINISHED");
  }

  @Test
  void survivesLargeAccumulatorsAfterASmallOne() throws Exception {
    writeRows("input/0.csv", 1000, index -> new Row(index, index, 0, 1, index == 0 ? 10 : 400_000));
    checkNoFailure(runJob(Shape.LATEST_ITEM, "256m", ""));
  }

  @Test
  void survivesABurstOfSmallFrames() throws Exception {
    writeRows("input/0.csv", 2, index -> new Row(index, 0, 1, 1_000_000, 250));
    checkNoFailure(runJob(Shape.CALLS, "192m", ""));
  }

  @Test
  void survivesALateMarkerOnABusyChannel() throws Exception {
    writeRows("input/0.csv", 100_000, _ -> new Row(1, 0, 1, 100, 500));
    writeRows("versions/0.csv", 1, _ -> new Row(0, 0, 0, 0, 0));
    writeRows(
        "tariffs/0.csv", 20_000, index -> new Row(index, 0, 0, 0, index == 19_999 ? 20_000 : 0));
    checkNoFailure(runJob(Shape.DELAYED_BROADCAST, "192m", ""));
  }

  @Test
  void survivesManyPartitionsBehindAWideJoin() throws Exception {
    for (int file = 0; file < 4096; file++) {
      writeRows("input/" + file + ".csv", 5, index -> new Row(index, 0, 1, 10, 0));
    }
    writeRows("versions/0.csv", 1, _ -> new Row(0, 0, 0, 0, 0));
    assertThat(runJob(Shape.JOIN, "512m", " --parallelism 128").path("refusal").asText())
        .contains("offsets of the input partitions");
  }

  @Test
  void survivesPartitionsThatAreAddedBehindAWideJoin() throws Exception {
    observationTime = OUTCOME_TIMEOUT;
    writeRows("input/0.csv", 1, _ -> new Row(0, 0, 0, 1, 0));
    writeRows("versions/0.csv", 1, _ -> new Row(0, 0, 0, 0, 0));
    JsonNode status =
        runJob(
            Shape.FOLLOWED_JOIN,
            "512m",
            " --parallelism 128",
            () -> {
              for (int file = 1; file < 4096; file++) {
                writeRows("input/%04d.csv".formatted(file), 1, _ -> new Row(0, 0, 0, 1, 0));
              }
              return null;
            });
    assertThat(status.path("errors").findValuesAsText("message"))
        .anyMatch(message -> message.contains("with an offset for each of partitionCount="));
  }

  @Test
  void survivesManyFollowedFiles() throws Exception {
    for (int file = 0; file < 20_000; file++) {
      writeRows("input/" + file + ".csv", 220, _ -> new Row(1_700_000_000_000L, 0, 0, 0, 0));
    }
    assertThat(runJob(Shape.FOLLOWED_FILES, "96m", "").path("refusal").asText())
        .contains("maxFileCount=", "--worker-memory");
  }

  @Test
  @ExpectedFailure(
      value = "unconfirmed-first-times-exhaust-heap",
      message = EXHAUSTED_HEAP,
      timingDependent = true)
  void survivesManyFilesWithOneTimestampEach() throws Exception {
    for (int file = 0; file < 1000; file++) {
      writeRows("input/" + file + ".csv", 900, _ -> new Row(1_700_000_000_000L, 0, 0, 0, 0));
    }
    runJob(Shape.UNCONFIRMED_TIMES, "96m", "");
  }

  @Test
  void survivesABacklogOfSmallRows() throws Exception {
    writeRows("input/0.csv", 2000, index -> new Row(index, 0, 1, 1000, 20));
    try (var postgres = new PostgresServer()) {
      postgres.executeSql("CREATE TABLE items (key int, text text)");
      checkNoFailure(runJob(Shape.TABLE, "128m", " --param url=" + postgres.getUrl()));
    }
  }

  @Test
  @ExpectedFailure(
      value = "records-near-limit-end-worker",
      message = EXHAUSTED_HEAP,
      timingDependent = true)
  void survivesLargeRowsWithACharacterBeyondLatin1() throws Exception {
    writeLargeRecords(20_000_000);
    try (var postgres = new PostgresServer()) {
      postgres.executeSql("CREATE TABLE items (key int, text text)");
      runJob(Shape.TABLE, "512m", " --param text=unicode --param url=" + postgres.getUrl());
    }
  }

  /** A refusal or a failure would also leave the worker alive. */
  private static void checkNoFailure(JsonNode status) {
    assertThat(status.path("refusal").asText()).isEmpty();
    assertThat(status.path("errors")).isEmpty();
  }

  /** Returns the job's status once it has ended or failed, or after {@link #OBSERVATION_TIME}. */
  private JsonNode runJob(Shape shape, String workerMemory, String options) throws Exception {
    return runJob(shape, workerMemory, options, () -> null);
  }

  private JsonNode runJob(
      Shape shape, String workerMemory, String options, Callable<?> afterSubmission)
      throws Exception {
    try (var cluster = new TestCluster(directory, false)) {
      cluster
          .runWeir(
              "cluster start --coordinators 1 --workers 1 --threads 2 --worker-memory %s --base-port %d"
                  .formatted(workerMemory, TestPorts.reservePorts()))
          .requireSuccess();
      Path log = directory.resolve("cluster/logs/worker-1.log");
      TestCluster.Command command =
          cluster.startWeir(
              "job submit %s --name job --param directory=%s --param shape=%s%s"
                  .formatted(
                      JobJars.writeJar(HeapLimitJob.class, directory), directory, shape, options));
      Process submission = command.process();
      var client = LocalCluster.openCluster(directory.resolve("cluster")).createClient();
      try {
        long endNanos = Long.MAX_VALUE;
        while (true) {
          boolean isSubmitted = !submission.isAlive();
          assertThat(Files.readString(log)).as(EXHAUSTED_HEAP).doesNotContain("OutOfMemoryError");
          if (isSubmitted && submission.exitValue() != 0) {
            String refusal = command.awaitResult().output();
            if (!client.getJson("/api/jobs").isEmpty()) {
              // The job has failed before the submission saw it running.
              return client.getJson("/api/jobs/job");
            }
            assertThat(refusal).contains("memory");
            return JsonNodeFactory.instance.objectNode().put("refusal", refusal);
          }
          if (isSubmitted && endNanos == Long.MAX_VALUE) {
            afterSubmission.call();
          }
          if (isSubmitted) {
            endNanos = Math.min(endNanos, System.nanoTime() + observationTime.toNanos());
            JsonNode status = client.getJson("/api/jobs/job");
            if (status.path("state").asText().equals("FINISHED")
                || !status.path("errors").isEmpty()
                || System.nanoTime() > endNanos) {
              assertThat(Files.readString(log))
                  .as(EXHAUSTED_HEAP)
                  .doesNotContain("OutOfMemoryError");
              return status;
            }
          }
          Thread.sleep(200);
        }
      } finally {
        submission.destroyForcibly();
      }
    }
  }

  private void writeLargeRecords(int length) throws IOException {
    for (int file = 0; file < 2; file++) {
      int firstKey = 4 * file;
      writeRows(
          "input/" + file + ".csv", 4, index -> new Row(index, firstKey + index, 0, 1, length));
    }
  }

  private void writeRows(String name, int rowCount, IntFunction<Row> rows) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    Stream<String> lines =
        IntStream.range(0, rowCount)
            .mapToObj(rows)
            .map(
                row ->
                    row.time()
                        + ","
                        + row.key()
                        + ","
                        + row.keyStep()
                        + ","
                        + row.itemCount()
                        + ","
                        + row.length());
    Files.write(
        file, Stream.concat(Stream.of("time,key,keyStep,itemCount,length"), lines).toList());
  }
}
