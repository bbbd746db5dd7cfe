package io.weir.runtime.operator.source;

import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.HeldOffsets;
import java.util.List;
import java.util.TreeMap;

/** The restored records that wait for the decision on a time jump, as repairs change them. */
record HeldRecords(StoredTimeJumps jumps, SpilledHeldRecords spilled) {
  /** Returns true if it has removed the record with that ordered offset. */
  boolean removeRecord(int partition, long orderedOffset) {
    // A spilled record of an undecided run is in both collections.
    boolean wasSpilled = spilled.discardRecord(partition, orderedOffset);
    return jumps.discardRecord(partition, orderedOffset) || wasSpilled;
  }

  /** Returns the ordered offset of the first record, or Long.MAX_VALUE if there is none. */
  long findFirstOffset(int partition) {
    return Math.min(jumps.findFirstOffset(partition), spilled.findFirstOffset(partition));
  }

  /** Writes the first offsets of these records and of those that {@code partitions} hold now. */
  void writeOffsets(List<SourcePartition> partitions, SnapshotWriter snapshot) {
    var offsets = new TreeMap<Integer, Long>();
    for (SourcePartition partition : partitions) {
      long offset =
          Math.min(findFirstOffset(partition.index), partition.jumps.findFirstHeldOffset());
      if (offset != Long.MAX_VALUE) {
        offsets.put(partition.index, OrderedOffsets.getLogOffset(offset));
      }
    }
    snapshot.putSection(HeldOffsets.SECTION, HeldOffsets.class, new HeldOffsets(offsets));
  }

  /** Removes the records of {@code partition}, and the evidence on its time jumps. */
  void clearPartition(int partition) {
    jumps.clearPartition(partition);
    spilled.clearPartition(partition);
  }
}
