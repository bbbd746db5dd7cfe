package io.weir.cli.cluster;

import io.weir.http.ApiClient;
import io.weir.http.JsonFormat;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands on a whole cluster. */
@Command(
    name = "cluster",
    description = "Start and stop a cluster on this machine, and inspect or finalize any cluster.")
public final class ClusterCommand {
  @Command(
      name = "start",
      description =
          "Start all nodes that are not running. An existing directory resumes its jobs and keeps the settings that are not given.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Mixin SettingsOptions options,
      @Option(
              names = "--adopt-store",
              description =
                  "Take over the store and jobs of a stopped cluster. Also permits another --coordinators or --store.")
          boolean adoptStore)
      throws IOException, InterruptedException {
    try (var _ = LocalCluster.lockDirectory(directory.path)) {
      ClusterSettings settings;
      if (LocalCluster.exists(directory.path)) {
        LocalCluster existing = directory.openCluster();
        settings = options.overrideSettings(existing.settings);
        checkChanges(existing, settings, adoptStore);
        removeSurplusWorkers(existing, settings);
      } else {
        settings = options.createSettings();
      }
      startStoppedNodes(LocalCluster.saveCluster(directory.path, settings, adoptStore));
    }
  }

  private static void startStoppedNodes(LocalCluster cluster) throws IOException {
    ClusterSettings settings = cluster.settings;
    ApiClient client = cluster.createClient();
    cluster.startNodes(
        cluster.listNodes().stream().filter(node -> node.findProcess().isEmpty()).toList(),
        () ->
            client
                .findLeader()
                .filter(
                    leader ->
                        leader.workers().stream()
                                .filter(
                                    worker ->
                                        worker.available() || worker.exclusion() != Exclusion.NONE)
                                .count()
                            >= settings.workers())
                .isPresent());
    System.out.println(
        "the cluster is ready: coordinators="
            + settings.coordinators()
            + " workers="
            + settings.workers());
  }

  @Command(name = "status", description = "List the nodes and their releases.")
  void printStatus(
      @Mixin ClusterTarget target,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    ApiClient client = target.createClient();
    ClusterStatus status =
        target.directory == null
            ? ClusterStatus.fetchRemote(client)
            : ClusterStatus.fetchLocal(LocalCluster.openCluster(target.directory));
    System.out.print(
        json ? JsonFormat.MAPPER.writeValueAsString(status) + "\n" : status.formatText());
  }

  @Command(
      name = "finalize",
      description =
          "End a rolling upgrade: write the formats of the nodes' release from now on. Releases with earlier formats can then no longer run this cluster.")
  void finalizeUpgrade(@Mixin ClusterTarget target) throws IOException {
    Release release =
        JsonFormat.MAPPER.treeToValue(
            target.createClient().postBody("/api/cluster/finalize", new byte[0], true),
            Release.class);
    System.out.println(
        "the cluster is finalized at release=%s with formatVersion=%d"
            .formatted(release.name(), release.formatVersion()));
  }

  @Command(name = "stop", description = "Stop all nodes. Jobs resume at the next start.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = directory.openCluster();
    try (var _ = LocalCluster.lockDirectory(directory.path)) {
      // The command that held the lock may have added workers.
      cluster.stopNodes(directory.openCluster().listNodes());
    }
    System.out.println("the cluster has stopped");
  }

  private static void checkChanges(
      LocalCluster cluster, ClusterSettings settings, boolean adoptStore) {
    ClusterSettings old = cluster.settings;
    if (!adoptStore
        && (settings.coordinators() != old.coordinators()
            || !settings.store().equals(old.store()))) {
      throw new IllegalArgumentException(
          "an existing cluster keeps --coordinators="
              + old.coordinators()
              + " and its --store, unless --adopt-store is given");
    }
    if ((adoptStore || settings.basePort() != old.basePort())
        && cluster.listNodes().stream().anyMatch(node -> node.findProcess().isPresent())) {
      throw new IllegalArgumentException(
          "stop the cluster before changing --base-port or passing --adopt-store");
    }
  }

  private static void removeSurplusWorkers(LocalCluster cluster, ClusterSettings settings)
      throws IOException {
    List<LocalNode> surplus =
        cluster.listNodes().stream()
            .skip((long) settings.coordinators() + settings.workers())
            .filter(node -> node.findProcess().isPresent())
            .toList();
    if (!surplus.isEmpty() && cluster.findLeader().isPresent()) {
      cluster.createClient().setDrained(surplus.stream().map(LocalNode::id).toList(), true);
    }
    cluster.stopNodes(surplus);
  }
}
