package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.flowcheck.driver.Cluster;
import io.weir.flowcheck.driver.Load;
import io.weir.flowcheck.driver.Report;
import io.weir.flowcheck.driver.Scenario;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Short runs of the scenarios of {@code benchmarks/workloads/flow/run}, without their speed
 * targets.
 */
final class FlowControlTest {
  private static final Load LOAD = new Load(10_000, 2, 3, 1);
  private static Cluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new Cluster(TestCluster.ROOT, directory, TestPorts.reservePorts(), 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @ExpectedFailure(value = "delayed-channel-slows-job", timingDependent = true)
  void keepsThroughputBesideADelayedChannel() throws IOException {
    Report report = Scenario.DELAYED_CHANNEL.runScenario(cluster, LOAD);
    if (!report.failures().stream().allMatch(failure -> failure.contains("throughput ratio"))) {
      throw new IllegalStateException(report.toString());
    }
    assertThat(report.failures()).as(report.toString()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SLOW_TASK",
        "STOPPED_SINK",
        "LARGE_RECORDS",
        "SILENT_FEEDER_EVENTS",
        "BLOCKED_EDGE_TCP",
        "DELAYED_CHANNEL_UNKEYED",
        "CONNECTION_RESETS",
        "PLUGIN_TRANSPORT"
      })
  void meetsTheConditionsOfAScenario(Scenario scenario) throws IOException {
    Report report = scenario.runScenario(cluster, LOAD);

    assertThat(report.failures()).as(report.toString()).isEmpty();
  }
}
