package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StoredPositions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored form of each {@link SourcePartition#imposedTime} in a task. */
record ImposedTimes(Map<Integer, Long> timeByPartition) {
  private static final String SECTION = "imposed-log-times";

  /** Returns true if a release up to 0.3.0 wrote {@code restored}. */
  static boolean isMissingIn(RestoredState restored) {
    return !restored.getSnapshots().isEmpty()
        && restored.readSections(SECTION, ImposedTimes.class).isEmpty();
  }

  /**
   * A partition keeps its start time as imposed if that differs from the stored one, or if it has
   * moved back, since the time then came from records that its log no longer has.
   */
  static void restoreTimes(
      RestoredState restored,
      Map<Integer, StoredPositions.Position> storedPositions,
      List<SourcePartition> partitions) {
    var times = new TreeMap<Integer, Long>();
    restored
        .readSections(SECTION, ImposedTimes.class)
        .forEach(section -> times.putAll(section.value().timeByPartition()));
    for (SourcePartition partition : partitions) {
      StoredPositions.Position stored = storedPositions.get(partition.index);
      if (stored != null
          && stored.logTime() == partition.logTime
          && stored.nextOffset() <= partition.nextOffset) {
        partition.imposedTime = times.getOrDefault(partition.index, Times.UNKNOWN);
      }
    }
  }

  static void writeTimes(List<SourcePartition> partitions, SnapshotWriter snapshot) {
    var times = new TreeMap<Integer, Long>();
    for (SourcePartition partition : partitions) {
      if (partition.imposedTime != Times.UNKNOWN) {
        times.put(partition.index, partition.imposedTime);
      }
    }
    snapshot.putSection(SECTION, ImposedTimes.class, new ImposedTimes(times));
  }
}
