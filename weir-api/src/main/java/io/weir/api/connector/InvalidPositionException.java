package io.weir.api.connector;

import java.io.IOException;

/**
 * A reader cannot continue a partition at its position without losing or repeating records. The
 * runtime adds the command that resolves it to the message.
 */
public final class InvalidPositionException extends IOException {
  private static final long serialVersionUID = 1;

  /** Why the position is invalid. */
  public enum Reason {
    /** The log starts after the position, as when retention removed unread records. */
    RECORDS_REMOVED,
    /** The log was replaced, truncated or rewritten before the position. */
    LOG_CHANGED,
    /** Compaction may have removed unread tombstones, whose keys the job would keep. */
    TOMBSTONES_REMOVED
  }

  private final int partition;
  private final Reason reason;
  private final long resumeOffset;

  public InvalidPositionException(int partition, Reason reason, String message) {
    this(partition, reason, SourceReader.EARLIEST_OFFSET, message);
  }

  /** {@code resumeOffset} is that of the first record of the present log that was not read. */
  public InvalidPositionException(int partition, Reason reason, long resumeOffset, String message) {
    super(message);
    this.resumeOffset = resumeOffset;
    this.partition = partition;
    this.reason = reason;
  }

  public int getPartition() {
    return partition;
  }

  public long getResumeOffset() {
    return resumeOffset;
  }

  public Reason getReason() {
    return reason;
  }
}
