package io.weir.http.status;

import io.weir.api.graph.MetricValue;
import io.weir.protocol.job.AttemptReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything known about a job at one time.
 *
 * @param tasks by vertex index, then by task index; empty unless the job should be running
 * @param checkpoints the most recent ones of all attempts, by region and then oldest first
 * @param counters by region
 */
public record JobSnapshot(
    JobStatus status,
    List<List<TaskStatus>> tasks,
    List<Checkpoint> checkpoints,
    List<Counters> counters) {
  /**
   * One region's totals over the attempts that this coordinator has seen.
   *
   * @param recordCounts by the region's vertex index
   * @param rejectCounts by the region's vertex index, and then by reason
   */
  public record Counters(
      long restartCount,
      List<Long> recordCounts,
      List<Map<String, Long>> rejectCounts,
      List<MetricValue> metrics) {}

  /**
   * The phases of one checkpoint, as in {@link AttemptReport.CheckpointReport}.
   *
   * @param commitMicros null if its attempt has reported no commit
   */
  public record Checkpoint(
      String region,
      long id,
      int attempt,
      long startEpochMillis,
      long snapshotMicros,
      long writeMicros,
      @Nullable Long commitMicros,
      long sizeBytes,
      long channelStateBytes) {}
}
