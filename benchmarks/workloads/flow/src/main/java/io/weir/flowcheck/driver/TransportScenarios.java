package io.weir.flowcheck.driver;

import io.weir.flowcheck.job.RunDirectory;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.transport.FaultyTcpTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The choice of a transport, and the failure of its connections. */
final class TransportScenarios {
  private static final int MIN_RESET_COUNT = 8;
  private static final int PAYLOAD_BYTES = 1000;

  private final Cluster cluster;
  private final Load load;
  private final Report report;

  TransportScenarios(Cluster cluster, Load load, Report report) {
    this.cluster = cluster;
    this.load = load;
    this.report = report;
  }

  void runConnectionResets() throws IOException {
    JobRun run = startJob(FaultyTcpTransport.NAME);
    RunDirectory proxies = cluster.getProxyDirectory();
    proxies.setFlag(Flag.RESET_CONNECTIONS);
    Phase fault =
        run.observeUntil(
            load.faultSeconds(),
            "connections have been reset",
            _ -> proxies.readNumbers(FaultyTcpTransport.RESET_TIMES).length >= MIN_RESET_COUNT);
    proxies.clearFlag(Flag.RESET_CONNECTIONS);
    report.addFigure("reset_count", proxies.readNumbers(FaultyTcpTransport.RESET_TIMES).length);
    report.addFigure("longest_commit_interval_ms", fault.longestCommitIntervalMillis());
    run.finishAndVerify(report);
  }

  /** Runs on the example transport, after checking that impossible choices are refused. */
  void runPluginTransport() throws IOException {
    for (String transport : List.of("local", "undefined")) {
      try {
        new JobRun(cluster, "refused", Map.of(), "--transport=join->sum=" + transport);
        report.failures().add("transport=" + transport + " was accepted");
      } catch (IOException refusal) {
        String message = String.valueOf(refusal.getMessage());
        report.addFigure("refusal_of_" + transport, message);
        report.checkCondition(
            message.contains("edge join->sum cannot use transport=" + transport),
            "the refusal does not name the edge");
      }
    }
    startJob("unix").finishAndVerify(report);
  }

  /**
   * Runs one job over each transport in turn. The cost of a transport is the process's CPU time per
   * payload byte beyond that of {@code local}.
   */
  void runCostComparison() throws IOException {
    var costs = new LinkedHashMap<String, List<Double>>();
    var rates = new LinkedHashMap<String, List<Long>>();
    for (int round = 0; round < load.roundCount(); round++) {
      for (String transport : List.of("local", "shm", "tcp")) {
        var run =
            new JobRun(
                cluster,
                report.scenario() + "-" + transport + "-" + round,
                Map.of("workload", "sum", "payload-bytes", PAYLOAD_BYTES),
                "--transport=*=" + transport);
        run.observePhase(round == 0 ? load.warmupSeconds() : 1);
        long startCpuNanos = cluster.measureCpuNanos();
        long startNanos = System.nanoTime();
        long bytesPerSecond =
            run.observePhase(load.faultSeconds()).computeRate("items") * PAYLOAD_BYTES;
        double coreCount =
            (double) (cluster.measureCpuNanos() - startCpuNanos) / (System.nanoTime() - startNanos);
        run.finishAndVerify(report);
        rates.computeIfAbsent(transport, _ -> new ArrayList<>()).add(bytesPerSecond / 1_000_000);
        costs
            .computeIfAbsent(transport, _ -> new ArrayList<>())
            .add(Math.rint(coreCount * 1e12 / bytesPerSecond) / 1000);
      }
    }
    report.addFigure("megabytes_per_second", rates);
    report.addFigure("cpu_ns_per_byte", costs);
  }

  private JobRun startJob(String transport) throws IOException {
    var run =
        new JobRun(
            cluster, report.scenario(), Map.of("rate", load.rate()), "--transport=*=" + transport);
    run.observeUntil(
        load.warmupSeconds(),
        "all edges use transport=" + transport,
        status ->
            Phase.getVertex(status, "alerts").recordCount() > 0
                && status.edges().stream()
                    .allMatch(edge -> edge.transports().equals(List.of(transport))));
    return run;
  }
}
