package gridcheck.cli;

import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "topics", description = "Create the five topics. Waits up to 60 s for the broker.")
final class TopicsCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--replication-factor",
      description = "Replicas per partition, or -1 for the cluster's default.")
  private short replicationFactor = -1;

  @Option(names = "--partitions", description = "Partitions of readings.")
  private int readingPartitionCount = Topic.READINGS.getPartitionCount();

  @Option(names = "--window-partitions", description = "Partitions of windows.")
  private int windowPartitionCount = Topic.WINDOWS.getPartitionCount();

  @Option(
      names = "--log-append-time",
      description = "Use LogAppendTime for the inputs. The last windows stay open.")
  private boolean logAppendTime;

  @Option(names = "--delete", description = "Delete the five topics instead.")
  private boolean delete;

  @Option(
      names = "--reset-outputs",
      description = "Recreate only the output topics, to run a job again on the same input.")
  private boolean resetOutputs;

  @Override
  public Integer call() {
    try (Cluster cluster = clusterOptions.connectCluster()) {
      List<Topic> topics =
          resetOutputs
              ? List.of(Topic.ALERTS, Topic.WINDOWS, Topic.REJECTS)
              : List.of(Topic.values());
      if (delete || resetOutputs) {
        cluster.deleteTopics(topics);
      }
      if (!delete) {
        cluster.createTopics(topics, this::getPartitionCount, replicationFactor, logAppendTime);
      }
      return new Summary(true)
          .addField(delete ? "deleted" : "created", cluster.getTopicNames(topics))
          .printLine();
    }
  }

  private int getPartitionCount(Topic topic) {
    return switch (topic) {
      case READINGS -> readingPartitionCount;
      case WINDOWS -> windowPartitionCount;
      default -> topic.getPartitionCount();
    };
  }
}
