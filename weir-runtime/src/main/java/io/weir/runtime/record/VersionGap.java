package io.weir.runtime.record;

import io.weir.api.connector.RetainedOffsets;

/**
 * The {@link io.weir.api.connector.LogGaps} of one partition of a temporal join's versions, with
 * their log times. The offsets are {@link OrderedOffsets}.
 *
 * @param firstTime no missing record has an earlier log time
 * @param lastTime no missing record has a later log time
 * @param endTime no record that has replaced a missing one has a later log time
 * @param retained empty once a join has compared its versions with them
 */
public record VersionGap(
    int origin,
    long firstOffset,
    long lastOffset,
    long intactOffset,
    long uniqueEndOffset,
    long firstTime,
    long lastTime,
    long endTime,
    RetainedOffsets retained) {
  public VersionGap withRetained(RetainedOffsets newRetained) {
    return new VersionGap(
        origin,
        firstOffset,
        lastOffset,
        intactOffset,
        uniqueEndOffset,
        firstTime,
        lastTime,
        endTime,
        newRetained);
  }
}
