package io.weir.api.connector;

import io.weir.api.io.Decoder;
import java.io.IOException;

/** Receives what a {@link SourceReader} reads. */
public interface SourceOutput<T> {
  /**
   * Consumes {@code record}, decoding its value with {@code decoder}. A null value with a key is a
   * tombstone. A null or empty value without a key is a heartbeat.
   *
   * @return false if the reader must return from {@code pollRecords} before the next record
   */
  boolean emitRecord(SourceRecord record, Decoder<T> decoder);

  /**
   * Consumes consecutive records of one partition, at a lower cost than {@link #emitRecord} for
   * each.
   *
   * @param record the view that {@code cursor} updates. Its partition is set before this call.
   * @return true at the end of {@code cursor}, and false if the reader must return from {@code
   *     pollRecords} before the next record
   */
  default boolean emitRecords(SourceCursor cursor, SourceRecord record, Decoder<T> decoder)
      throws IOException {
    while (cursor.advanceRecord()) {
      if (!emitRecord(record, decoder)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns true if the next record of {@code partition}, which has the log's own {@code
   * timestamp}, would only wait in the job's checkpoints. The reader may then keep it and ask again
   * in the next poll, which the runtime schedules.
   */
  default boolean shouldDeferRecord(int partition, long timestamp) {
    return false;
  }

  /**
   * Returns true if a repair drops the record at {@code offset}. The reader must still emit it, but
   * should wait for nothing that only its decoding needs.
   */
  default boolean isSkippedRecord(int partition, long offset) {
    return false;
  }

  /**
   * Returns true while the records of {@code partition} would only fill a buffer that waits for a
   * slower partition. The reader should then read its other partitions, and ask again in each poll,
   * which the runtime schedules. Otherwise the job stops at that buffer's limit.
   */
  default boolean shouldPausePartition(int partition) {
    return false;
  }

  /**
   * Returns false while the next checkpoint can have a snapshot that another task took before
   * {@code partition} was added. A reader whose partitions can take over each other's records waits
   * for true, so that {@link SourceReader#getLogIdentity} of their former owner prevents the
   * commit. The runtime schedules the next poll.
   */
  default boolean mayStartPartition(int partition) {
    return true;
  }

  /**
   * Sets a partition's position without a record: its resolved start, or past aborted and control
   * records.
   */
  void advanceOffset(int partition, long nextOffset);

  /**
   * Reports {@code gaps} before the partition's position passes them, after {@link
   * SourceReader#requestGapReports}. Their {@code intactOffset} and {@code uniqueEndOffset} replace
   * those of earlier reports.
   */
  default void reportGaps(int partition, LogGaps gaps) {}

  /**
   * Reports which of the records before {@link LogGaps#intactOffset} the log still has, after
   * {@link #reportGaps} and before the position reaches their end. Those that have replaced the
   * others are before the {@link LogGaps#endOffset} of a report. A join then fails each lookup of a
   * version that the log has lost.
   */
  default void reportRetainedOffsets(int partition, RetainedOffsets offsets) {}

  /** Declares the end of a bounded partition. A restored reader declares it again. */
  void finishPartition(int partition);

  /** Reports a grown partition count. The runtime adds the new partitions that this reader owns. */
  void updatePartitionCount(int partitionCount);
}
