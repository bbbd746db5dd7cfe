package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.codec.Codecs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.SnapshotSections;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The stored form of a source task's {@link SnapshotSections#OFFSET_ADJUSTMENTS}. */
public record StoredAdjustments(Map<Integer, Adjustment> adjustmentByPartition) {
  /** The lasting effects of repairs on one partition. */
  public record Adjustment(long offsetBase, List<Long> skippedOffsets) {}

  /** Returns the offset bases above 0 of one source in a checkpoint, by partition. Blocking. */
  public static Map<Integer, Long> readOffsetBases(
      ObjectStore store, String jobId, Deployment.Base base, int vertexIndex) throws IOException {
    var sections = new ArrayList<byte[]>();
    for (int objectIndex : new TreeSet<>(base.placement().listTaskObjects().get(vertexIndex))) {
      String name = StoreLayout.getCheckpointObject(jobId, base.checkpointId(), objectIndex);
      for (CheckpointObject.TaskEntry task : CheckpointObject.readIndex(store, name).tasks()) {
        if (task.vertexIndex() == vertexIndex) {
          sections.addAll(SnapshotSections.listOffsetAdjustments(task.metadata()));
        }
      }
    }
    return decodeOffsetBases(sections);
  }

  /** Returns the highest offset base of each partition that has one above 0. */
  public static Map<Integer, Long> decodeOffsetBases(List<byte[]> sections) {
    var offsetBases = new HashMap<Integer, Long>();
    for (byte[] section : sections) {
      Codecs.forType(StoredAdjustments.class)
          .fromBytes(section)
          .adjustmentByPartition()
          .forEach(
              (partition, stored) -> offsetBases.merge(partition, stored.offsetBase(), Math::max));
    }
    offsetBases.values().removeIf(offsetBase -> offsetBase == 0);
    return offsetBases;
  }
}
