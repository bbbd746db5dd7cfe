package io.weir.cli.cluster;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.http.ApiClient;
import io.weir.http.Polling;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Commands on one node of a cluster on this machine. */
@Command(name = "node", description = "Restart or replace a node of a cluster on this machine.")
public final class NodeCommand {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

  /** A replica can catch up before it has handled a heartbeat, which workers send each second. */
  private static final Duration MIN_UPTIME = Duration.ofSeconds(2);

  /** The option that selects a node. */
  @SuppressWarnings("NullAway.Init")
  static final class NodeOption {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "An id from cluster status.")
    String id;
  }

  @Command(name = "start", description = "Start a stopped node, and return once its process is up.")
  void startNode(@Mixin DirectoryOption directory, @Mixin NodeOption selection) throws IOException {
    LocalCluster cluster = directory.openCluster();
    LocalNode node = findNode(cluster, selection.id);
    try (var _ = LocalCluster.lockDirectory(directory.path)) {
      if (node.findProcess().isPresent()) {
        System.out.println(node.id() + " is already running");
      } else {
        cluster.startNodes(List.of(node), () -> true);
        System.out.println(node.id() + " has started");
      }
    }
  }

  @Command(
      name = "replace",
      description =
          "Replace a node by one with an empty data directory. For a coordinator, return once it has caught up.")
  void replaceNode(@Mixin DirectoryOption directory, @Mixin NodeOption selection)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    LocalNode node = findNode(cluster, selection.id);
    try (var _ = LocalCluster.lockDirectory(directory.path)) {
      cluster.stopNodes(List.of(node));
      FileUtils.deleteDirectory(node.getDataDirectory().toFile());
      cluster.startNodes(List.of(node), () -> true);
    }
    if (node.getHttpUrl() != null) {
      waitForReplicas(
          cluster.createClient(),
          node.id()::equals,
          node.id() + " runs but has not caught up: start the other coordinators");
    }
    System.out.println(node.id() + " has been replaced");
  }

  @Command(
      name = "restart",
      description =
          "Restart nodes one by one with this release and the directory's secrets, while the jobs run. A worker is drained first.")
  void restartNodes(
      @Mixin DirectoryOption directory,
      @Option(names = "--id", split = ",", paramLabel = "ID", description = "Default: all nodes.")
          @Nullable List<String> ids)
      throws IOException, InterruptedException {
    LocalCluster cluster = directory.openCluster();
    List<LocalNode> nodes =
        ids == null ? cluster.listNodes() : ids.stream().map(id -> findNode(cluster, id)).toList();
    ApiClient client = cluster.createClient();
    try (var _ = LocalCluster.lockDirectory(directory.path)) {
      // A node that this release cannot start must not be stopped.
      FormatVersion.checkSupported(
          Release.CURRENT, client.getJson("/api/cluster").path("format_version").asInt());
      for (LocalNode node : nodes) {
        try {
          if (node.getHttpUrl() == null) {
            restartWorker(cluster, client, node);
          } else {
            restartCoordinator(cluster, client, node);
          }
        } catch (IOException exception) {
          throw new IOException(
              "no further node is restarted: " + exception.getMessage(), exception);
        }
        System.out.println(node.id() + " has restarted");
      }
    }
  }

  private static void restartCoordinator(LocalCluster cluster, ApiClient client, LocalNode node)
      throws IOException, InterruptedException {
    waitForReplicas(
        client,
        id -> !id.equals(node.id()),
        node.id() + " is not restarted, since another coordinator is down or behind");
    cluster.stopNodes(List.of(node));
    cluster.startNodes(List.of(node), () -> true);
    waitUntilStable(
        node, () -> node.findProcess().isPresent(), () -> areCaughtUp(client, node.id()::equals));
  }

  /** Waits for {@code caughtUp} and then for {@link #MIN_UPTIME}. Fails if the node ends before. */
  static void waitUntilStable(
      LocalNode node, BooleanSupplier running, Polling.Probe<Boolean> caughtUp)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        CATCH_UP_TIMEOUT,
        node.id() + " runs but has not caught up",
        () -> !running.getAsBoolean() || caughtUp.check());
    Thread.sleep(MIN_UPTIME);
    if (!running.getAsBoolean()) {
      throw new IOException(node.describeExit());
    }
  }

  private static void restartWorker(LocalCluster cluster, ApiClient client, LocalNode node)
      throws IOException {
    if (cluster.settings.workers() > 1 && node.findProcess().isPresent()) {
      client.setDrained(List.of(node.id()), true);
    }
    cluster.stopNodes(List.of(node));
    cluster.startNodes(
        List.of(node),
        () ->
            client.listWorkers().stream()
                .filter(worker -> worker.id().equals(node.id()))
                .anyMatch(
                    worker -> worker.available() || worker.exclusion() == Exclusion.OTHER_RELEASE));
  }

  private static void waitForReplicas(
      ApiClient client, Predicate<String> idFilter, String timeoutMessage) throws IOException {
    Polling.waitUntil(CATCH_UP_TIMEOUT, timeoutMessage, () -> areCaughtUp(client, idFilter));
  }

  private static boolean areCaughtUp(ApiClient client, Predicate<String> idFilter)
      throws IOException {
    return client.findLeaderUrl().isPresent()
        && client.listReplicas().stream()
            .filter(replica -> idFilter.test(replica.id()))
            .allMatch(ReplicaStatus::caughtUp);
  }

  private static LocalNode findNode(LocalCluster cluster, String id) {
    return cluster.listNodes().stream()
        .filter(candidate -> candidate.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node with id=" + id));
  }
}
