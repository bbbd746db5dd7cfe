package gridcheck.cli;

import gridcheck.delay.DelayRecorder;
import gridcheck.load.WallClock;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that {@code live} and {@code live-part} share. */
final class LiveOptions {
  @Option(names = "--warmup", description = "Seconds excluded from the percentiles.")
  long warmupSeconds = 10;

  @Option(
      names = "--timeline",
      description = "CSV file for the largest delays by scheduled second.")
  private Path timelineFile;

  @Option(names = "--linger-ms", description = "Producer linger.ms for readings.")
  int lingerMs = 5;

  DelayRecorder createRecorder(Workload workload, WorkloadContext context) {
    return new DelayRecorder(
        context, workload::isPartitionDelayed, warmupSeconds * 1000, WallClock::getEpochMicros);
  }

  void writeTimeline(DelayRecorder recorder) throws IOException {
    if (timelineFile != null) {
      recorder.getTimeline().writeCsv(timelineFile);
    }
  }
}
