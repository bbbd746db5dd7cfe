package io.weir.protocol.job;

import io.weir.api.graph.MetricValue;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's view of an attempt. Counters are cumulative within the attempt.
 *
 * @param rolledBackTaskCount tasks that started from this worker's memory instead of the store
 * @param storeReadBytes what the tasks have read from the store, to restore or on demand
 * @param checkpoints recent checkpoints, on the root only
 * @param upToDate true on a root whose checkpoints have all committed, while no task needs another
 */
public record AttemptReport(
    String jobId,
    int attempt,
    boolean running,
    int rolledBackTaskCount,
    long storeReadBytes,
    List<TaskReport> tasks,
    List<CheckpointReport> checkpoints,
    boolean upToDate) {
  /**
   * One task. Time that is neither busy nor backpressured is idle.
   *
   * @param watermark {@code Long.MIN_VALUE} before the first
   * @param sourceLag unread offsets of a source
   * @param bufferedBytes waiting join records, or a sink's unpublished output
   * @param partitions a source's partitions
   * @param stallCause the error after which a source or sink retries a call, or null
   * @param waitingRecord a record in a temporal join that ordered output waits for, or null
   * @param fullBuffer describes the waiting records for which sources are paused, or is null
   * @param readableLag {@code sourceLag} without the records that wait for a join's versions
   * @param rejectCounts a source's, by reason
   * @param metrics the job's own; a missing one is 0
   * @param sink null for any other task, and until the upgrade to format version 5 is finalized
   */
  public record TaskReport(
      int vertexIndex,
      int taskIndex,
      long recordsIn,
      long busyNanos,
      long backpressuredNanos,
      long elapsedNanos,
      long watermark,
      long sourceLag,
      long stateBytes,
      long bufferedBytes,
      List<EdgeReport> outputs,
      List<PartitionReport> partitions,
      @Nullable String stallCause,
      @Nullable WaitingRecordReport waitingRecord,
      @Nullable String fullBuffer,
      long readableLag,
      Map<String, Long> rejectCounts,
      List<MetricValue> metrics,
      @Nullable SinkReport sink) {
    /** Creates the report of a task without a waiting record. */
    public TaskReport(
        int vertexIndex,
        int taskIndex,
        long recordsIn,
        long busyNanos,
        long backpressuredNanos,
        long elapsedNanos,
        long watermark,
        long sourceLag,
        long stateBytes,
        long bufferedBytes,
        List<EdgeReport> outputs,
        List<PartitionReport> partitions,
        @Nullable String stallCause) {
      this(
          vertexIndex,
          taskIndex,
          recordsIn,
          busyNanos,
          backpressuredNanos,
          elapsedNanos,
          watermark,
          sourceLag,
          stateBytes,
          bufferedBytes,
          outputs,
          partitions,
          stallCause,
          null,
          null,
          sourceLag,
          Map.of(),
          List.of(),
          null);
    }
  }

  /**
   * The publications of one sink shard.
   *
   * @param publicationAgeMillis the time since its last one, or null before the attempt's first
   * @param waitMillis the time since its oldest unpublished commit, or 0 without one
   */
  public record SinkReport(@Nullable Long publicationAgeMillis, long waitMillis) {
    /** Returns this report as it is {@code elapsedMillis} later, without a further publication. */
    public SinkReport addElapsedMillis(long elapsedMillis) {
      return new SinkReport(
          publicationAgeMillis == null ? null : publicationAgeMillis + elapsedMillis,
          waitMillis == 0 ? 0 : waitMillis + elapsedMillis);
    }
  }

  /** An input record that waits in a temporal join until the versions pass {@code logTime}. */
  public record WaitingRecordReport(
      String joinId, String sourceId, int partition, long offset, long logTime) {
    private static final long MAX_ORDINARY_LEAD_MILLIS = 300_000;

    /** Returns true if {@code logTime} exceeds {@code time} by more than 5 minutes. */
    public boolean isFarAheadOf(long time) {
      return time < logTime && time + MAX_ORDINARY_LEAD_MILLIS < logTime;
    }
  }

  /**
   * One task's channels on one outgoing edge.
   *
   * @param transports the transports in use
   * @param usedCreditBytes credit that the receivers have not returned
   * @param blockingTaskIndex the target task whose credit is exhausted, or -1
   * @param fullestTaskIndex the target of the channel that uses {@code maxCreditRatio} of its
   *     credit
   */
  public record EdgeReport(
      int edgeIndex,
      List<String> transports,
      long recordCount,
      long byteCount,
      long usedCreditBytes,
      long creditBytes,
      int blockingTaskIndex,
      int fullestTaskIndex,
      double maxCreditRatio) {}

  /**
   * One source partition.
   *
   * @param silenceMillis the time since its last record or heartbeat
   * @param maxLeadMillis how far its reporting interval can put a record ahead of {@code logTime}
   * @param jumpTime its lowest time that further records must confirm, or {@code Long.MAX_VALUE}
   * @param lag its unread offsets, or null if the source does not tell
   */
  public record PartitionReport(
      int partition,
      long nextOffset,
      long logTime,
      long silenceMillis,
      long maxLeadMillis,
      long jumpTime,
      @Nullable Long lag) {
    /** Creates a report without a reporting interval, a jump or a lag. */
    public PartitionReport(int partition, long nextOffset, long logTime, long silenceMillis) {
      this(partition, nextOffset, logTime, silenceMillis, 0, Long.MAX_VALUE, null);
    }
  }

  /**
   * The phases of one checkpoint, each the maximum over all workers.
   *
   * @param snapshotMicros from the trigger to a worker's last task snapshot
   * @param commitMicros from the proposal to the commit notice, or -1 while uncommitted
   */
  public record CheckpointReport(
      long checkpointId,
      long startEpochMillis,
      long snapshotMicros,
      long writeMicros,
      long commitMicros,
      long sizeBytes,
      long channelStateBytes) {}
}
