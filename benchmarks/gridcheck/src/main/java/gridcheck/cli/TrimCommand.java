package gridcheck.cli;

import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Polling;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Kafka's own retention applies to a whole topic, and would delete the verified keys too. */
@Command(name = "trim", description = "Delete old readings of the keys that will not be verified.")
final class TrimCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--retention",
      required = true,
      description = "Seconds to wait before deleting the records that exist at the start.")
  private long retentionSeconds;

  @Option(names = "--parts", required = true, description = "As for verify.")
  private int partCount;

  @Option(names = "--kept-parts", required = true, description = "Parts below this index are kept.")
  private int keptPartCount;

  @Override
  public Integer call() {
    try (Cluster cluster = clusterOptions.connectCluster()) {
      long[] offsets = cluster.fetchEndOffsets(Topic.READINGS);
      Polling.sleepFor(Duration.ofSeconds(retentionSeconds));
      cluster.deleteRecords(
          Topic.READINGS, offsets, partition -> partition % partCount >= keptPartCount);
      return new Summary(true).printLine();
    }
  }
}
