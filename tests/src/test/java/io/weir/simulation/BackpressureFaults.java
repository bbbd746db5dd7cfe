package io.weir.simulation;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.state.SnapshotSections;
import io.weir.state.checkpoint.CheckpointAssembler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;

/**
 * Slows a worker, so that checkpoints find blocked channels, and restarts a worker. Only the first
 * checkpoint of a blocked task keeps its combiner, so a restart follows such a checkpoint at once.
 */
final class BackpressureFaults {
  private final EventQueue queue;
  private final SimulatedCluster cluster;
  private final FaultSchedule faults;
  private long inspectedId;

  BackpressureFaults(EventQueue queue, SimulatedCluster cluster, FaultSchedule faults) {
    this.queue = queue;
    this.cluster = cluster;
    this.faults = faults;
  }

  void runFaults() {
    for (int count = 2 + queue.random.nextInt(8); count > 0; count--) {
      if (queue.random.nextBoolean()) {
        faults.slowWorker();
      }
      queue.runUntil(100 + queue.random.nextInt(2000), this::hasNewCheckpointWithBlockedCombiner);
      faults.restartWorker();
    }
  }

  private boolean hasNewCheckpointWithBlockedCombiner() {
    long checkpointId = cluster.getCommittedId();
    Deployment deployment = cluster.getLastRecord().deployment();
    if (checkpointId == inspectedId
        || CheckpointIds.getAttempt(checkpointId) != deployment.attempt()) {
      return false;
    }
    inspectedId = checkpointId;
    String jobId = deployment.job().id();
    var checkpoint = new CheckpointAssembler(cluster.store, jobId, 0);
    try {
      for (int index = 0; index < deployment.plan().vertices().size(); index++) {
        checkpoint.addVertex(cluster.store, jobId, deployment.createBase(checkpointId), index);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return checkpoint.listMetadata().stream().anyMatch(BackpressureFaults::hasBlockedCombiner);
  }

  private static boolean hasBlockedCombiner(byte[] metadata) {
    Set<String> names = SnapshotSections.decodeSections(metadata).keySet();
    return names.contains(SnapshotSections.OUTPUT_CHANNELS)
        && names.stream().anyMatch(name -> name.startsWith("combiner-"));
  }
}
