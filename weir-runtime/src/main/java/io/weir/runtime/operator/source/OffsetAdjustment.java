package io.weir.runtime.operator.source;

import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.SnapshotSections;
import io.weir.state.checkpoint.StoredAdjustments;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lasting effects of repairs on one partition.
 *
 * @param offsetBase see {@link io.weir.runtime.record.OrderedOffsets}
 * @param skippedOffsets the unread records to drop
 */
record OffsetAdjustment(long offsetBase, List<Long> skippedOffsets) {
  static final OffsetAdjustment NONE = new OffsetAdjustment(0, List.of());

  private static final String SECTION = SnapshotSections.OFFSET_ADJUSTMENTS;

  static void writeAdjustments(List<SourcePartition> partitions, SnapshotWriter snapshot) {
    var adjustments = new TreeMap<Integer, StoredAdjustments.Adjustment>();
    for (SourcePartition partition : partitions) {
      OffsetAdjustment adjustment = partition.getAdjustment();
      if (!adjustment.equals(NONE)) {
        adjustments.put(
            partition.index,
            new StoredAdjustments.Adjustment(adjustment.offsetBase, adjustment.skippedOffsets));
      }
    }
    if (!adjustments.isEmpty()) {
      snapshot.putSection(SECTION, StoredAdjustments.class, new StoredAdjustments(adjustments));
    }
  }

  static Map<Integer, OffsetAdjustment> readAdjustments(RestoredState restored) {
    var adjustments = new HashMap<Integer, OffsetAdjustment>();
    for (var section : restored.readSections(SECTION, StoredAdjustments.class)) {
      section
          .value()
          .adjustmentByPartition()
          .forEach(
              (partition, stored) ->
                  adjustments.put(
                      partition,
                      new OffsetAdjustment(stored.offsetBase(), stored.skippedOffsets())));
    }
    for (var section :
        restored.readSections(
            SnapshotSections.INHERITED_ADJUSTMENTS, SnapshotSections.InheritedAdjustments.class)) {
      StoredAdjustments.decodeOffsetBases(section.value().sections())
          .forEach(
              (partition, base) ->
                  adjustments.put(
                      partition, adjustments.getOrDefault(partition, NONE).raiseBase(base)));
    }
    return adjustments;
  }

  private OffsetAdjustment raiseBase(long minBase) {
    return new OffsetAdjustment(Math.max(offsetBase, minBase), skippedOffsets);
  }
}
