package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each group of connected sources, the log time beyond which a task pauses for another's
 * backlog. It merges up the checkpoint tree, and returns with the next trigger.
 *
 * @param maxTimeBySource the highest log time of each source with {@link SequentialPartitions}
 * @param waits the further limits for full buffers
 */
public record BacklogLimits(
    Map<Integer, Long> limitByGroup, Map<String, Long> maxTimeBySource, BufferWaits waits) {
  /** The identity of {@link #mergeWith}. */
  public static final BacklogLimits NONE = new BacklogLimits(Map.of());

  public BacklogLimits(Map<Integer, Long> limitByGroup) {
    this(limitByGroup, Map.of(), BufferWaits.NONE);
  }

  public BacklogLimits withWaits(BufferWaits newWaits) {
    return new BacklogLimits(limitByGroup, maxTimeBySource, newWaits);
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
    other.maxTimeBySource.forEach((id, time) -> maxTimes.merge(id, time, Math::max));
    return new BacklogLimits(merged, maxTimes, waits.mergeWith(other.waits));
  }
}
