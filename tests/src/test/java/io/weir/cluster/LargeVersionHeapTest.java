package io.weir.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.Polling;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a temporal join whose versions each have a large part of the heap. */
@Tag("process")
final class LargeVersionHeapTest {
  private static final int ROW_COUNT = 40;
  private static final int VERSION_BYTES = 10_000_000;

  @TempDir Path directory;

  @Test
  void refusesVersionsAboveTheLimitAndJoinsThoseOfASixteenthOfTheHeap() throws Exception {
    Files.writeString(
        directory.resolve("input.csv"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(Integer::toString)
            .collect(joining("\n", "id\n", "\n")));
    try (var cluster = new TestCluster(directory, false)) {
      cluster
          .runWeir(
              "cluster start --coordinators 1 --workers 1 --threads 2 --worker-memory 512m --base-port "
                  + TestPorts.reservePorts())
          .requireSuccess();

      runJob(cluster, "oversized", 2 * VERSION_BYTES, "exceed maxVersionBytes");
      cluster.runWeir("job cancel oversized").requireSuccess();
      runJob(cluster, "large", VERSION_BYTES, "FINISHED");
    }

    var lines = new ArrayList<String>();
    try (Stream<Path> files = Files.list(directory.resolve("large"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    assertThat(lines)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> "{\"id\":" + (id + VERSION_BYTES) + "}")
                .toList());
  }

  private void runJob(TestCluster cluster, String name, int versionBytes, String expectedStatus)
      throws Exception {
    // The job can fail, and the worker can end, before the submission returns.
    TestCluster.Result submission =
        cluster.runWeir(
            "job submit %s --name %s --parallelism 16 --param output=%s --param version-bytes=%d"
                .formatted(
                    JobJars.writeJar(LargeVersionJob.class, directory),
                    name,
                    directory.resolve(name),
                    versionBytes));
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the status lacks " + expectedStatus + ": " + submission.output(),
        () -> isHeapExhausted() || cluster.getJobStatus(name).toString().contains(expectedStatus));
    assertThat(isHeapExhausted()).as("heapExhausted").isFalse();
  }

  private boolean isHeapExhausted() throws IOException {
    return Files.readString(
            directory.resolve("cluster/logs/worker-1.log"), StandardCharsets.ISO_8859_1)
        .contains("Java heap space");
  }
}
