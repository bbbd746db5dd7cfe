package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * For each group of connected sources, the log time beyond which a task pauses for another's
 * backlog. It merges up the checkpoint tree, and returns with the next trigger.
 *
 * @param maxTimeBySource the highest times of each source with {@link SequentialPartitions}
 * @param waits the further limits for full buffers
 */
public record BacklogLimits(
    Map<Integer, Long> limitByGroup, Map<String, MaxTimes> maxTimeBySource, BufferWaits waits) {
  /** The lowest time of an idle partition whose records are all undecided jumps. */
  public record FirstJump(int partition, long time) {}

  /**
   * The highest log time of some partitions.
   *
   * @param firstJumps those that exceed the first jumps of all later partitions, the last one first
   */
  public record MaxTimes(long logTime, List<FirstJump> firstJumps) {
    static final MaxTimes NONE = new MaxTimes(Times.UNKNOWN, List.of());

    /** Returns the value of {@link #firstJumps} for {@code jumps}. */
    static List<FirstJump> selectFirstJumps(Stream<FirstJump> jumps) {
      var order = Comparator.comparingInt(FirstJump::partition).thenComparingLong(FirstJump::time);
      var selected = new ArrayList<FirstJump>();
      for (FirstJump jump : jumps.sorted(order.reversed()).toList()) {
        if (selected.isEmpty() || jump.time() > selected.getLast().time()) {
          selected.add(jump);
        }
      }
      return selected;
    }

    MaxTimes mergeWith(MaxTimes other) {
      return new MaxTimes(
          Math.max(logTime, other.logTime),
          selectFirstJumps(Stream.concat(firstJumps.stream(), other.firstJumps.stream())));
    }
  }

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
    other.maxTimeBySource.forEach((id, time) -> maxTimes.merge(id, time, MaxTimes::mergeWith));
    return new BacklogLimits(merged, maxTimes, waits.mergeWith(other.waits));
  }
}
