package io.weir.api;

import org.jspecify.annotations.Nullable;

/**
 * An input record that its source did not accept.
 *
 * @param source the source's id
 * @param detail what is wrong with the record, for people
 */
@SuppressWarnings("ArrayRecordComponent")
public record RejectedRecord(
    String source,
    int partition,
    long offset,
    byte @Nullable [] key,
    byte[] value,
    Reason reason,
    String detail) {
  /** The side output behind {@link SourceStream#getRejects}. */
  public static final OutputTag<RejectedRecord> TAG =
      new OutputTag<>("rejects", RejectedRecord.class);

  /** Why a record was rejected. */
  public enum Reason {
    /** The decoder refused its value, or it is a tombstone that no temporal join can apply. */
    MALFORMED,
    /** Its timestamp is too far behind its partition's log time. */
    LATE,
    /**
     * Its timestamp is more than the allowed skew ahead of its partition's log time, or is a
     * refuted jump that a temporal join cannot take at its own time.
     */
    FUTURE
  }
}
