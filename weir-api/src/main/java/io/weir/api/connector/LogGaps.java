package io.weir.api.connector;

import org.jspecify.annotations.Nullable;

/**
 * Unread offsets of one partition whose records the log has removed. When compaction removes a
 * record, it has also removed all earlier ones of that key.
 *
 * @param firstOffset the first missing offset
 * @param lastOffset the last missing offset. Those in between may be present.
 * @param endOffset the records that have replaced the missing ones are before this offset
 * @param intactOffset each record that the reader emits from this offset on was still in the log
 *     once those offsets were missing, so no later record of its key is missing. It is 0 if that
 *     holds for all records since the start of the log.
 * @param uniqueEndOffset the records before it may be the first of their keys that the log has, and
 *     so may have replaced missing ones. It is that of the first record whose key the log also has
 *     earlier, since compaction has not reached that record.
 * @param fetched the runtime only stores it, for {@link SourceReader#requestGapReports}
 */
public record LogGaps(
    long firstOffset,
    long lastOffset,
    long endOffset,
    long intactOffset,
    long uniqueEndOffset,
    @Nullable FetchedRecords fetched) {
  /**
   * The records that readers have fetched from one replica. Compaction only removes records, so a
   * later reader that finds as many has proved that all are intact.
   *
   * @param maxRecordCount the most records from {@code startOffset} to before {@code endOffset}
   *     that the readers have emitted or will emit
   * @param intactOffset the {@link LogGaps#intactOffset} that holds while the replica has all of
   *     them
   */
  public record FetchedRecords(
      int replicaId, long startOffset, long endOffset, long maxRecordCount, long intactOffset) {}

  /** Creates gaps without a count of the fetched records. */
  public LogGaps(
      long firstOffset, long lastOffset, long endOffset, long intactOffset, long uniqueEndOffset) {
    this(firstOffset, lastOffset, endOffset, intactOffset, uniqueEndOffset, null);
  }

  /** Creates gaps for which the log's keys have not been compared. */
  public LogGaps(long firstOffset, long lastOffset, long endOffset, long intactOffset) {
    this(firstOffset, lastOffset, endOffset, intactOffset, endOffset);
  }

  public LogGaps withFetched(@Nullable FetchedRecords records) {
    return new LogGaps(firstOffset, lastOffset, endOffset, intactOffset, uniqueEndOffset, records);
  }
}
