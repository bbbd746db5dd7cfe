package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.Polling;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.server.SeaweedServer;
import io.weir.testing.server.TestPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The peak resident memory of the smallest worker. */
@Tag("process")
final class ResidentMemoryTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(value = "small-worker-on-s3", message = "[peakMib]")
  void staysWithinTheWorkerMemoryOnS3() throws Exception {
    Files.writeString(directory.resolve("input.csv"), "id\n1\n");
    try (var seaweed = new SeaweedServer();
        var cluster = new TestCluster(directory, false)) {
      cluster
          .runWeir(
              "cluster start --coordinators 1 --workers 1 --threads 1 --worker-memory 96m --base-port %d --store %s"
                  .formatted(TestPorts.reservePorts(), seaweed.getStoreUri("cluster")))
          .requireSuccess();
      Files.createFile(directory.resolve("available"));
      cluster
          .runWeir(
              "job submit %s --name job --param output=%s/output"
                  .formatted(JobJars.writeJar(SinkOutageJob.class, directory), directory))
          .requireSuccess();
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the job does not finish",
          () -> cluster.getJobStatus("job").path("state").asText().equals("FINISHED"));
      Path status = Path.of("/proc", cluster.findNode("worker-1").path("pid").asText(), "status");
      assertThat(Files.readAllLines(status))
          .filteredOn(line -> line.startsWith("VmHWM:"))
          .map(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
          .singleElement()
          .satisfies(peakMib -> assertThat(peakMib).as("peakMib").isLessThanOrEqualTo(96));
    }
  }
}
