package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a task without output requests a checkpoint: to bound the time of a replay, and to
 * acknowledge input that has stopped.
 */
public final class RequestRule {
  /** The delay of an action that is not pending. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long MAX_REPLAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A replay also fetches and transfers the records, and shares its cores with other tasks. */
  private static final int REPLAY_TIME_PER_BUSY_TIME = 3;

  private static final long INPUT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long snapshotNanos;
  private long busyNanos;
  private long inputPosition;
  private long snapshotInputPosition;
  private long inputNanos;

  public RequestRule(long nowNanos) {
    snapshotNanos = nowNanos;
  }

  public void recordSnapshot(long position, long nowNanos) {
    snapshotNanos = nowNanos;
    busyNanos = 0;
    inputPosition = position;
    snapshotInputPosition = position;
  }

  /** {@code position} changes with each offset that a source reads. */
  public void recordSlice(long workNanos, long position, long nowNanos) {
    busyNanos += workNanos;
    if (position != inputPosition) {
      inputPosition = position;
      inputNanos = nowNanos;
    }
  }

  /** Returns the time until a request is due unless a slice intervenes, or {@link #NEVER}. */
  public long getRequestDelayNanos(long nowNanos) {
    long replayNanos = Math.min(REPLAY_TIME_PER_BUSY_TIME * busyNanos, nowNanos - snapshotNanos);
    if (replayNanos >= MAX_REPLAY_NANOS) {
      return 0;
    }
    return inputPosition == snapshotInputPosition
        ? NEVER
        : Math.max(0, inputNanos + INPUT_TIMEOUT_NANOS - nowNanos);
  }
}
