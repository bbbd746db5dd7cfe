package io.weir.runtime.checkpoint;

import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.pacing.Workload;

/**
 * What the root learns about a checkpoint, merged over tasks and workers.
 *
 * @param finished true if all input has ended and all output is published
 */
public record CheckpointSummary(
    boolean finished,
    Workload load,
    BacklogLimits limits,
    long channelStateBytes,
    long sizeBytes,
    long snapshotNanos,
    long writeNanos) {
  /** The identity of {@link #mergeWith}. */
  static final CheckpointSummary EMPTY = describeTask(true, Workload.NONE, BacklogLimits.NONE, 0);

  public static CheckpointSummary describeTask(
      boolean finished, Workload load, BacklogLimits limits, long channelStateBytes) {
    return new CheckpointSummary(finished, load, limits, channelStateBytes, 0, 0, 0);
  }

  static CheckpointSummary describeWrite(long sizeBytes, long snapshotNanos, long writeNanos) {
    return new CheckpointSummary(
        true, Workload.NONE, BacklogLimits.NONE, 0, sizeBytes, snapshotNanos, writeNanos);
  }

  CheckpointSummary mergeWith(CheckpointSummary other) {
    return new CheckpointSummary(
        finished && other.finished,
        load.mergeWith(other.load),
        limits.mergeWith(other.limits),
        channelStateBytes + other.channelStateBytes,
        sizeBytes + other.sizeBytes,
        Math.max(snapshotNanos, other.snapshotNanos),
        Math.max(writeNanos, other.writeNanos));
  }
}
