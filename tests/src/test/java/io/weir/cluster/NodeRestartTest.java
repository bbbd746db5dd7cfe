package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code NodeCommandTest} covers a coordinator that ends in the later phases of its restart. */
@Tag("process")
final class NodeRestartTest {
  @TempDir Path directory;

  @Test
  void keepsTheMajorityIfARestartedCoordinatorEndsAtOnce() throws Exception {
    try (var cluster = new TestCluster(directory, false)) {
      cluster.startCluster(1, 1);
      JsonNode nextPid = cluster.findNode("coordinator-3").path("pid");

      cluster.environment.put("WEIR_JAVA_OPTIONS", "-XX:+UnknownOption");
      TestCluster.Result restart = cluster.runWeir("node restart --id coordinator-2,coordinator-3");

      assertThat(restart.exitCode()).isNotZero();
      assertThat(restart.output())
          .contains(
              "no further node is restarted: coordinator-2 ended at startup", "UnknownOption");
      JsonNode next = cluster.findNode("coordinator-3");
      assertThat(next.path("pid")).isEqualTo(nextPid);
      assertThat(next.path("alive").asBoolean()).isTrue();
      assertThat(cluster.findLeader().path("id").asText()).isIn("coordinator-1", "coordinator-3");
    }
  }
}
