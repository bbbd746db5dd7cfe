package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code NodeCommandTest} covers a coordinator that ends in the later phases of its restart. */
@Tag("process")
final class NodeRestartTest {
  @TempDir Path directory;

  /** Checks a lower bound of the duration, which a slow machine cannot violate. */
  @Test
  void monitorsARestartedCoordinatorForTwoSeconds() throws Exception {
    try (var cluster = new TestCluster(directory, false)) {
      cluster.startCluster(1, 1);
      URI url = URI.create(cluster.findNode("coordinator-2").path("http_url").asText());
      var lastRefusalNanos = new AtomicLong(System.nanoTime());

      TestCluster.Command restart = cluster.startWeir("node restart --id coordinator-2");
      Polling.waitUntil(
          TestCluster.TIMEOUT.multipliedBy(2),
          "the restart does not end",
          () -> {
            long startNanos = System.nanoTime();
            try {
              new Socket(url.getHost(), url.getPort()).close();
            } catch (ConnectException _) {
              lastRefusalNanos.set(startNanos);
            } catch (SocketException _) {
              // The former process has ended during the handshake.
            }
            return !restart.process().isAlive();
          });

      restart.awaitResult().requireSuccess();
      assertThat(Duration.ofNanos(System.nanoTime() - lastRefusalNanos.get()))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }
  }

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
