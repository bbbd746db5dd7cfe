package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each group of connected sources, the log time beyond which a task pauses for another's
 * backlog. It merges up the checkpoint tree, and returns with the next trigger.
 *
 * @param maxTimeBySource the highest times of each source with {@link SequentialPartitions}
 */
public record BacklogLimits(
    Map<Integer, Long> limitByGroup, Map<String, MaxTimes> maxTimeBySource) {
  /** The lowest time of an idle partition whose records are all undecided jumps. */
  public record FirstJump(int partition, long time) {
    static final FirstJump NONE = new FirstJump(-1, Times.UNKNOWN);

    FirstJump mergeWith(FirstJump other) {
      return partition > other.partition ? this : other;
    }
  }

  /** The highest log time of some partitions, and the first jump of the last that has one. */
  public record MaxTimes(long logTime, FirstJump firstJump) {
    static final MaxTimes NONE = new MaxTimes(Times.UNKNOWN, FirstJump.NONE);

    MaxTimes mergeWith(MaxTimes other) {
      return new MaxTimes(Math.max(logTime, other.logTime), firstJump.mergeWith(other.firstJump));
    }
  }

  /** The identity of {@link #mergeWith}. */
  public static final BacklogLimits NONE = new BacklogLimits(Map.of());

  public BacklogLimits(Map<Integer, Long> limitByGroup) {
    this(limitByGroup, Map.of());
  }

  public long getLimit(int group) {
    return limitByGroup.getOrDefault(group, Times.END);
  }

  public BacklogLimits mergeWith(BacklogLimits other) {
    if (other.equals(NONE)) {
      return this;
    }
    var merged = new TreeMap<>(limitByGroup);
    other.limitByGroup.forEach((group, limit) -> merged.merge(group, limit, Math::min));
    var maxTimes = new TreeMap<>(maxTimeBySource);
    other.maxTimeBySource.forEach((id, time) -> maxTimes.merge(id, time, MaxTimes::mergeWith));
    return new BacklogLimits(merged, maxTimes);
  }
}
