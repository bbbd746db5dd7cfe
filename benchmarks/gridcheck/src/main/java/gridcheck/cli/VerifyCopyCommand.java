package gridcheck.cli;

import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Polling;
import gridcheck.kafka.TopicReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify-copy",
    description = "Check that another topic has each value of the finished readings exactly once.")
final class VerifyCopyCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions;

  @Option(names = "--copy-prefix", required = true, description = "The copy's topic prefix.")
  private String copyPrefix;

  @Option(names = "--timeout", description = "Seconds to wait for missing values.")
  private long timeoutSeconds = 60;

  /** By value: its count in the original minus that in the copy, unless that is 0. */
  private final Map<ByteBuffer, Integer> differences = new ConcurrentHashMap<>();

  @Override
  public Integer call() {
    try (Cluster original = clusterOptions.connectCluster();
        Cluster copy = clusterOptions.connectCluster(copyPrefix)) {
      TopicReader.readUpTo(
          original, Topic.READINGS, original.fetchEndOffsets(Topic.READINGS), createCounter(1));
      try (var reader =
          TopicReader.followTopic(copy, Topic.READINGS, Integer.MAX_VALUE, createCounter(-1))) {
        Polling.waitUntil(Duration.ofSeconds(timeoutSeconds), differences::isEmpty);
        reader.waitForEndOffsets();
      }
      return new Summary(differences.isEmpty())
          .addField("missing", differences.values().stream().filter(count -> count > 0).count())
          .addField("surplus", differences.values().stream().filter(count -> count < 0).count())
          .printLine();
    }
  }

  private TopicReader.BatchHandler createCounter(int increment) {
    return (_, records) -> {
      for (var record : records) {
        if (record.value() != null) {
          differences.merge(
              ByteBuffer.wrap(record.value()),
              increment,
              (left, right) -> left + right == 0 ? null : left + right);
        }
      }
    };
  }
}
