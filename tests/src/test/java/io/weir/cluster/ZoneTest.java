package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The zones of a cluster of processes, as its commands show them. */
@Tag("process")
final class ZoneTest {
  @TempDir Path directory;

  @Test
  void reportsThatASecondZoneCannotBeLost() throws Exception {
    try (var cluster = new TestCluster(directory, false)) {
      assertThat(cluster.runWeir("cluster start --hosts 2 --zones 3").output())
          .contains("--zones=3 must be from 0 to --hosts=2");
      cluster.startCluster(3, 3, "--zones 3");
      waitForSurvivableZones(cluster, List.of("zone-1", "zone-2", "zone-3"));

      String zone = cluster.findLeader().path("zone").asText();
      List<JsonNode> members = cluster.listNodes(node -> node.path("zone").asText().equals(zone));
      assertThat(members)
          .map(node -> node.path("role").asText())
          .containsExactly("coordinator", "worker");
      for (JsonNode node : members) {
        cluster.sendSignal("KILL", node);
      }
      waitForSurvivableZones(cluster, List.of(zone));
      assertThat(cluster.runWeir("zone list").output()).contains("AT RISK: no majority");
    }
  }

  private static void waitForSurvivableZones(TestCluster cluster, List<String> expected)
      throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the survivable zones are not " + expected,
        () -> {
          TestCluster.Result result = cluster.runWeir("zone list --json");
          return result.exitCode() == 0
              && result
                  .parseLastLine()
                  .valueStream()
                  .filter(zone -> zone.path("survivable").asBoolean())
                  .map(zone -> zone.path("name").asText())
                  .toList()
                  .equals(expected);
        });
  }
}
