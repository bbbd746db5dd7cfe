package io.weir.flowcheck.driver;

import static java.util.Objects.requireNonNullElse;

import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.http.status.JobStatus;
import io.weir.http.status.TaskStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Faults of the join workload that make records wait. */
final class BackpressureScenarios {
  private static final long MAX_COMMIT_INTERVAL_MILLIS = 1000;
  private static final int LARGE_RECORD_BYTES = 16 * 1024 * 1024;

  /** At this rate, a stopped sink reaches its backlog limit within seconds. */
  private static final long ALERT_BYTES_PER_SECOND = 32 * 1024 * 1024;

  private static final long READINGS_PER_ALERT = 100;

  private final Cluster cluster;
  private final Load load;
  private final Report report;

  BackpressureScenarios(Cluster cluster, Load load, Report report) {
    this.cluster = cluster;
    this.load = load;
    this.report = report;
  }

  /** All joins together cost one core, so the slow task would need more than two. */
  void runSlowTask() throws IOException {
    JobRun run = startJob(Map.of("join-cost-ns", 1_000_000_000 / load.rate()));
    Predicate<JobStatus> diagnosis = createHotTaskDiagnosis(run);
    Phase fault = injectFault(run, Flag.SLOW_TASK, diagnosis.and(this::hasBacklog));
    checkCommits(fault);
    report.checkCondition(
        fault.computeRate("readings") < load.rate(), "the sources do not slow down");
    finishJob(run);
  }

  void runStoppedTask() throws IOException {
    JobRun run = startJob(Map.of());
    injectFault(run, Flag.STOP_TASK, createHotTaskDiagnosis(run).and(this::isPaused));
    finishJob(run);
  }

  void runStoppedSink() throws IOException {
    JobRun run =
        startJob(
            Map.of(
                "alert-padding-bytes", ALERT_BYTES_PER_SECOND * READINGS_PER_ALERT / load.rate()));
    Predicate<JobStatus> diagnosis =
        status -> status.bottleneck() != null && status.bottleneck().vertex().equals("alerts");
    checkCommits(injectFault(run, Flag.STOP_SINK, diagnosis.and(this::isPaused)));
    finishJob(run);
  }

  void runLargeRecords() throws IOException {
    JobRun run = startJob(Map.of("large-record-bytes", LARGE_RECORD_BYTES));
    Phase phase = run.observePhase(load.faultSeconds());
    addFigures(phase);
    checkCommits(phase);
    finishJob(run);
  }

  void runSilentPartition(String source) throws IOException {
    JobRun run = startJob(Map.of("silent-source", source));
    checkCommits(
        injectFault(
            run,
            Flag.SILENCE_PARTITION,
            status ->
                status.watermarkHolder() != null
                    && status.watermarkHolder().source().equals(source)
                    && status.watermarkHolder().partition() == 0));
    finishJob(run);
  }

  private JobRun startJob(Map<String, ?> parameters) throws IOException {
    var allParameters = new HashMap<String, Object>(parameters);
    allParameters.put("rate", load.rate());
    var run = new JobRun(cluster, report.scenario(), allParameters);
    run.observeUntil(load.warmupSeconds(), "the job has caught up", this::hasCaughtUp);
    return run;
  }

  private Phase injectFault(JobRun run, Flag flag, Predicate<JobStatus> diagnosis)
      throws IOException {
    run.directory.setFlag(flag);
    Phase fault = run.observeUntil(load.faultSeconds(), "the status names the cause", diagnosis);
    run.directory.clearFlag(flag);
    addFigures(fault);
    report.addFigure(
        "diagnosed_samples",
        fault.samples().stream().map(Phase.Sample::status).filter(diagnosis).count());
    JobStatus status = fault.getLastStatus();
    if (status.bottleneck() != null) {
      report.addFigure("bottleneck", status.bottleneck().description());
    }
    if (status.watermarkHolder() != null) {
      report.addFigure("watermark_holder", status.watermarkHolder().description());
    }
    return fault;
  }

  private void addFigures(Phase fault) {
    JobStatus status = fault.getLastStatus();
    report.addFigure("fault_seconds", fault.samples().size());
    report.addFigure("readings_per_second", fault.computeRate("readings"));
    report.addFigure("longest_commit_interval_ms", fault.longestCommitIntervalMillis());
    report.addFigure("commit_count", fault.commitCount());
    report.addFigure("checkpoint_kib", fault.medianCheckpointBytes() >> 10);
    report.addFigure("rss_mib", fault.listResidentMib());
    report.addFigure("source_lag", requireNonNullElse(status.sourceLag(), -1L));
    report.addFigure(
        "buffered_mib",
        status.vertices().stream().mapToLong(JobStatus.Vertex::bufferedBytes).sum() >> 20);
  }

  private void checkCommits(Phase fault) {
    report.checkCondition(fault.commitCount() > 2, "checkpoints do not commit during the fault");
    report.checkTarget(
        fault.longestCommitIntervalMillis() <= MAX_COMMIT_INTERVAL_MILLIS,
        "commits are more than " + MAX_COMMIT_INTERVAL_MILLIS + " ms apart");
  }

  private void finishJob(JobRun run) throws IOException {
    Phase recovery = run.observeUntil(1, "the job has caught up", this::hasCaughtUp);
    report.addFigure("catch_up_seconds", recovery.samples().size());
    report.addFigure("catch_up_longest_commit_interval_ms", recovery.longestCommitIntervalMillis());
    run.finishAndVerify(report);
  }

  private static Predicate<JobStatus> createHotTaskDiagnosis(JobRun run) throws IOException {
    int hotTaskIndex =
        run.fetchTasks("join").stream()
            .max(Comparator.comparingLong(TaskStatus::recordCount))
            .orElseThrow()
            .taskIndex();
    return status ->
        status.bottleneck() != null
            && status.bottleneck().vertex().equals("join")
            && status.bottleneck().taskIndex() == hotTaskIndex;
  }

  private boolean hasBacklog(JobStatus status) {
    return requireNonNullElse(status.sourceLag(), -1L) > load.rate();
  }

  private boolean isPaused(JobStatus status) {
    return Phase.getVertex(status, "readings").recordsPerSecond() == 0;
  }

  /** A report is up to 1.2 s old, which adds to the watermark's lag. */
  private boolean hasCaughtUp(JobStatus status) {
    Long lagMillis = Phase.getVertex(status, "sum").watermarkLagMillis();
    return !hasBacklog(status) && lagMillis != null && lagMillis < 3000;
  }
}
