package io.weir.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.Polling;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a temporal join whose versions each have a sixteenth of the heap. */
final class LargeVersionHeapTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(value = "large-version-copies-exhaust-heap", timingDependent = true)
  void keepsTheWorkerRunning() throws Exception {
    Files.writeString(
        directory.resolve("input.csv"),
        IntStream.range(0, 40).mapToObj(Integer::toString).collect(joining("\n", "id\n", "\n")));
    try (var cluster = new TestCluster(directory, false)) {
      cluster
          .runWeir(
              "cluster start --coordinators 1 --workers 1 --threads 2 --worker-memory 512m --base-port "
                  + TestPorts.reservePorts())
          .requireSuccess();
      // The worker can end before the submission returns.
      TestCluster.Result submission =
          cluster.runWeir(
              "job submit %s --name job --parallelism 16 --param output=%s/output"
                  .formatted(JobJars.writeJar(LargeVersionJob.class, directory), directory));
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the job does not finish: " + submission.output(),
          () ->
              isHeapExhausted()
                  || cluster.getJobStatus("job").path("state").asText().equals("FINISHED"));

      assertThat(isHeapExhausted()).as("heapExhausted").isFalse();
    }
  }

  private boolean isHeapExhausted() throws IOException {
    return Files.readString(
            directory.resolve("cluster/logs/worker-1.log"), StandardCharsets.ISO_8859_1)
        .contains("Java heap space");
  }
}
