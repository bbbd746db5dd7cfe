package io.weir.coordinator.update;

import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.planning.RegionPlans;
import io.weir.coordinator.planning.SinkRouting;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.state.checkpoint.CheckpointAssembler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the next plan of the region {@code regionName} implies for the encoded records in the
 * reorder buffers and sorters of the source checkpoint's sinks. Those remain although all output is
 * published.
 *
 * @param mergedSinkIds the sinks whose records must move to their first shard
 * @param conflictBySinkId why a sink cannot take its records, if it has any
 */
record SinkBuffers(
    String regionName,
    SourceCheckpoint checkpoint,
    List<String> mergedSinkIds,
    Map<String, String> conflictBySinkId) {
  static List<SinkBuffers> listAffectedBuffers(
      RegionPlans plans,
      Map<String, SourceCheckpoint> sourceCheckpoints,
      List<RegionChange> targets) {
    var affected = new ArrayList<SinkBuffers>();
    sourceCheckpoints.forEach(
        (name, checkpoint) -> {
          Deployment.Base base =
              checkpoint
                  .base()
                  .withPlan(checkpoint.base().plan().adoptDescriptions(plans.findPlan(name)));
          var described =
              new SourceCheckpoint(
                  checkpoint.store(), checkpoint.regionId(), base, checkpoint.attemptBase());
          for (RegionChange target : targets) {
            boolean transfers = plans.needsTransfer(target, targets);
            if (transfers || name.equals(target.spec().region().name())) {
              affected.add(comparePlans(described, target, transfers));
            }
          }
        });
    affected.removeIf(
        buffers -> buffers.mergedSinkIds.isEmpty() && buffers.conflictBySinkId.isEmpty());
    return affected;
  }

  /** Blocking. */
  void checkRecords() throws IOException {
    for (Map.Entry<String, String> conflict : conflictBySinkId.entrySet()) {
      if (checkpoint.readVertex(conflict.getKey()).hasBufferedInput()) {
        throw new RefusalException(
            "sink %s holds output that waits for earlier records, as behind a join, and cannot take it, since %s"
                .formatted(conflict.getKey(), conflict.getValue()));
      }
    }
  }

  /** Writes and returns the base {@code checkpointId}, unless no record has to move. Blocking. */
  Optional<Deployment.Base> mergeShards(long checkpointId) throws IOException {
    boolean hasRecords = false;
    for (String sinkId : mergedSinkIds) {
      hasRecords |= checkpoint.readVertex(sinkId).hasBufferedInput();
    }
    if (!hasRecords) {
      return Optional.empty();
    }
    Deployment.Base base = checkpoint.base();
    var assembler =
        new CheckpointAssembler(checkpoint.store(), checkpoint.regionId(), checkpointId);
    for (int index = 0; index < base.plan().vertices().size(); index++) {
      assembler.addVertex(checkpoint.store(), checkpoint.regionId(), base, index);
    }
    mergedSinkIds.forEach(id -> assembler.mergeInputBuffers(base.plan().findVertex(id)));
    assembler.writeCheckpoint();
    return Optional.of(
        new Deployment.Base(
            checkpointId,
            SinkRouting.replaceRouting(base.plan(), mergedSinkIds, JobPlan.Routing.FIRST_SHARD),
            Placement.ofObjects(
                base.plan().vertices().stream()
                    .map(vertex -> Collections.nCopies(vertex.parallelism(), 0))
                    .toList()),
            base.savepoint(),
            base.origin(),
            false,
            false,
            base.unequalOffsets()));
  }

  private static SinkBuffers comparePlans(
      SourceCheckpoint checkpoint, RegionChange target, boolean transfers) {
    Deployment.Base base = checkpoint.base();
    // RegionChange keeps or checks the routing and the fields of any other base.
    boolean drained = !base.unaligned() && !base.unpublished();
    List<String> mergedSinkIds =
        drained && !transfers
            ? SinkRouting.listSinksLimitedIn(target.plan(), base.plan())
            : List.of();
    JobPlan merged =
        SinkRouting.replaceRouting(base.plan(), mergedSinkIds, JobPlan.Routing.FIRST_SHARD);
    var conflicts = new TreeMap<String, String>();

    for (JobPlan.Vertex vertex : base.plan().vertices()) {
      String id = vertex.id();
      if (vertex.kind() != JobPlan.VertexKind.SINK || target.plan().findVertex(id) < 0) {
        continue;
      }
      String conflict = drained ? SinkRouting.findConflict(target.plan(), merged, id) : null;
      if (conflict != null) {
        conflicts.put(id, conflict);
      }
    }
    return new SinkBuffers(target.spec().region().name(), checkpoint, mergedSinkIds, conflicts);
  }
}
