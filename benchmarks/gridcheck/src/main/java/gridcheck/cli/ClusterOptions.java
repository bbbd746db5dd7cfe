package gridcheck.cli;

import gridcheck.kafka.Cluster;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

final class ClusterOptions {
  @Option(
      names = {"-b", "--bootstrap-servers"},
      required = true,
      description = "Kafka brokers, as host:port.")
  private String bootstrapServers;

  @Option(names = "--topic-prefix", description = "Prepended to all five topic names.")
  private String topicPrefix = "";

  @Option(
      names = "--client-setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of all Kafka clients. Repeatable.")
  private Map<String, String> clientSettings = new HashMap<>();

  Cluster connectCluster() {
    return connectCluster(topicPrefix);
  }

  Cluster connectCluster(String prefix) {
    return new Cluster(bootstrapServers, prefix, clientSettings);
  }
}
