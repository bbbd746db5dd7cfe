package gridcheck.cli;

import gridcheck.floor.AlertRelay;
import gridcheck.floor.WindowBurst;
import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Part;
import gridcheck.workload.WorkloadContext;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "floor",
    description = "Run one machine's share of a minimal engine without durable state.")
final class FloorCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private PartOptions partOptions;
  @Mixin private LoadOptions loadOptions;
  @Mixin private JobOptions jobOptions;

  @Override
  public Integer call() throws Exception {
    Part part = partOptions.createPart();
    WorkloadContext context = partOptions.createContext(loadOptions, jobOptions.createParameters());
    try (Cluster cluster = clusterOptions.connectCluster()) {
      cluster.selectPart(part, Topic.READINGS);
      CompletableFuture<Void> windows = WindowBurst.startWriters(cluster, context, part);
      long alertCount = new AlertRelay(cluster).relayAlertsUntil(partOptions.getExitMs());
      windows.join();
      return new Summary(true).addField("alerts", alertCount).printLine();
    }
  }
}
