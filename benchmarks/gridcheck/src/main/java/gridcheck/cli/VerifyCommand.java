package gridcheck.cli;

import gridcheck.job.Cutover;
import gridcheck.job.JobParameters;
import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.KafkaInputLogs;
import gridcheck.kafka.Part;
import gridcheck.load.WallClock;
import gridcheck.oracle.Oracle;
import gridcheck.verify.Verifier;
import gridcheck.verify.VerifyReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Compute the expected output from the input topics and compare every record.")
final class VerifyCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions;

  @Option(names = "--timeout", description = "Seconds to wait for missing output.")
  private long timeoutSeconds = 60;

  @Option(
      names = "--grace-period",
      description = "Seconds to keep reading afterwards, to detect surplus records.")
  private long gracePeriodSeconds = 2;

  @Option(
      names = "--prefix-ok",
      description = "Do not wait, and allow missing records at the end of each key.")
  private boolean prefixOk;

  @Option(
      names = "--part",
      description = "Check only this part of the keys. Readings must be partitioned by key.")
  private Integer partIndex;

  @Option(
      names = "--parts",
      description = "Number of parts: a divisor of the readings' partitions.")
  private int partCount = Topic.WINDOWS.getPartitionCount();

  @Option(
      names = "--cutover",
      description = "Check only the output since this file of offsets --save-cutover.")
  private Path cutoverFile;

  @Mixin private JobOptions jobOptions;

  @Override
  public Integer call() throws IOException {
    Cutover cutover =
        cutoverFile == null
            ? Cutover.NONE
            : Summary.MAPPER.readValue(cutoverFile.toFile(), Cutover.class);
    JobParameters job = jobOptions.createParameters();
    long startMs = WallClock.getEpochMs();
    try (Cluster cluster = clusterOptions.connectCluster()) {
      if (partIndex != null) {
        cluster.selectKeys(new Part(partIndex, partCount));
      }
      VerifyReport report =
          prefixOk
              ? Verifier.verifyPrefix(cluster, job, cutover)
              : Verifier.verifyComplete(
                  cluster,
                  Oracle.computeOutput(job, new KafkaInputLogs(cluster), cutover),
                  cutover,
                  Duration.ofSeconds(timeoutSeconds),
                  Duration.ofSeconds(gracePeriodSeconds));
      return new Summary(report.ok())
          .addFields(report)
          .addField("wall_seconds", (WallClock.getEpochMs() - startMs) / 1000.0)
          .printLine();
    }
  }
}
