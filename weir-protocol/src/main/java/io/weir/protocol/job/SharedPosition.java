package io.weir.protocol.job;

/**
 * The position that a checkpoint has in one partition of a source that several regions read.
 *
 * @param nextOffset negative before the reader has resolved the start of the log
 * @param processedOffset like {@code nextOffset}, but before the records held at a time jump
 * @param startTime the log time at which a partition that was discovered later starts
 * @param logTime that of the partition
 * @param taskTime the time that the partition's task has sent. It follows the offsets only once a
 *     partition count has confirmed it.
 */
public record SharedPosition(
    String sourceId,
    int partition,
    Phase phase,
    long nextOffset,
    long processedOffset,
    long startTime,
    long logTime,
    long taskTime) {
  /** Whether the partition is read. */
  public enum Phase {
    /** Not before all regions have committed a start time, of which each takes the maximum. */
    PROPOSED,
    READING,
    FINISHED
  }

  /** Returns true if only a further record can advance the start time, and no record is held. */
  public boolean remainsAtStartTime() {
    return logTime == startTime && startTime != Long.MIN_VALUE && processedOffset == nextOffset;
  }

  /** Returns the offset up to which another region must read to be at this position. */
  public long getCutOffset() {
    return phase == Phase.FINISHED ? Long.MAX_VALUE : nextOffset;
  }
}
