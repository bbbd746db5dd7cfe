package io.weir.runtime.operator.keyed;

import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The timestamps of a function's last records before its first watermark. The lowest is the event
 * time of its wall-clock timers until then, so that a misdated record does not set that time.
 */
final class RecentTimestamps {
  private static final String SECTION = "recent-timestamps";

  /** As many consecutive records as confirm a time jump. */
  private static final int MAX_COUNT = 4;

  /** The stored form. */
  record State(List<Long> timestamps) {}

  private final ArrayDeque<Long> timestamps = new ArrayDeque<>();

  /** After a rescaling, it continues the latest of the longest stored lists. */
  RecentTimestamps(RestoredState restored) {
    restored.readSections(SECTION, State.class).stream()
        .map(section -> section.value().timestamps())
        .max(
            Comparator.<List<Long>>comparingInt(List::size)
                .thenComparing(list -> Collections.min(list)))
        .ifPresent(timestamps::addAll);
  }

  void addTimestamp(long timestamp) {
    if (timestamps.size() == MAX_COUNT) {
      timestamps.removeFirst();
    }
    timestamps.addLast(timestamp);
  }

  /** Returns {@code defaultTime} after a snapshot of release 0.4.0, which lacks the section. */
  long findMinTimestamp(long defaultTime) {
    return timestamps.stream().min(Long::compare).orElse(defaultTime);
  }

  void writeSnapshot(SnapshotWriter snapshot, long outputTime) {
    if (outputTime == Times.UNKNOWN && !timestamps.isEmpty()) {
      snapshot.putSection(SECTION, State.class, new State(List.copyOf(timestamps)));
    }
  }
}
