package io.weir.api.connector;

/** A mutable view of one input record, which a reader reuses. A length of -1 means null. */
public final class SourceRecord {
  public int partition;
  public long offset;

  /** The offset from which a restored reader continues after this record. */
  public long nextOffset;

  /** The log's own timestamp in epoch milliseconds, or 0 if it has none. */
  public long timestamp;

  /**
   * True if the log set {@link #timestamp}, not a producer. A time jump then needs no confirmation.
   */
  public boolean logAppendTime;

  /** Holds the key and the value. */
  public byte[] array = new byte[0];

  public int keyOffset;
  public int keyLength = -1;
  public int valueOffset;
  public int valueLength = -1;
}
