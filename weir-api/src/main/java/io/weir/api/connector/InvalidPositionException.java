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
    LOG_CHANGED
  }

  private final int partition;
  private final Reason reason;

  public InvalidPositionException(int partition, Reason reason, String message) {
    super(message);
    this.partition = partition;
    this.reason = reason;
  }

  public int getPartition() {
    return partition;
  }

  public Reason getReason() {
    return reason;
  }
}
