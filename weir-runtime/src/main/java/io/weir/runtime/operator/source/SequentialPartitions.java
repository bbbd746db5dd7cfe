package io.weir.runtime.operator.source;

import io.weir.api.EventTime;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The time that an idle partition follows if later partitions continue earlier ones, as daily files
 * do. Their records can be far behind the wall clock, so it is the highest log time of the source.
 * Only a <em>live</em> partition, which has grown at the pace of the wall clock, follows that.
 */
final class SequentialPartitions {
  private static final String SECTION = "live-partitions";

  /** A lower lead over the other tasks' knowledge waits for a checkpoint that comes anyway. */
  private static final long MIN_REPORTED_LEAD_MILLIS = 1_000;

  /** The stored form. */
  record State(List<Integer> partitions) {}

  private final OperatorContext context;
  private final long maxLagMillis;
  private final Set<Integer> livePartitions = new TreeSet<>();

  /** By partition, the offset at the last end of its log if its time was current then. */
  private final Map<Integer, Long> currentOffsets = new HashMap<>();

  private long ownTime = Times.UNKNOWN;
  private long sharedTime = Times.UNKNOWN;

  SequentialPartitions(OperatorContext context, long latenessMillis) {
    this.context = context;
    maxLagMillis = Times.addMillis(latenessMillis, EventTime.DEFAULT_MAX_JUMP.toMillis());
    context.restored().readSections(SECTION, State.class).stream()
        .flatMap(section -> section.value().partitions().stream())
        .filter(context::ownsPartition)
        .forEach(livePartitions::add);
  }

  /** Call it after a poll. {@code hasMore} is true if that may have ended within a backlog. */
  void observePartitions(List<SourcePartition> partitions, boolean hasMore) {
    long minCurrentTime = Times.subtractMillis(context.scheduler().getEpochMillis(), maxLagMillis);
    for (SourcePartition partition : partitions) {
      ownTime = Math.max(ownTime, partition.logTime);
      if (hasMore) {
        continue;
      }
      Long previousOffset = currentOffsets.remove(partition.index);
      if (partition.logTime >= minCurrentTime) {
        currentOffsets.put(partition.index, partition.nextOffset);
        if (previousOffset != null && previousOffset < partition.nextOffset) {
          livePartitions.add(partition.index);
        }
      }
    }
  }

  /** Returns the time for an idle {@code partition}, which is at most {@code clockTime}. */
  long findIdleTime(SourcePartition partition, long clockTime) {
    return livePartitions.contains(partition.index)
        ? clockTime
        : Math.min(clockTime, Math.max(ownTime, sharedTime));
  }

  /** Returns the highest log time of this task's partitions. */
  long getOwnTime() {
    return ownTime;
  }

  /** Takes the highest result of {@link #getOwnTime} among all tasks. */
  void setSharedTime(long time) {
    sharedTime = time;
  }

  /** Checkpoints carry the time to the other tasks. */
  boolean needsSnapshot() {
    return context.vertex().parallelism() > 1
        && Times.subtractMillis(ownTime, MIN_REPORTED_LEAD_MILLIS) > sharedTime;
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, new State(List.copyOf(livePartitions)));
  }
}
