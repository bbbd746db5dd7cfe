package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A faulty job ends no worker, or is stopped, and a newer job with its JAR continues. */
@Tag("process")
final class FaultyJobTest {
  @TempDir Path directory;

  @Test
  void failsTheJobAtAnExitOrAnUncaughtException() throws IOException {
    Map<String, String> causesByFault =
        Map.of(
            "exit",
            "System.exit(1)",
            "sink",
            "Runtime.halt(2)",
            "thread",
            "injected",
            "unmarked-thread",
            "survived");
    try (var cluster = new TestCluster(directory, false)) {
      startCluster(cluster, 1);
      for (String fault : causesByFault.keySet()) {
        submitJob(cluster, fault, fault);
      }
      appendRow(-1);
      for (var entry : causesByFault.entrySet()) {
        assertThat(waitForCause(cluster, entry.getKey(), "failed")).contains(entry.getValue());
      }
      assertThat(countLiveWorkers(cluster)).isEqualTo(1);
    }
  }

  @Test
  void reportsRestartsOfARescaledJobOnlyIfTheyRepeat() throws IOException {
    try (var cluster = new TestCluster(directory, false)) {
      startCluster(cluster, 1);
      submitJob(cluster, "job", "attempt=2").requireSuccess();
      cluster.runWeir("job rescale job --parallelism 2").requireSuccess();
      assertThat(cluster.getJobStatus("job").path("errors")).hasSize(1);
      assertThat(cluster.runWeir("job update job --param fault=attempt=[1-9]").output())
          .contains("keeps restarting", "injected");
    }
  }

  @Test
  void refusesAnUpdateThatCrashesAWorkerInItsWarmUp() throws IOException {
    try (var cluster = new TestCluster(directory, false)) {
      startCluster(cluster, 3);
      submitJob(cluster, "job", "none").requireSuccess();
      Path jar = JobJars.writeJar(FaultyJob.class, directory, SinkOutageJob.class);
      assertThat(cluster.runWeir("job update job --param fault=encoder --jar " + jar).output())
          .contains("continues unchanged", "OutOfMemoryError");
      assertThat(countLiveWorkers(cluster)).isGreaterThanOrEqualTo(2);
      appendRow(2);
      waitForOutput("job", "1", "2");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "heap, OutOfMemoryError",
    "native, SIGSEGV",
    "thread-native, SIGSEGV",
    "reflection, System.exit"
  })
  void stopsTheJobThatKeepsEndingWorkers(String fault, String expectedCause) throws IOException {
    try (var cluster = new TestCluster(directory, false)) {
      // On a busy machine, the job moves again before a report arrives.
      startCluster(cluster, 6);
      submitJob(cluster, "faulty", fault).requireSuccess();
      submitJob(cluster, "healthy", "none").requireSuccess();
      waitForOutput("faulty", "1");
      appendRow(-1);

      assertThat(waitForCause(cluster, "faulty", "keeps ending workers")).contains(expectedCause);
      JsonNode status = cluster.getJobStatus("faulty");
      assertThat(status.path("state").asText()).isEqualTo("STOPPED");
      assertThat(status.path("errors").path(0).path("stack_trace").asText()).contains("causeFault");
      // The third is a report that overtakes the second.
      assertThat(
              Files.readAllLines(directory.resolve("cluster/logs/coordinator-1.log")).stream()
                  .takeWhile(line -> !line.contains("keeps ending workers"))
                  .filter(line -> line.contains("CrashPolicy") && line.contains(" ended with ")))
          .hasSizeBetween(2, 3);
      appendRow(2);
      waitForOutput("healthy", "1", "-1", "2");

      cluster.runWeir("job update faulty --param fault=none").requireSuccess();
      waitForOutput("faulty", "1", "-1", "2");
      assertThat(cluster.getJobStatus("faulty").path("state").asText()).isNotEqualTo("STOPPED");
    }
  }

  /** The job's own SIGKILL stands for that of the kernel's OOM killer. */
  @Test
  @ExpectedFailure(value = "faulty-job-ends-all-workers", message = "[liveWorkerCount]")
  void keepsAWorkerAfterUnreportedCrashes() throws IOException {
    assertKeepsWorker("kill", 3);
  }

  /** The leader can stop the job before the last worker's process has ended. */
  @Test
  @ExpectedFailure(
      value = "faulty-job-ends-all-workers",
      message = "[liveWorkerCount]",
      timingDependent = true)
  void keepsAWorkerAfterSimultaneousCrashes() throws IOException {
    assertKeepsWorker("everywhere-heap", 2);
  }

  private void assertKeepsWorker(String fault, int workerCount) throws IOException {
    try (var cluster = new TestCluster(directory, false)) {
      startCluster(cluster, workerCount);
      appendRow(-1);
      var _ = cluster.startWeir(formatSubmission("faulty", fault));
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the job is not stopped",
          () -> {
            assertThat(countLiveWorkers(cluster)).as("liveWorkerCount").isPositive();
            return cluster.runWeir("job list").output().contains("STOPPED");
          });
    }
  }

  private void startCluster(TestCluster cluster, int workerCount) throws IOException {
    Files.createDirectory(directory.resolve("input"));
    Files.writeString(directory.resolve("input/rows.csv"), "id\n1\n");
    cluster
        .runWeir(
            "cluster start --coordinators 1 --workers %d --threads 1 --worker-memory 128m --base-port %d"
                .formatted(workerCount, TestPorts.reservePorts()))
        .requireSuccess();
  }

  private TestCluster.Result submitJob(TestCluster cluster, String name, String fault)
      throws IOException {
    return cluster.runWeir(formatSubmission(name, fault));
  }

  private String formatSubmission(String name, String fault) throws IOException {
    return "job submit %s --name %s --parallelism 1 --param fault=%s --param input=%s --param output=%s"
        .formatted(
            JobJars.writeJar(FaultyJob.class, directory),
            name,
            fault,
            directory.resolve("input"),
            directory.resolve(name));
  }

  private void appendRow(long id) throws IOException {
    Files.writeString(directory.resolve("input/rows.csv"), id + "\n", StandardOpenOption.APPEND);
  }

  private static String waitForCause(TestCluster cluster, String job, String text)
      throws IOException {
    return Polling.waitUntilPresent(
        TestCluster.TIMEOUT,
        "the stall cause of job=" + job + " lacks text=" + text,
        () -> {
          assertThat(countLiveWorkers(cluster)).isPositive();
          return cluster
              .getJobStatus(job)
              .path("stall_cause")
              .asOptional()
              .map(JsonNode::asText)
              .filter(cause -> cause.contains(text) && !cause.contains("the process of"));
        });
  }

  private static int countLiveWorkers(TestCluster cluster) throws IOException {
    return cluster
        .listNodes(
            node -> node.path("id").asText().startsWith("worker") && node.path("alive").asBoolean())
        .size();
  }

  private void waitForOutput(String job, String... expectedIds) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "job=" + job + " lacks output",
        () -> readIds(job).size() >= expectedIds.length);
    assertThat(readIds(job)).containsExactlyInAnyOrder(expectedIds);
  }

  private List<String> readIds(String job) throws IOException {
    var ids = new ArrayList<String>();
    try (Stream<Path> files = Files.list(Files.createDirectories(directory.resolve(job)))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".csv")).toList()) {
        Files.readAllLines(file).stream().skip(1).forEach(ids::add);
      }
    }
    return ids;
  }
}
