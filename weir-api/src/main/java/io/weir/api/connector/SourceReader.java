package io.weir.api.connector;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads some partitions of a {@link Source}. Calls are serialized but may come from different
 * threads, and only {@link #checkFinishedLog} may block. The reader retries transient errors
 * itself.
 */
public interface SourceReader<T> extends AutoCloseable {
  /** The start offset of a partition that no checkpoint has a position for. */
  long EARLIEST_OFFSET = -1;

  /** Starts to read {@code partition} at {@code startOffset}, or at {@link #EARLIEST_OFFSET}. */
  void addPartition(int partition, long startOffset);

  /**
   * Continues {@code partition} at a stored position. If the log before {@code startOffset} is not
   * the one that {@code logIdentity} describes, this call or {@link #pollRecords} throws an {@link
   * InvalidPositionException}, before any record of the partition.
   *
   * @param logIdentity a result of {@link #getLogIdentity} other than "". At the cut of a shared
   *     source, it can belong to a position before {@code startOffset}.
   */
  default void restorePartition(int partition, long startOffset, String logIdentity)
      throws IOException {
    addPartition(partition, startOffset);
  }

  /**
   * Returns what identifies the log of an unfinished partition up to the position that {@link
   * #pollRecords} last reported, such as a checksum, or "" if that is unknown. Checkpoints store it
   * with the position. Until the position moves, it describes the log that was restored.
   */
  default String getLogIdentity(int partition) throws IOException {
    return "";
  }

  /** Returns what identifies the log of a partition that this reader has finished, or else "". */
  default String getFinishedIdentity(int partition) {
    return "";
  }

  /**
   * Checks the log of a partition that had finished before the restore, and returns the identity to
   * store for it. Called before the first poll, except in a recovery.
   *
   * @param identity a result of this method or of {@link #getFinishedIdentity}; "" requests that of
   *     the present log, which Weir adopts only after {@code accept-log}
   * @throws InvalidPositionException if the log is not the one that {@code identity} describes
   */
  default String checkFinishedLog(int partition, String identity) throws IOException {
    return "";
  }

  /**
   * Requests the offset after everything that was written to {@code partition} before this call,
   * uncommitted records included. A partition is idle, and wall-clock timers fire, only once its
   * position has reached it. The result stays incomplete while the log is unreachable. The runtime
   * repeats a completed request at once, so the reader limits the rate.
   *
   * <p>The default suits only a reader whose {@link #pollRecords} reads the log synchronously.
   */
  default CompletableFuture<Long> fetchEndOffset(int partition) {
    return CompletableFuture.completedFuture(getLag() == 0 ? 0 : Long.MAX_VALUE);
  }

  /**
   * Like {@link #fetchEndOffset}, with the signs of an outage, after which wall-clock timers wait
   * for the producers. It completes without a poll, once the log has confirmed the records before
   * the end offset to their producers.
   */
  default CompletableFuture<PartitionProbe> probePartition(int partition) {
    return fetchEndOffset(partition)
        .thenApply(
            offset ->
                new PartitionProbe(
                    offset == 0 ? PartitionProbe.UNKNOWN_OFFSET : offset, "", false));
  }

  /**
   * Requests a partition count that includes every partition that was added before this call. The
   * watermark waits for it. Retries and rate are as for {@link #fetchEndOffset}.
   *
   * <p>The default suits only a log that never gains partitions.
   */
  default CompletableFuture<Integer> fetchPartitionCount() {
    return CompletableFuture.completedFuture(0);
  }

  /**
   * Returns what a partition number stands for, such as a file name, or "" if that cannot change.
   * Checkpoints store the name, and a restore fails if it differs.
   */
  default String getPartitionName(int partition) {
    return "";
  }

  /**
   * Passes available records to {@code output}, in offset order per partition, until it returns
   * false.
   *
   * @return true if more may be available; after false, the reader calls {@code wakeUp} when there
   *     is more
   * @throws IOException on a permanent error, such as an {@link InvalidPositionException}
   */
  boolean pollRecords(SourceOutput<T> output) throws IOException;

  /**
   * Returns true while a fetch is incomplete that the reader had postponed because of {@link
   * SourceOutput#shouldDeferRecord}. A snapshot waits for its records, up to the alignment timeout,
   * so the reader calls {@code wakeUp} at its end.
   */
  default boolean isFetchingReleasedRecords() {
    return false;
  }

  /** Reports that a committed checkpoint covers everything before these offsets, by partition. */
  void acknowledgeOffsets(Map<Integer, Long> nextOffsets);

  /**
   * Called at each snapshot. The task runs the result once that checkpoint or a later one has
   * committed, which proves that the job was still active after this call.
   */
  default Runnable createCommitCallback() {
    return () -> {};
  }

  /** Advises that, without a backlog, more than one fetch per {@code interval} gains nothing. */
  default void setFetchInterval(Duration interval) {}

  /**
   * Advises, before the first poll, that no record waits for the time of another partition. One
   * partition's backlog should then not delay the others. Without this call, reading the oldest
   * backlog first keeps the job's state smallest.
   */
  default void requestFairReads() {}

  /**
   * Requests, before the first poll, a call of {@link SourceOutput#reportGaps} for all records that
   * the log removes before they are read. The default suits a log that removes none.
   *
   * @param openGaps by partition, those that an earlier reader has reported, and whose end it has
   *     not reached. This reader completes their reports.
   */
  default void requestGapReports(Map<Integer, LogGaps> openGaps) {}

  /**
   * Advises that one partition's backlog may be read up to {@code lead} of log time ahead of the
   * others. Long runs of one partition repeat its keys, whose records the task then combines before
   * a shuffle. The lead is zero before the first call.
   */
  default void setPartitionLead(Duration lead) {}

  /**
   * Returns the number of offsets between the read position and the end of the log, or 0 if
   * unknown.
   */
  default long getLag() {
    return 0;
  }

  /** Returns {@link #getLag} by partition, for display. A partition without an entry is unknown. */
  default Map<Integer, Long> getPartitionLags() {
    return Map.of();
  }

  /**
   * Returns {@link #getLag} without the records that {@link SourceOutput#shouldDeferRecord} has
   * left unread. Only this part lengthens the checkpoint interval.
   */
  default long getReadableLag() {
    return getLag();
  }

  /**
   * Returns true if {@code partition} is known to have unread records. Tasks whose records would
   * wait for it then pause while they are far ahead in log time.
   */
  default boolean hasUnreadRecords(int partition) {
    return getLag() > 0;
  }

  /** Returns the error, without secrets, that the reader is retrying, or "" if there is none. */
  default String getStallCause() {
    return "";
  }

  @Override
  void close();
}
