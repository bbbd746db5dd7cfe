package io.weir.simulation;

import io.weir.coordinator.state.ClusterFormat;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * An operator who upgrades the nodes in any order, reverts some, and tries to finalize at any time.
 * Both releases run the same code, so this checks the placement and the protocol, not the codecs.
 */
final class RollingUpgrade {
  private static final Release NEXT = new Release("next", FormatVersion.getLatest() + 1);

  private final EventQueue queue;
  private final SimulatedCluster cluster;

  RollingUpgrade(EventQueue queue, SimulatedCluster cluster) {
    this.queue = queue;
    this.cluster = cluster;
  }

  void scheduleSteps() {
    for (String id : List.copyOf(cluster.nodes.keySet())) {
      scheduleStep(() -> changeRelease(id, NEXT));
      if (queue.random.nextInt(3) == 0) {
        scheduleStep(() -> changeRelease(id, Release.CURRENT));
      }
    }
    for (int count = queue.random.nextInt(6); count > 0; count--) {
      scheduleStep(() -> cluster.addWorker(NEXT));
      scheduleStep(this::requestFinalization);
    }
  }

  /** Requires that the upgrade can be finalized once every node has the next release. */
  void checkFinalization() {
    List.copyOf(cluster.nodes.keySet()).forEach(id -> changeRelease(id, NEXT));
    for (int round = 0; !isFinalized(); round++) {
      if (round == 60) {
        throw new AssertionError("liveness: the upgrade cannot be finalized");
      }
      requestFinalization();
      queue.runUntil(1000, () -> false);
    }
  }

  private void scheduleStep(Runnable step) {
    queue.scheduleAfterMillis(queue.random.nextInt(RandomJob.DURATION_MILLIS), step);
  }

  private void changeRelease(String id, Release release) {
    if (!release.equals(cluster.releaseById.put(id, release))) {
      cluster.restartNode(id, queue.random.nextInt(500));
    }
  }

  private void requestFinalization() {
    Map<String, Release> releases =
        SimulatedCluster.COORDINATOR_IDS.stream()
            .map(cluster.nodes::get)
            .collect(
                Collectors.toMap(
                    node -> node.getLocalAddress().id(),
                    node -> node.alive ? node.getLocalAddress().release() : Release.UNKNOWN));
    var _ =
        cluster.callLeader(
            leader ->
                leader
                    .finalizeUpgrade(releases)
                    .thenApply(
                        release -> {
                          if (!releases.values().stream().allMatch(release::equals)) {
                            queue.reportViolation(release + " was finalized with " + releases);
                          }
                          return release;
                        }));
  }

  private boolean isFinalized() {
    try {
      return ClusterFormat.findVersion(cluster.store).orElse(0) == NEXT.formatVersion();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
