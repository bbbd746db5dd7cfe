package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a worker under four loaded grid jobs: one on each transport, and one on all of them. */
@Tag("process")
final class TransportsTest {
  private static final String JOB_OPTIONS =
      "--window-ms 4000 --lateness-ms 1000 --max-skew-ms 1000 --season-windows 2 --history-depth 3";

  private record Variant(String name, String overrides, List<String> transports) {
    String getOptions() {
      return JOB_OPTIONS + " --topic-prefix " + name + ".";
    }
  }

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant("shm", "--transport *=shm", List.of("shm")),
          new Variant("tcp", "--transport *=tcp", List.of("tcp")),
          new Variant("kafka", "--transport *=kafka", List.of("kafka")),
          new Variant(
              "mixed",
              "--param join=keyed --transport *=shm --transport readings->join=kafka --transport join->*=tcp",
              List.of("kafka", "shm", "tcp")));

  @Test
  void keepsOutputExactThroughAWorkerKill(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster(3, 1);
      for (Variant variant : VARIANTS) {
        cluster.runGridcheck("topics --topic-prefix " + variant.name() + ".").requireSuccess();
        cluster
            .submitGridJob(variant.name(), variant.getOptions(), variant.overrides())
            .requireSuccess();
      }
      JsonNode worker = cluster.findNode("worker-2");
      var loads = new ArrayList<TestCluster.Command>();
      for (Variant variant : VARIANTS) {
        loads.add(
            cluster.startGridcheck(
                "live " + variant.getOptions() + " --rate 2000 --duration 12 --warmup 0"));
      }
      for (Variant variant : VARIANTS) {
        Polling.waitUntil(
            TestCluster.TIMEOUT,
            "job " + variant.name() + " acknowledges no offsets",
            () ->
                cluster.fetchAcknowledgedOffsets(variant.name()).stream()
                    .anyMatch(offset -> offset > 100));
      }

      cluster.sendSignal("KILL", worker);

      for (TestCluster.Command load : loads) {
        load.awaitResult();
      }
      for (Variant variant : VARIANTS) {
        verifyJob(cluster, variant);
      }
    }
  }

  private static void verifyJob(TestCluster cluster, Variant variant) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the output of job " + variant.name() + " is incomplete",
        () -> {
          if (cluster.runGridcheck("verify " + variant.getOptions()).exitCode() == 0) {
            return true;
          }
          cluster.runGridcheck("verify --prefix-ok " + variant.getOptions()).requireSuccess();
          return false;
        });
    JsonNode status = cluster.getJobStatus(variant.name());
    assertThat(status.path("attempt").asInt()).isGreaterThan(1);
    assertThat(
            status.path("edges").findValues("transports").stream()
                .flatMap(JsonNode::valueStream)
                .map(JsonNode::asText)
                .filter(name -> !name.equals("local")))
        .hasSameElementsAs(variant.transports());
  }
}
