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

  /** The phases without and with the fault. */
  private record Rounds(List<Phase> baselines, List<Phase> faults) {
    double computeRatio(String sourceId) {
      return (double) sumRates(computeRates(faults, sourceId))
          / sumRates(computeRates(baselines, sourceId));
    }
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
    checkThroughput(
        observeRounds(
            healthy,
            blocked.directory,
            flag,
            () -> blocked.observeUntil(1, "the edge is blocked", isBlocked)),
        "items");
    blocked.finishAndVerify(report);
    healthy.finishAndVerify(report);
  }

  /** Delays one input channel of a function whose other channels need not wait for it. */
  void runDelayedChannel() throws IOException {
    JobRun run = startDelayableJob("keyed-sink", false);
    checkThroughput(observeDelay(run), "items");
    run.finishAndVerify(report);
  }

  /**
   * Delays one input channel of a merge by stamp, which then pauses its other channels. An edge of
   * the same job that shares only their links must keep its throughput.
   */
  void runDelayedMerge() throws IOException {
    JobRun run = startDelayableJob("unrelated", true);
    Rounds rounds = observeDelay(run);
    checkThroughput(rounds, "unrelated-items");
    report.addFigure("merged_records_per_second", computeRates(rounds.faults(), "items"));
    report.addFigure("merged_throughput_percent", Math.round(100 * rounds.computeRatio("items")));
    report.checkCondition(
        rounds.computeRatio("items") > 0, "the merge takes no record during the fault");
    report.checkTarget(
        rounds.computeRatio("items") >= MIN_THROUGHPUT_RATIO,
        "the throughput ratio of the merge is below " + MIN_THROUGHPUT_RATIO);
    run.finishAndVerify(report);
  }

  private JobRun startDelayableJob(String parameterName, boolean value) throws IOException {
    return new JobRun(
        cluster,
        report.scenario(),
        Map.of("workload", "sum", "side-rate", load.rate() / 100, parameterName, value),
        "--transport=side-items->*=" + FaultyTcpTransport.NAME);
  }

  private Rounds observeDelay(JobRun run) throws IOException {
    return observeRounds(
        run,
        cluster.getProxyDirectory(),
        Flag.DELAY_CONNECTIONS,
        () ->
            run.observeUntil(
                1,
                "a commit waits for the delayed marker",
                status -> status.commitAgeMillis() != null && status.commitAgeMillis() > 500));
  }

  private Rounds observeRounds(JobRun run, RunDirectory flagDirectory, Flag flag, FaultCheck check)
      throws IOException {
    run.observePhase(load.warmupSeconds());
    var rounds = new Rounds(new ArrayList<>(), new ArrayList<>());
    for (int round = 0; round < load.roundCount(); round++) {
      rounds.baselines().add(run.observePhase(load.faultSeconds()));
      flagDirectory.setFlag(flag);
      check.waitForEffect();
      long committedId = run.fetchStatus().committedCheckpoint();
      rounds
          .faults()
          .add(
              run.observeUntil(
                  load.faultSeconds(),
                  "checkpoints commit during the fault",
                  status -> status.committedCheckpoint() > committedId + 1));
      flagDirectory.clearFlag(flag);
    }
    return rounds;
  }

  private void checkThroughput(Rounds rounds, String sourceId) {
    double ratio = rounds.computeRatio(sourceId);
    long longestCommitIntervalMillis =
        rounds.faults().stream().mapToLong(Phase::longestCommitIntervalMillis).max().orElseThrow();
    report.addFigure("baseline_records_per_second", computeRates(rounds.baselines(), sourceId));
    report.addFigure("fault_records_per_second", computeRates(rounds.faults(), sourceId));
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

  private static List<Long> computeRates(List<Phase> phases, String sourceId) {
    return phases.stream().map(phase -> phase.computeRate(sourceId)).toList();
  }

  private static long sumRates(List<Long> rates) {
    return rates.stream().mapToLong(Long::longValue).sum();
  }
}
