package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each source, the log times beyond which other tasks pause for its backlog. They merge up the
 * checkpoint tree, and return with the next trigger.
 *
 * @param maxTimeBySource the highest log time of each source with {@link SequentialPartitions}
 * @param waits the further limits for full buffers
 * @param announcements the gaps in the logs of versions
 */
public record BacklogLimits(
    Map<String, Limit> limitBySource,
    Map<String, Long> maxTimeBySource,
    BufferWaits waits,
    GapAnnouncements announcements) {
  /** The identity of {@link #mergeWith}. */
  public static final BacklogLimits NONE = new BacklogLimits(Map.of());

  /**
   * Two log times of a source, each with its lead added.
   *
   * @param slowestTime that of the oldest backlog, or {@link Times#END} without a backlog
   * @param fastestTime that of the partition that is furthest ahead
   */
  public record Limit(long slowestTime, long fastestTime) {
    static final Limit NONE = new Limit(Times.END, Times.UNKNOWN);

    Limit mergeWith(Limit other) {
      return new Limit(
          Math.min(slowestTime, other.slowestTime), Math.max(fastestTime, other.fastestTime));
    }
  }

  public BacklogLimits(Map<String, Limit> limitBySource) {
    this(limitBySource, Map.of(), BufferWaits.NONE);
  }

  public BacklogLimits(
      Map<String, Limit> limitBySource, Map<String, Long> maxTimeBySource, BufferWaits waits) {
    this(limitBySource, maxTimeBySource, waits, GapAnnouncements.NONE);
  }

  public BacklogLimits withAnnouncements(GapAnnouncements newAnnouncements) {
    return new BacklogLimits(limitBySource, maxTimeBySource, waits, newAnnouncements);
  }

  public BacklogLimits withWaits(BufferWaits newWaits) {
    return new BacklogLimits(limitBySource, maxTimeBySource, newWaits, announcements);
  }

  Limit getLimit(String sourceId) {
    return limitBySource.getOrDefault(sourceId, Limit.NONE);
  }

  public BacklogLimits mergeWith(BacklogLimits other) {
    if (other.equals(NONE)) {
      return this;
    }
    var merged = new TreeMap<>(limitBySource);
    other.limitBySource.forEach((id, limit) -> merged.merge(id, limit, Limit::mergeWith));
    var maxTimes = new TreeMap<>(maxTimeBySource);
    other.maxTimeBySource.forEach((id, time) -> maxTimes.merge(id, time, Math::max));
    return new BacklogLimits(
        merged,
        maxTimes,
        waits.mergeWith(other.waits),
        announcements.mergeWith(other.announcements));
  }
}
