package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.ApiClient;
import io.weir.http.Polling;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
final class NodeRestartTest {
  @TempDir Path directory;

  @Test
  void keepsTheMajorityIfARestartedCoordinatorEndsAtOnce() throws Exception {
    try (var cluster = new TestCluster(directory, false)) {
      cluster.startCluster(1, 1);
      String leaderId = cluster.findLeader().path("id").asText();
      String leaderUrl = cluster.findNode(leaderId).path("http_url").asText();
      var secret = new ClusterSecret(Files.readString(directory.resolve("cluster/secret")).strip());
      var client = new ApiClient(List.of(leaderUrl), secret);
      List<JsonNode> followers =
          cluster.listNodes(
              node ->
                  node.path("id").asText().startsWith("coordinator")
                      && !node.path("id").asText().equals(leaderId));
      String firstId = followers.getFirst().path("id").asText();
      String secondId = followers.getLast().path("id").asText();

      TestCluster.Command restart =
          cluster.startWeir("node restart --id " + firstId + "," + secondId);
      waitForReplica(client, firstId, false);
      waitForReplica(client, firstId, true);
      Thread.sleep(500);
      long pid =
          Long.parseLong(
              Files.readString(directory.resolve("cluster/pids/" + firstId + ".pid")).strip());
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();

      assertThat(restart.awaitResult().output()).contains(firstId + " has ended after its restart");
      assertThat(cluster.findNode(secondId).path("pid")).isEqualTo(followers.getLast().path("pid"));
    }
  }

  private static void waitForReplica(ApiClient client, String id, boolean caughtUp)
      throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "id=" + id + " does not have caughtUp=" + caughtUp,
        () ->
            client.listReplicas().stream()
                .anyMatch(replica -> replica.id().equals(id) && replica.caughtUp() == caughtUp));
  }
}
