package io.weir.simulation;

import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Takes the store from all nodes while a region appends to its checkpoint log, and requires that
 * the region keeps publishing its output, the first of the job, under the same leader.
 */
final class StoreOutage {
  private static final int OUTPUT_TIMEOUT_MILLIS = 60_000;

  private final EventQueue queue;
  private final Random random;
  private final SimulatedCluster cluster;

  StoreOutage(EventQueue queue, SimulatedCluster cluster) {
    this.queue = queue;
    this.random = queue.random;
    this.cluster = cluster;
  }

  /** Does nothing if the region has write groups, or finishes before it uses its log. */
  void runOutage() {
    Deployment region = cluster.listRecords().get(1).deployment();
    if (!CheckpointLogs.isUsed(region)
        || !queue.runUntil(3000, () -> cluster.checkpointLogs.isUsedByAll(region))) {
      return;
    }
    // The outage begins at any step of a consolidation.
    queue.runUntil(random.nextInt(1000), () -> false);
    String leaderId = cluster.raft.getLeaderId();
    cluster.store.startErrors(Integer.MAX_VALUE, 1);
    for (int count = random.nextInt(4); count > 0; count--) {
      injectFault(region);
    }
    ExpectedOutput output = cluster.job.outputs.getFirst();
    int missingCount = random.nextInt(1 + output.getMissingCount());
    if (!queue.runUntil(OUTPUT_TIMEOUT_MILLIS, () -> output.getMissingCount() <= missingCount)) {
      throw new AssertionError(
          "the logged region stops while the store is down: " + cluster.describeProgress());
    }
    if (!leaderId.equals(cluster.raft.getLeaderId())) {
      throw new AssertionError("leader=" + leaderId + " hands over while the store is down");
    }
    if (random.nextBoolean()) {
      // The recovery then needs the chain of records.
      cluster.restartNode(drawMember(region), random.nextInt(500));
    }
    // The caller's faults and operations then overlap the end of the outage.
    cluster.store.startErrors(random.nextBoolean() ? 0 : random.nextInt(6000), 1);
  }

  /** Returns once a fault that needs no recovery has ended. */
  private void injectFault(Deployment region) {
    int durationMillis = random.nextInt(random.nextBoolean() ? 500 : 5000);
    switch (random.nextInt(3)) {
      case 0 -> cluster.checkpointLogs.startErrors(durationMillis, 1 << random.nextInt(4));
      case 1 ->
          cluster.nodes.get(drawMember(region)).pausedUntilNanos =
              queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
      default -> {}
    }
    queue.runUntil(durationMillis, () -> false);
  }

  private String drawMember(Deployment region) {
    return region
        .placement()
        .workers()
        .get(random.nextInt(region.placement().workers().size()))
        .id();
  }
}
