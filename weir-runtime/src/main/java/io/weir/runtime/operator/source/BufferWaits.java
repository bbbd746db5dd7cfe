package io.weir.runtime.operator.source;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a source needs to pause the partitions that fill a buffer of waiting records.
 *
 * @param pauseByBuffer for each operator with a full buffer, the widest pause that a task requests
 * @param minTimeBySource the log time of the slowest partition of each source that a buffer awaits
 */
public record BufferWaits(Map<String, Pause> pauseByBuffer, Map<String, Long> minTimeBySource) {
  /** The identity of {@link #mergeWith}. */
  public static final BufferWaits NONE = new BufferWaits(Map.of(), Map.of());

  /** The paused ones among the partitions that feed a buffer. Each includes the previous ones. */
  public enum Pause {
    NO_PARTITIONS,
    LEADING_PARTITIONS,
    ALL_PARTITIONS;

    public Pause selectNarrower(Pause other) {
      return compareTo(other) < 0 ? this : other;
    }

    public Pause selectWider(Pause other) {
      return compareTo(other) > 0 ? this : other;
    }
  }

  public BufferWaits mergeWith(BufferWaits other) {
    var pauses = new TreeMap<>(pauseByBuffer);
    other.pauseByBuffer.forEach((id, pause) -> pauses.merge(id, pause, Pause::selectWider));
    var minTimes = new TreeMap<>(minTimeBySource);
    other.minTimeBySource.forEach((id, time) -> minTimes.merge(id, time, Math::min));
    return new BufferWaits(pauses, minTimes);
  }
}
