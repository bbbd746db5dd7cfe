package io.weir.runtime.operator.source;

import io.weir.codec.Codecs;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.SnapshotSections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lasting effects of repairs on one partition. A stored form.
 *
 * @param offsetBase see {@link io.weir.runtime.record.OrderedOffsets}
 * @param skippedOffsets the unread records to drop
 */
record OffsetAdjustment(long offsetBase, List<Long> skippedOffsets) {
  static final OffsetAdjustment NONE = new OffsetAdjustment(0, List.of());

  private static final String SECTION = SnapshotSections.OFFSET_ADJUSTMENTS;

  /** The stored form of a task's adjustments. */
  record State(Map<Integer, OffsetAdjustment> adjustmentByPartition) {}

  static void writeAdjustments(List<SourcePartition> partitions, SnapshotWriter snapshot) {
    var adjustments = new TreeMap<Integer, OffsetAdjustment>();
    partitions.forEach(partition -> adjustments.put(partition.index, partition.getAdjustment()));
    adjustments.values().removeIf(NONE::equals);
    if (!adjustments.isEmpty()) {
      snapshot.putSection(SECTION, State.class, new State(adjustments));
    }
  }

  static Map<Integer, OffsetAdjustment> readAdjustments(RestoredState restored) {
    var adjustments = new HashMap<Integer, OffsetAdjustment>();
    restored
        .readSections(SECTION, State.class)
        .forEach(section -> adjustments.putAll(section.value().adjustmentByPartition()));
    restored
        .readSections(
            SnapshotSections.INHERITED_ADJUSTMENTS, SnapshotSections.InheritedAdjustments.class)
        .stream()
        .flatMap(section -> section.value().sections().stream())
        .flatMap(
            bytes ->
                Codecs.forType(State.class)
                    .fromBytes(bytes)
                    .adjustmentByPartition()
                    .entrySet()
                    .stream())
        .forEach(
            inherited ->
                adjustments.put(
                    inherited.getKey(),
                    adjustments
                        .getOrDefault(inherited.getKey(), NONE)
                        .raiseBase(inherited.getValue().offsetBase())));
    return adjustments;
  }

  private OffsetAdjustment raiseBase(long minBase) {
    return new OffsetAdjustment(Math.max(offsetBase, minBase), skippedOffsets);
  }
}
