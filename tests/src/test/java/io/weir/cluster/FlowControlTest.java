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
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Short runs of the scenarios of {@code benchmarks/workloads/flow/run}, without their speed
 * targets.
 */
@Tag("process")
final class FlowControlTest {
  private static final Load LOAD = new Load(10_000, 2, 3, 1);
  private static final Map<Scenario, Report> REPORTS = new EnumMap<>(Scenario.class);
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
  @ExpectedFailure(
      value = "delayed-channel-slows-job",
      message = "[merged_throughput_percent]",
      timingDependent = true)
  void keepsTheThroughputOfAMergeWithADelayedChannel() throws IOException {
    Report report = runScenario(Scenario.DELAYED_CHANNEL);

    assertThat((long) report.figures().get("merged_throughput_percent"))
        .as("merged_throughput_percent")
        .isGreaterThanOrEqualTo(50);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SLOW_TASK",
        "STOPPED_SINK",
        "LARGE_RECORDS",
        "SILENT_FEEDER_EVENTS",
        "BLOCKED_EDGE_TCP",
        "DELAYED_CHANNEL",
        "DELAYED_CHANNEL_UNKEYED",
        "CONNECTION_RESETS",
        "PLUGIN_TRANSPORT"
      })
  void meetsTheConditionsOfAScenario(Scenario scenario) throws IOException {
    Report report = runScenario(scenario);

    assertThat(report.failures()).as(report.toString()).isEmpty();
  }

  /** Runs each scenario once for all tests. */
  private static Report runScenario(Scenario scenario) throws IOException {
    if (!REPORTS.containsKey(scenario)) {
      REPORTS.put(scenario, scenario.runScenario(cluster, LOAD));
    }
    return REPORTS.get(scenario);
  }
}
