package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Operates one job under load through the command line, across two clusters, and checks that its
 * output is exact.
 */
@Tag("process")
final class OperationsTest {
  @TempDir Path directory;
  private TestCluster cluster;
  private CounterLoad load;
  private String submission;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster(2, 1);
    load = new CounterLoad(cluster.bootstrapServers, "counts", "repeated-counts");
    submission = "job submit --param bootstrap-servers=" + cluster.bootstrapServers;
  }

  @AfterEach
  void stopCluster() throws IOException {
    load.close();
    cluster.close();
  }

  @Test
  void keepsOutputExactThroughEveryOperation() throws IOException {
    runWeir(
        submission
            + " --name counter "
            + CounterJob.writeJar(CounterJob.Original.class, directory));
    cluster.waitForCommit("counter");
    Path evolvedJar = CounterJob.writeJar(CounterJob.Evolved.class, directory);
    refuseIncompatibleUpgrades(evolvedJar);
    Optional<Path> firstSavepoint = createPortableSavepoint();
    Path earlySavepoint =
        (firstSavepoint.isPresent() ? firstSavepoint : createPortableSavepoint())
            .orElseThrow(() -> new AssertionError("two savepoints have unpublished output"));
    runWeir("node replace --id " + cluster.findLeader().path("id").asText());
    cluster.waitForCommit("counter");
    assertThat(getAttempt())
        .as("the attempt after refusals, a savepoint and a new leader")
        .isEqualTo(1);
    assertRefusal("job upgrade counter --jar " + evolvedJar, "components [removed]");
    runWeir("job upgrade counter --allow-dropped-state count:components --jar " + evolvedJar);
    changeWorkers();
    repairFailingJob();
    Path finalSavepoint = directory.resolve("final");
    runWeir("job stop counter --savepoint " + finalSavepoint);
    long stoppedCheckpoint = cluster.getJobStatus("counter").path("committed_checkpoint").asLong();
    Path movedSavepoint = Files.move(earlySavepoint, directory.resolve("early"));
    runWeir("cluster stop");
    Files.move(directory.resolve("cluster"), directory.resolve("first-cluster"));
    cluster.startCluster(1, 1);

    String restore = submission + " --param poison=accept " + evolvedJar + " --savepoint ";
    assertRefusal(restore + directory + " --name counter", "holds no savepoint");
    assertRefusal(
        restore + movedSavepoint + " --name counter --allow-dropped-state=count:components",
        "--reset-sink");
    runWeir(restore + finalSavepoint + " --name counter --parallelism 3");
    runWeir(
        restore
            + movedSavepoint
            + " --name copy --allow-dropped-state=count:components --reset-sink output --param output-topic=repeated-counts");
    load.close();
    assertThat(load.verifyOutput("counts").values()).containsOnly(1L);
    assertThat(load.verifyOutput("repeated-counts").values())
        .anyMatch(firstCount -> firstCount > 1);
    assertThat(cluster.getJobStatus("counter").path("committed_checkpoint").asLong())
        .isGreaterThan(stoppedCheckpoint);
  }

  /**
   * Returns empty only in the documented case: the sinks have not published within 5 s, which binds
   * the savepoint to their destinations.
   */
  private Optional<Path> createPortableSavepoint() throws IOException {
    long startNanos = System.nanoTime();
    JsonNode savepoint = runWeir("savepoint create counter --json").parseLastLine();
    if (savepoint.required("warnings").isEmpty()) {
      return Optional.of(Path.of(savepoint.path("location").asText()));
    }
    assertThat(savepoint.path("warnings"))
        .singleElement()
        .asString()
        .contains("unpublished output");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("the duration of a savepoint with unpublished output")
        .isGreaterThan(Duration.ofSeconds(5));
    return Optional.empty();
  }

  private void refuseIncompatibleUpgrades(Path evolvedJar) throws IOException {
    assertRefusal(
        "job upgrade counter --jar "
            + CounterJob.writeJar(CounterJob.Incompatible.class, directory),
        "cannot restore state/counter of operator count");
    assertRefusal(
        "job upgrade counter --param operator-id=renamed --jar " + evolvedJar,
        "--allow-dropped-state=count");
  }

  private void changeWorkers() throws IOException {
    assertRefusal("worker drain worker-1 worker-2", "no other worker");
    runWeir("cluster start --workers 3");
    runWeir("job rescale counter --parallelism 0");
    assertThat(cluster.listNodesFromLeader(node -> node.path("task_count").asInt() > 0))
        .map(node -> node.path("id").asText())
        .contains("worker-3");
    runWeir("worker drain worker-1");
    JsonNode drained = runWeir("worker list --json").parseLastLine().get(0);
    assertThat(drained.path("exclusion").asText()).isEqualTo("DRAINED");
    assertThat(drained.path("task_count").asInt()).isZero();
    runWeir("cluster start --workers 2");
  }

  private void repairFailingJob() throws IOException {
    String position = load.writeRecord(CounterJob.POISON_KEY).join();
    List<JsonNode> errors =
        Polling.waitUntilPresent(
            TestCluster.TIMEOUT,
            "the job does not fail three times",
            () ->
                Optional.of(
                        cluster
                            .getJobStatus("counter")
                            .path("errors")
                            .valueStream()
                            .filter(error -> error.path("caused_by_job").asBoolean())
                            .toList()
                            .reversed())
                    .filter(found -> found.size() >= 3));
    assertThat(
            errors.get(1).path("epoch_millis").asLong()
                - errors.get(0).path("epoch_millis").asLong())
        .as("the first backoff")
        .isGreaterThanOrEqualTo(500);
    assertThat(
            errors.get(2).path("epoch_millis").asLong()
                - errors.get(1).path("epoch_millis").asLong())
        .as("the second backoff")
        .isGreaterThanOrEqualTo(1000);
    assertThat(runWeir("job status counter").output())
        .contains(
            "failed in operator count at source=input " + position,
            "java.lang.ArithmeticException: key=poison",
            "at io.weir.cluster.CounterJob.");
    runWeir("job update counter --param poison=accept");
    cluster.waitForCommit("counter");
  }

  private void assertRefusal(String arguments, String expectedMessage) throws IOException {
    TestCluster.Result result = cluster.runWeir(arguments);
    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
    assertThat(result.output()).contains(expectedMessage);
  }

  private TestCluster.Result runWeir(String arguments) throws IOException {
    return cluster.runWeir(arguments).requireSuccess();
  }

  private int getAttempt() throws IOException {
    return cluster.getJobStatus("counter").path("attempt").asInt();
  }
}
