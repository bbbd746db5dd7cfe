package gridcheck.cli;

import gridcheck.job.JobParameters;
import gridcheck.kafka.Part;
import gridcheck.workload.WorkloadContext;
import picocli.CommandLine.Option;

/** One process's share of a live run on several machines. */
final class PartOptions {
  @Option(names = "--part", description = "This process's index.")
  private int partIndex;

  @Option(names = "--parts", description = "Number of processes with this role.")
  private int partCount = 1;

  @Option(
      names = "--start-ms",
      required = true,
      description = "Epoch time of the first record, equal for all parts.")
  private Long startMs;

  @Option(
      names = "--duration",
      required = true,
      description = "Seconds of load, including the warmup.")
  private Long durationSeconds;

  @Option(names = "--timeout", description = "Seconds to keep running after the load.")
  private long timeoutSeconds = 30;

  Part createPart() {
    return new Part(partIndex, partCount);
  }

  WorkloadContext createContext(LoadOptions load, JobParameters job) {
    return load.createContext(job, startMs, load.getRate() * durationSeconds);
  }

  long getExitMs() {
    return startMs + (durationSeconds + timeoutSeconds) * 1000;
  }
}
