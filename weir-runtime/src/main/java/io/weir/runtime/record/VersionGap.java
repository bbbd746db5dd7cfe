package io.weir.runtime.record;

/**
 * The {@link io.weir.api.connector.LogGaps} of one partition of a temporal join's versions, with
 * their log times. The offsets are {@link OrderedOffsets}.
 *
 * @param firstTime no missing record has an earlier log time
 * @param lastTime no missing record has a later log time
 * @param endTime no record that has replaced a missing one has a later log time
 */
public record VersionGap(
    int origin,
    long firstOffset,
    long lastOffset,
    long intactOffset,
    long firstTime,
    long lastTime,
    long endTime,
    LogKeys keys) {
  public VersionGap withoutKeys() {
    return new VersionGap(
        origin,
        firstOffset,
        lastOffset,
        intactOffset,
        firstTime,
        lastTime,
        endTime,
        LogKeys.UNKNOWN);
  }
}
