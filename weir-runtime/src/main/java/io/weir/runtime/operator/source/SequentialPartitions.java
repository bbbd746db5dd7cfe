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
 * Only a <em>live</em> partition follows the wall clock. It has gained a record that is dated after
 * the first one was read, which no step of a copy does.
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

  /** By partition, the wall-clock time at which this attempt first saw one of its timestamps. */
  private final Map<Integer, Long> firstReadTimes = new HashMap<>();

  private int partitionCount;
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
    long nowMillis = context.scheduler().getEpochMillis();
    for (SourcePartition partition : partitions) {
      ownTime = Math.max(ownTime, partition.logTime);
      if (hasMore) {
        continue;
      }
      Long previousOffset = currentOffsets.remove(partition.index);
      long recordTime = findRecordTime(partition, nowMillis);
      if (recordTime == Times.UNKNOWN) {
        continue;
      }
      long firstReadTime = firstReadTimes.computeIfAbsent(partition.index, _ -> nowMillis);
      if (recordTime >= Times.subtractMillis(nowMillis, maxLagMillis)) {
        currentOffsets.put(partition.index, partition.nextOffset);
        if (previousOffset != null
            && previousOffset < partition.nextOffset
            && recordTime > firstReadTime) {
          livePartitions.add(partition.index);
        }
      }
    }
  }

  /** An added partition can continue a live one, so each must prove again that it is live. */
  void updatePartitionCount(int count) {
    if (partitionCount > 0 && count > partitionCount) {
      livePartitions.clear();
    }
    partitionCount = Math.max(partitionCount, count);
  }

  /** Returns the highest time of the partition's own records, without a jump into the future. */
  private static long findRecordTime(SourcePartition partition, long nowMillis) {
    long jumpTime = partition.jumps.getMaxJumpTime();
    return Math.max(
        jumpTime <= nowMillis ? jumpTime : Times.UNKNOWN,
        partition.logTime == partition.imposedTime ? Times.UNKNOWN : partition.logTime);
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
