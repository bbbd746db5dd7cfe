package gridcheck.cli;

import gridcheck.delay.DelayRecorder;
import gridcheck.delay.OutputMonitor;
import gridcheck.job.Cutover;
import gridcheck.job.JobParameters;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.KafkaInputLogs;
import gridcheck.load.LoadWriter;
import gridcheck.load.WallClock;
import gridcheck.load.WriterSettings;
import gridcheck.oracle.ExpectedOutput;
import gridcheck.oracle.Oracle;
import gridcheck.oracle.OutputCounts;
import gridcheck.verify.Verifier;
import gridcheck.verify.VerifyReport;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "live",
    description = "Write readings in real time, open loop, and measure the output delays.")
final class LiveCommand implements Callable<Integer> {
  private static final long READINGS_PER_SECOND_PER_THREAD = 250_000;
  private static final Duration IDLE_TIME = Duration.ofSeconds(3);

  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--duration",
      required = true,
      description = "Seconds of load, including the warmup.")
  private Long durationSeconds;

  @Mixin private LiveOptions liveOptions;

  @Option(
      names = "--start-delay",
      description =
          "Seconds for initialization before the first record. A negative value starts in the past, with a backlog.")
  private long startDelaySeconds = 3;

  @Option(
      names = "--timeout",
      description = "Seconds to wait for the remaining output after the load.")
  private long timeoutSeconds = 120;

  @Option(
      names = "--verify",
      description = "Also verify the output, reusing the oracle run that counts it.")
  private boolean verify;

  @Option(
      names = "--no-count",
      description = "Skip the oracle and stop when the output has been idle for 3 s.")
  private boolean noCount;

  @Mixin private LoadOptions loadOptions;

  @Mixin private JobOptions jobOptions;

  @Override
  public Integer call() throws Exception {
    if (liveOptions.warmupSeconds < 0 || liveOptions.warmupSeconds >= durationSeconds) {
      throw new IllegalArgumentException(
          "warmup="
              + liveOptions.warmupSeconds
              + " is outside [0, duration="
              + durationSeconds
              + ")");
    }
    if (verify && noCount) {
      throw new IllegalArgumentException("--verify and --no-count are mutually exclusive");
    }
    JobParameters job = jobOptions.createParameters();
    Workload workload = loadOptions.loadWorkload();
    long rate = loadOptions.getRate();
    WriterSettings settings =
        loadOptions.createSettings(
            true, Math.ceilDiv(rate, READINGS_PER_SECOND_PER_THREAD), liveOptions.lingerMs);
    try (Cluster cluster = clusterOptions.connectCluster();
        OutputMonitor monitor = new OutputMonitor(cluster)) {
      monitor.waitForEndOffsets();
      long startMs = (Math.ceilDiv(WallClock.getEpochMs(), 1000) + startDelaySeconds) * 1000;
      WorkloadContext context = loadOptions.createContext(job, startMs, rate * durationSeconds);
      DelayRecorder recorder = liveOptions.createRecorder(workload, context);
      monitor.setRecorder(recorder);
      // Detects an unwritable --timeline before the load starts.
      liveOptions.writeTimeline(recorder);
      System.out.println("load start_ms=" + startMs + " end_ms=" + context.getEndMs());
      var written = LoadWriter.writeWorkload(cluster, workload, context, settings, recorder);
      Summary summary =
          waitForOutput(cluster, monitor, job)
              .addFields(written)
              .addField("meters", context.meterCount())
              .addField("seed", context.seed())
              .addField("warmup_seconds", liveOptions.warmupSeconds)
              .addField("start_ms", startMs)
              .addField("end_ms", context.getEndMs());
      liveOptions.writeTimeline(recorder);
      return summary.addFields(recorder.createReport()).printLine();
    }
  }

  /**
   * The oracle starts only when the output is idle, so that it does not compete with the engine for
   * CPU.
   */
  private Summary waitForOutput(Cluster cluster, OutputMonitor monitor, JobParameters job) {
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    long deadlineMs = WallClock.getEpochMs() + timeout.toMillis();
    monitor.waitUntilIdle(IDLE_TIME, timeout);
    if (noCount) {
      return new Summary(true).addField("received", monitor.getCounts());
    }
    ExpectedOutput expected = Oracle.computeOutput(job, new KafkaInputLogs(cluster));
    OutputCounts expectedCounts = expected.countRecords();
    monitor.waitForCounts(expectedCounts, Duration.ofMillis(deadlineMs - WallClock.getEpochMs()));
    OutputCounts received = monitor.getCounts();
    VerifyReport report =
        verify
            ? Verifier.verifyComplete(cluster, expected, Cutover.NONE, Duration.ZERO, Duration.ZERO)
            : null;
    return new Summary(received.equals(expectedCounts) && (report == null || report.ok()))
        .addField("expected", expectedCounts)
        .addField("received", received)
        .addField("verify", report);
  }
}
