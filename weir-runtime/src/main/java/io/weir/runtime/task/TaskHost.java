package io.weir.runtime.task;

import io.weir.api.transport.EdgeLog;
import io.weir.protocol.job.JobError;
import io.weir.protocol.net.Link;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.checkpoint.CheckpointSummary;
import io.weir.runtime.pacing.Urgency;
import io.weir.state.TaskSnapshot;
import org.jspecify.annotations.Nullable;

/** The attempt that a task runs in, as the task sees it. Thread-safe. */
public interface TaskHost {
  /** Returns the link on which this worker's end of {@code channel} sends. */
  Link getLink(ChannelId channel);

  /** Returns true if that link leads to a relay instead of the channel's other end. */
  default boolean usesRelay(ChannelId channel) {
    return false;
  }

  /** Returns the edge's log if its transport has one. */
  @Nullable EdgeLog getEdgeLog(int edgeIndex);

  /** Takes over a finished snapshot and the references to its blobs. */
  void acceptSnapshot(long checkpointId, TaskSnapshot snapshot, CheckpointSummary summary);

  /** Requests the checkpoint after {@code snapshotId}, unless it has started. */
  void requestCheckpoint(long snapshotId, Urgency urgency);

  /** Reports the end of the replay that the snapshot {@code snapshotId} has described. */
  void reportCaughtUp(long snapshotId);

  void reportFailure(JobError error);
}
