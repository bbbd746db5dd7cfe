package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the three rounds of docs/operations/security.md under load. */
@Tag("process")
final class SecretRotationTest {
  @TempDir Path directory;

  @Test
  void rotatesTheSecretOfASingleCoordinatorWithoutADisk() throws IOException {
    try (var cluster = new TestCluster(directory, false)) {
      cluster.startCluster(1, 1, "--coordinators 1");
      cluster.runWeir("cluster stop").requireSuccess();
      PathUtils.deleteDirectory(directory.resolve("cluster/nodes/coordinator-1"));
      Path secretFile = directory.resolve("cluster/secret");
      Files.copy(secretFile, directory.resolve("cluster/accepted-secret"));
      Files.writeString(secretFile, ClusterSecret.generateText());

      TestCluster.Result start = cluster.runWeir("cluster start");

      assertThat(start.exitCode()).as(start.output()).isZero();
    }
  }

  @Test
  void rotatesTheSecretWithoutAFailedAttempt() throws IOException {
    try (var cluster = new TestCluster(directory);
        var load = new CounterLoad(cluster.bootstrapServers, "counts")) {
      cluster.startCluster(2, 2, "--coordinators 1");
      cluster
          .runWeir(
              "job submit --name counter --param bootstrap-servers=%s %s"
                  .formatted(
                      cluster.bootstrapServers,
                      CounterJob.writeJar(CounterJob.Original.class, directory)))
          .requireSuccess();
      Path secretFile = directory.resolve("cluster/secret");
      Path acceptedFile = directory.resolve("cluster/accepted-secret");
      String oldSecret = Files.readString(secretFile);
      String newSecret = ClusterSecret.generateText();

      Files.writeString(acceptedFile, newSecret);
      cluster.runWeir("node restart").requireSuccess();
      Files.writeString(secretFile, newSecret);
      Files.writeString(acceptedFile, oldSecret);
      cluster.runWeir("node restart").requireSuccess();
      Files.delete(acceptedFile);
      cluster.runWeir("node restart").requireSuccess();

      assertThat(cluster.getJobStatus("counter").path("errors")).isEmpty();
      assertThat(cluster.runWeir("ui --token").output())
          .isEqualTo(Files.readString(directory.resolve("cluster/token")));
      load.close();
      assertThat(load.verifyOutput("counts").values()).containsOnly(1L);
      Files.writeString(secretFile, oldSecret);
      assertThat(cluster.runWeir("job list").output()).contains("has another cluster secret");
    }
  }
}
