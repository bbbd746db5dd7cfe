package io.weir.flowcheck.driver;

import io.weir.flowcheck.job.RunDirectory;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.transport.FaultyTcpTransport;
import io.weir.http.status.JobStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Faults beside a healthy edge, which carries records as fast as it can. */
final class IsolationScenarios {
  private static final double MIN_THROUGHPUT_RATIO = 0.9;

  /** Required on any machine, unlike {@link #MIN_THROUGHPUT_RATIO}. */
  private static final double REQUIRED_THROUGHPUT_RATIO = 0.5;

  private static final long MAX_COMMIT_INTERVAL_MILLIS = 5000;

  /** Waits until a fault has taken effect. */
  private interface FaultCheck {
    void waitForEffect() throws IOException;
  }

  private final Cluster cluster;
  private final Load load;
  private final Report report;

  IsolationScenarios(Cluster cluster, Load load, Report report) {
    this.cluster = cluster;
    this.load = load;
    this.report = report;
  }

  /**
   * Runs two jobs whose edges share every link of {@code transport}, and applies {@code flag} to
   * all consumers of the second.
   */
  void runBlockedEdge(String transport, Flag flag) throws IOException {
    String choice = "--transport=*=" + transport;
    var healthy = new JobRun(cluster, report.scenario(), Map.of("workload", "sum"), choice);
    var blocked =
        new JobRun(
            cluster,
            report.scenario() + "-neighbor",
            Map.of("workload", "sum", "rate", load.rate()),
            choice);
    Predicate<JobStatus> isBlocked = status -> status.edges().getFirst().blocked();
    compareThroughput(
        healthy,
        blocked.directory,
        flag,
        () -> blocked.observeUntil(1, "the edge is blocked", isBlocked));
    blocked.finishAndVerify(report);
    healthy.finishAndVerify(report);
  }

  /** With {@code isSinkKeyed}, the delayed channel enters a merge by stamp. */
  void runDelayedChannel(boolean isSinkKeyed) throws IOException {
    var run =
        new JobRun(
            cluster,
            report.scenario(),
            Map.of("workload", "sum", "side-rate", load.rate() / 100, "keyed-sink", isSinkKeyed),
            "--transport=side-items->*=" + FaultyTcpTransport.NAME);
    compareThroughput(
        run,
        cluster.getProxyDirectory(),
        Flag.DELAY_CONNECTIONS,
        () ->
            run.observeUntil(
                1,
                "a commit waits for the delayed marker",
                status -> status.commitAgeMillis() != null && status.commitAgeMillis() > 500));
    run.finishAndVerify(report);
  }

  private void compareThroughput(
      JobRun run, RunDirectory flagDirectory, Flag flag, FaultCheck check) throws IOException {
    run.observePhase(load.warmupSeconds());
    var baselineRates = new ArrayList<Long>();
    var faultRates = new ArrayList<Long>();
    long longestCommitIntervalMillis = 0;
    for (int round = 0; round < load.roundCount(); round++) {
      baselineRates.add(run.observePhase(load.faultSeconds()).computeRate("items"));
      flagDirectory.setFlag(flag);
      check.waitForEffect();
      long committedId = run.fetchStatus().committedCheckpoint();
      Phase fault =
          run.observeUntil(
              load.faultSeconds(),
              "checkpoints commit during the fault",
              status -> status.committedCheckpoint() > committedId + 1);
      flagDirectory.clearFlag(flag);
      faultRates.add(fault.computeRate("items"));
      longestCommitIntervalMillis =
          Math.max(longestCommitIntervalMillis, fault.longestCommitIntervalMillis());
    }
    double ratio = (double) sumRates(faultRates) / sumRates(baselineRates);
    report.addFigure("baseline_records_per_second", baselineRates);
    report.addFigure("fault_records_per_second", faultRates);
    report.addFigure("throughput_percent", Math.round(100 * ratio));
    report.addFigure("longest_commit_interval_ms", longestCommitIntervalMillis);
    report.checkCondition(
        ratio >= REQUIRED_THROUGHPUT_RATIO,
        "the throughput ratio is below " + REQUIRED_THROUGHPUT_RATIO);
    report.checkCondition(
        longestCommitIntervalMillis <= MAX_COMMIT_INTERVAL_MILLIS,
        "commits are more than " + MAX_COMMIT_INTERVAL_MILLIS + " ms apart during the fault");
    report.checkTarget(
        ratio >= MIN_THROUGHPUT_RATIO, "the throughput ratio is below " + MIN_THROUGHPUT_RATIO);
  }

  private static long sumRates(List<Long> rates) {
    return rates.stream().mapToLong(Long::longValue).sum();
  }
}
