package io.weir.cli.cluster;

import io.weir.http.ApiClient;
import io.weir.http.JsonFormat;
import io.weir.http.status.WorkerStatus;
import io.weir.protocol.control.Exclusion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands on a whole cluster on this machine. */
@Command(
    name = "cluster",
    description = "Start, inspect and stop a cluster of processes on this machine.")
public final class ClusterCommand {
  /** One row of the status. */
  record NodeStatus(
      String id,
      String role,
      @Nullable Long pid,
      boolean alive,
      boolean leader,
      long taskCount,
      int rolledBackTaskCount,
      long storeReadBytes,
      String dataDirectory,
      @Nullable String zone,
      @Nullable String httpUrl) {}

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

  @Command(name = "status", description = "List the nodes.")
  void printStatus(
      @Mixin DirectoryOption directory,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    Optional<ApiClient.LeaderStatus> leader = cluster.findLeader();
    Map<String, WorkerStatus> workers =
        leader.stream()
            .flatMap(status -> status.workers().stream())
            .collect(Collectors.toMap(WorkerStatus::id, worker -> worker));
    List<NodeStatus> nodes =
        cluster.listNodes().stream()
            .map(
                node -> {
                  Optional<WorkerStatus> worker = Optional.ofNullable(workers.get(node.id()));
                  return new NodeStatus(
                      node.id(),
                      node.role(),
                      node.readPid(),
                      node.findProcess().isPresent(),
                      leader.filter(status -> status.url().equals(node.getHttpUrl())).isPresent(),
                      worker.map(WorkerStatus::taskCount).orElse(0),
                      worker.map(WorkerStatus::rolledBackTaskCount).orElse(0),
                      worker.map(WorkerStatus::storeReadBytes).orElse(0L),
                      node.getDataDirectory().toString(),
                      node.zone(),
                      node.getHttpUrl());
                })
            .toList();
    if (json) {
      System.out.println(JsonFormat.MAPPER.writeValueAsString(Map.of("nodes", nodes)));
      return;
    }
    System.out.printf("%-16s %-8s %-8s %s%n", "ID", "PID", "STATE", "TASKS");
    nodes.forEach(
        node ->
            System.out.printf(
                "%-16s %-8s %-8s %d%n",
                node.id(),
                node.pid(),
                !node.alive() ? "stopped" : node.leader() ? "leader" : "running",
                node.taskCount()));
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
