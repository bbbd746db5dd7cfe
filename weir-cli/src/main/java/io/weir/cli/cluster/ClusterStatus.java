package io.weir.cli.cluster;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.http.ApiClient;
import io.weir.http.status.WorkerStatus;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code cluster status}.
 *
 * @param formatVersion the cluster's active one, or null without a leader
 */
record ClusterStatus(List<NodeStatus> nodes, @Nullable Integer formatVersion) {
  /**
   * One node. Only one on this machine has a {@code pid}, a {@code dataDirectory} and an {@code
   * httpUrl}.
   *
   * @param taskCount null without a leader, like {@code rolledBackTaskCount} and {@code
   *     storeReadBytes}
   * @param release null unless the node is alive and the leader knows it
   */
  record NodeStatus(
      String id,
      String role,
      @Nullable Long pid,
      boolean alive,
      boolean leader,
      @Nullable Integer taskCount,
      @Nullable Integer rolledBackTaskCount,
      @Nullable Long storeReadBytes,
      @Nullable String dataDirectory,
      @Nullable String zone,
      @Nullable String httpUrl,
      @Nullable Release release) {}

  /** Returns the nodes that the leader knows. */
  static ClusterStatus fetchRemote(ApiClient client) throws IOException {
    var nodes = new ArrayList<NodeStatus>();
    client.listReplicas().forEach(replica -> nodes.add(describeReplica(replica)));
    client.listWorkers().forEach(worker -> nodes.add(describeWorker(worker)));
    return new ClusterStatus(nodes, client.getJson("/api/cluster").path("format_version").asInt());
  }

  /** Returns the directory's nodes, also without a leader. */
  static ClusterStatus fetchLocal(LocalCluster cluster) throws IOException {
    var known = new ClusterStatus(List.of(), null);
    if (cluster.findLeader().isPresent()) {
      try {
        known = fetchRemote(cluster.createClient());
      } catch (IOException exception) {
        System.err.println("weir: the leader has stopped answering: " + exception.getMessage());
      }
    }
    return new ClusterStatus(
        cluster.listNodes().stream().map(known::describeProcess).toList(), known.formatVersion);
  }

  String formatText() {
    String rowFormat = "%-16s %-8s %-8s %-6s %s";
    var lines =
        new ArrayList<>(List.of(rowFormat.formatted("ID", "PID", "STATE", "TASKS", "RELEASE")));
    for (NodeStatus node : nodes) {
      lines.add(
          rowFormat.formatted(
              node.id,
              Objects.toString(node.pid, "-"),
              !node.alive ? "stopped" : node.leader ? "leader" : "running",
              Objects.toString(node.taskCount, "-"),
              node.release == null ? "-" : node.release.name()));
    }
    if (formatVersion == null) {
      lines.add("no leader answers, so the tasks and releases are unknown");
    }
    int latestVersion =
        nodes.stream()
            .map(NodeStatus::release)
            .filter(Objects::nonNull)
            .mapToInt(Release::formatVersion)
            .max()
            .orElse(0);
    if (formatVersion != null && latestVersion > formatVersion) {
      lines.add(
          "the upgrade from formatVersion=%d to %d is not finalized: run `weir cluster finalize` once all nodes have the new release"
              .formatted(formatVersion, latestVersion));
    }
    return String.join("\n", lines) + "\n";
  }

  private NodeStatus describeProcess(LocalNode node) {
    Optional<NodeStatus> known = nodes.stream().filter(each -> each.id.equals(node.id())).findAny();
    boolean alive = node.findProcess().isPresent();
    // A node that the leader does not know has no tasks.
    boolean hasLeader = formatVersion != null;
    return new NodeStatus(
        node.id(),
        node.role(),
        node.readPid(),
        alive,
        known.map(NodeStatus::leader).orElse(false),
        hasLeader ? known.map(NodeStatus::taskCount).orElse(0) : null,
        hasLeader ? known.map(NodeStatus::rolledBackTaskCount).orElse(0) : null,
        hasLeader ? known.map(NodeStatus::storeReadBytes).orElse(0L) : null,
        node.getDataDirectory().toString(),
        node.zone(),
        node.getHttpUrl(),
        known.filter(_ -> alive).map(NodeStatus::release).orElse(null));
  }

  private static NodeStatus describeReplica(ReplicaStatus replica) {
    return new NodeStatus(
        replica.id(),
        "coordinator",
        null,
        replica.responsive(),
        replica.leader(),
        0,
        0,
        0L,
        null,
        replica.zone().isEmpty() ? null : replica.zone(),
        null,
        replica.responsive() ? replica.release() : null);
  }

  private static NodeStatus describeWorker(WorkerStatus worker) {
    boolean alive = worker.available() || worker.exclusion() != Exclusion.NONE;
    return new NodeStatus(
        worker.id(),
        "worker",
        null,
        alive,
        false,
        worker.taskCount(),
        worker.rolledBackTaskCount(),
        worker.storeReadBytes(),
        null,
        worker.zone().isEmpty() ? null : worker.zone(),
        null,
        alive ? worker.release() : null);
  }
}
