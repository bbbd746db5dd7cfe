package io.weir.runtime.operator.source;

import io.weir.runtime.record.VersionGap;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a checkpoint's {@link BacklogLimits} that takes the gaps of sources to all tasks of
 * the temporal joins, whatever operators lie between them.
 *
 * @param gaps those that sources announce until the joins have acknowledged them
 * @param acknowledgedId each task of a join has taken the gaps of this checkpoint's trigger, or of
 *     a later one's
 */
public record GapAnnouncements(List<VersionGap> gaps, long acknowledgedId) {
  /** The identity of {@link #mergeWith}. */
  public static final GapAnnouncements NONE = new GapAnnouncements(List.of(), Long.MAX_VALUE);

  public GapAnnouncements mergeWith(GapAnnouncements other) {
    return new GapAnnouncements(
        Stream.concat(gaps.stream(), other.gaps.stream()).toList(),
        Math.min(acknowledgedId, other.acknowledgedId));
  }
}
