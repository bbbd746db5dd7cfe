package io.weir.http.status;

import io.weir.protocol.job.AttemptReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything known about a job at one time.
 *
 * @param tasks by vertex index, then by task index; empty unless the job should be running
 * @param checkpoints the most recent ones of all attempts, by region and then oldest first
 */
public record JobSnapshot(
    JobStatus status, List<List<TaskStatus>> tasks, List<Checkpoint> checkpoints) {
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
