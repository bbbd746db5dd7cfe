package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.codec.Codecs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.SourceStart;
import io.weir.protocol.update.RewindRules;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.state.HeldOffsets;
import io.weir.state.SnapshotSections;
import io.weir.state.StoredPositions;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records that a region's sinks would never get because of a rewind. Blocking.
 *
 * @param deployment the region's before the rewind
 * @param base its last checkpoint, or null
 */
public record RewindGapCheck(
    ObjectStore store, Deployment deployment, Deployment.@Nullable Base base) {
  /** Adds a failure for each source of the rewind's {@code plan} that can leave a gap. */
  public void checkPlan(JobPlan plan, UpdateRefusals refusals) throws IOException {
    for (JobPlan.Vertex vertex : plan.vertices()) {
      String id = vertex.id();
      if (SourceStart.readFrom(plan, id) instanceof SourceStart start && start.followsRecords()) {
        RewindRules.checkUnreadRecords(id, start, deployment.plan(), readOffsets(id), refusals);
        if (hasRecordsInFlight()) {
          refusals.addFailure(
              UpdateCheck.RECORDS_IN_FLIGHT,
              id,
              "the last checkpoint has records in flight or pending calls, and those before the new position of source %s would be lost: let the job process them first"
                  .formatted(id));
        }
      }
    }
  }

  /** Returns, by partition, the offset of the first record that the source has not emitted. */
  private Map<Integer, Long> readOffsets(String sourceId) throws IOException {
    var offsets = new HashMap<Integer, Long>();
    if (base != null && base.plan().findVertex(sourceId) >= 0) {
      for (byte[] metadata : readVertex(base, base.plan().findVertex(sourceId)).listMetadata()) {
        Map<String, byte[]> sections = SnapshotSections.decodeSections(metadata);
        if (sections.get(StoredPositions.SECTION) instanceof byte[] section) {
          Codecs.forType(StoredPositions.class)
              .fromBytes(section)
              .positions()
              .forEach(position -> offsets.put(position.partition(), position.nextOffset()));
        }
        if (HeldOffsets.readFrom(sections) instanceof HeldOffsets held) {
          held.offsetByPartition()
              .forEach((partition, offset) -> offsets.merge(partition, offset, Math::min));
        }
      }
    }
    return offsets;
  }

  /**
   * Records in an ordering buffer count unless the region has state, whose loss the request has
   * accepted: they wait for the results of that state.
   */
  private boolean hasRecordsInFlight() throws IOException {
    if (base == null || RewoundPlans.isRewound(base.plan())) {
      return false;
    }
    boolean stateless = RewoundPlans.listStatefulIds(base.plan()).isEmpty();
    for (int index = 0; index < base.plan().vertices().size(); index++) {
      CheckpointAssembler vertex = readVertex(base, index);
      if (vertex.listMetadata().stream().anyMatch(SnapshotSections::hasChannelState)
          || vertex.listMetadata().stream().anyMatch(SnapshotSections::hasPendingCalls)
          || vertex.listMetadata().stream()
              .map(SnapshotSections::decodeSections)
              .anyMatch(sections -> HeldOffsets.readFrom(sections) == null)
          || (stateless && vertex.hasBufferedInput())) {
        return true;
      }
    }
    return false;
  }

  private CheckpointAssembler readVertex(Deployment.Base checkpoint, int vertexIndex)
      throws IOException {
    String jobId = deployment.job().id();
    var vertex = new CheckpointAssembler(store, jobId, 0);
    vertex.addVertex(store, jobId, checkpoint, vertexIndex);
    return vertex;
  }
}
