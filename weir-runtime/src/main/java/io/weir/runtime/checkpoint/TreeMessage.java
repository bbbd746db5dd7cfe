package io.weir.runtime.checkpoint;

import io.weir.protocol.job.SharedPosition;
import io.weir.protocol.job.SourceDirective;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.pacing.Urgency;
import io.weir.state.checkpoint.LogProgress;
import java.util.List;

/** A message between neighbors in the checkpoint tree, or within a write group. */
public sealed interface TreeMessage {
  /** Returns true if a leaf with only keyed tasks needs this no earlier than its next markers. */
  default boolean canWaitForMarkers() {
    return false;
  }

  /**
   * Down: the sources emit this marker.
   *
   * @param limits those of the previous checkpoint
   * @param consolidates true if the workers of a checkpoint log also write this one to the store
   */
  record Trigger(Marker marker, BacklogLimits limits, boolean consolidates) implements TreeMessage {
    @Override
    public boolean canWaitForMarkers() {
      return !marker.requiresEmptyChannels();
    }
  }

  /**
   * Down: the checkpoint in progress no longer requires empty channels.
   *
   * @param marker replaces that of its {@link Trigger}
   */
  record LimitAlignment(Marker marker) implements TreeMessage {}

  /**
   * Up: each worker of the sender's subtree has written the checkpoint, or has sent its part to the
   * first worker of its write group.
   *
   * @param urgency that of the {@link Request} that this includes
   * @param positions those of the subtree's shared sources
   * @param logProgress that of the subtree, in a region with a checkpoint log
   */
  record Durable(
      long checkpointId,
      CheckpointSummary summary,
      Urgency urgency,
      List<SharedPosition> positions,
      LogProgress logProgress)
      implements TreeMessage {}

  /** Up: a task needs the checkpoint after {@code checkpointId}. */
  record Request(long checkpointId, Urgency urgency) implements TreeMessage {}

  /** Up: one source task has finished the replay that it reported in {@code checkpointId}. */
  record CaughtUp(long checkpointId) implements TreeMessage {}

  /**
   * Down: the checkpoint has committed.
   *
   * @param confirmPublication true to answer with {@link Published}
   */
  record Commit(long checkpointId, boolean confirmPublication) implements TreeMessage {
    @Override
    public boolean canWaitForMarkers() {
      return !confirmPublication;
    }
  }

  /** Down: the leader has verified these references. */
  record Verified(List<String> objectNames) implements TreeMessage {
    @Override
    public boolean canWaitForMarkers() {
      return true;
    }
  }

  /** Down: for the tasks of a source that other regions read too. */
  record Source(SourceDirective directive) implements TreeMessage {}

  /** Down: the value of {@link SourceDirective#catchingUp}, for all tasks. */
  record CatchUp(boolean required) implements TreeMessage {}

  /** Up: the sender's whole subtree has published the checkpoint's output. */
  record Published(long checkpointId) implements TreeMessage {}

  /** To the first worker of a write group: the next bytes of the sender's part. */
  @SuppressWarnings("ArrayRecordComponent")
  record PartFragment(long checkpointId, int workerIndex, int partLength, byte[] bytes)
      implements TreeMessage {}

  /**
   * From the first worker of a write group: the receiver's part is durable.
   *
   * @param maxPartBytes limits the blobs of the receiver's next part
   */
  record PartStored(long displacementBytes, long maxPartBytes) implements TreeMessage {
    @Override
    public boolean canWaitForMarkers() {
      return true;
    }
  }

  /** Down: the store's copy of a manifest is damaged, so each task writes its own again. */
  record RewriteManifests() implements TreeMessage {}
}
