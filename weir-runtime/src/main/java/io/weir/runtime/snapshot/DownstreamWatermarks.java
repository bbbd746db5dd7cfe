package io.weir.runtime.snapshot;

import io.weir.runtime.record.Times;

/**
 * The highest stored watermarks of the operators behind one that an update has inserted. They are
 * lower bounds for its results.
 *
 * @param minTimestamp the watermark of the ports that take records
 * @param minVersionTime the log time of the ports that take the versions of a temporal join
 */
public record DownstreamWatermarks(long minTimestamp, long minVersionTime) {
  public static final DownstreamWatermarks NONE =
      new DownstreamWatermarks(Times.UNKNOWN, Times.UNKNOWN);

  public DownstreamWatermarks mergeWith(DownstreamWatermarks other) {
    return new DownstreamWatermarks(
        Math.max(minTimestamp, other.minTimestamp), Math.max(minVersionTime, other.minVersionTime));
  }

  /** Returns a log time that all inputs of the inserted operator have reached. */
  public long getMinLogTime() {
    return Math.max(minTimestamp, minVersionTime);
  }
}
