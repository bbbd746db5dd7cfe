package gridcheck.cli;

import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.KafkaInputLogs;
import gridcheck.kafka.Part;
import gridcheck.load.LoadWriter;
import gridcheck.load.SendListener;
import gridcheck.load.WallClock;
import gridcheck.load.WriterSettings;
import gridcheck.oracle.ExpectedOutput.InputCounts;
import gridcheck.oracle.Oracle;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backlog",
    description = "Write readings with synthetic timestamps as fast as possible.")
final class BacklogCommand implements Callable<Integer> {
  private static final int LINGER_MS = 50;

  @Mixin private ClusterOptions clusterOptions;

  @Option(names = "--readings", required = true, description = "Number of readings.")
  private Long readingCount;

  @Option(names = "--start-ms", description = "First timestamp. The default is 2026-01-01T00:00Z.")
  private long startMs = 1_767_225_600_000L;

  @Option(
      names = "--no-count",
      description = "Do not read the input back to count the expected output.")
  private boolean noCount;

  @Option(names = "--part", description = "This process's index.")
  private int partIndex;

  @Option(
      names = "--parts",
      description = "Number of writing processes. Above 1, implies --no-count.")
  private int partCount = 1;

  @Mixin private LoadOptions loadOptions;

  @Mixin private JobOptions jobOptions;

  @Override
  public Integer call() throws Exception {
    Workload workload = loadOptions.loadWorkload();
    WorkloadContext context =
        loadOptions.createContext(jobOptions.createParameters(), startMs, readingCount);
    WriterSettings settings =
        loadOptions.createSettings(false, Runtime.getRuntime().availableProcessors(), LINGER_MS);
    try (Cluster cluster = clusterOptions.connectCluster()) {
      cluster.selectPart(new Part(partIndex, partCount), Topic.READINGS, Topic.FEEDER_EVENTS);
      long writeStartMs = WallClock.getEpochMs();
      InputCounts written =
          LoadWriter.writeWorkload(cluster, workload, context, settings, SendListener.NONE);
      Summary summary =
          new Summary(true)
              .addFields(written)
              .addField("meters", context.meterCount())
              .addField("start_ms", context.startMs())
              .addField("end_ms", context.getEndMs())
              .addField("write_seconds", (WallClock.getEpochMs() - writeStartMs) / 1000.0);
      if (!noCount && partCount == 1) {
        var expected = Oracle.computeOutput(context.job(), new KafkaInputLogs(cluster));
        summary.addField("expected", expected.countRecords());
      }
      return summary.printLine();
    }
  }
}
