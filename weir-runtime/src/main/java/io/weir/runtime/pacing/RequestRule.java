package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a task without output requests a checkpoint: to bound the time of a replay, and to
 * acknowledge input that is sparse or has stopped.
 */
public final class RequestRule {
  /** The delay of an action that is not pending. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long MAX_REPLAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A replay also fetches and transfers the records, and shares its cores with other tasks. */
  private static final int REPLAY_TIME_PER_BUSY_TIME = 3;

  private static final long INPUT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After fewer records, a pause between heartbeats is normal. */
  private static final int MIN_RECORD_COUNT = 100;

  /** Input is sparse while a token bucket with this refill time has a token for each value. */
  private static final long NANOS_PER_TOKEN = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_TOKEN_COUNT = 5;

  private long snapshotNanos;
  private long busyNanos;
  private long inputPosition;
  private long snapshotInputPosition;
  private long inputNanos;
  private long recordCount;
  private long recordNanos;
  private long valueCount;
  private boolean hasSparseInput;

  /** When the token bucket is full again. Dense input overdraws it, by at most its capacity. */
  private long refillEndNanos;

  public RequestRule(long nowNanos) {
    snapshotNanos = nowNanos;
    refillEndNanos = nowNanos;
  }

  public void recordSnapshot(long position, long nowNanos) {
    snapshotNanos = nowNanos;
    busyNanos = 0;
    recordCount = 0;
    hasSparseInput = false;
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

  /** Takes the number of records that a source has sent since its snapshot, without heartbeats. */
  public void updateRecordCount(long count, long nowNanos) {
    if (count != recordCount) {
      recordCount = count;
      recordNanos = nowNanos;
    }
  }

  /** Takes the number of values that a source with direct output has read, sent or not. */
  public void updateValueCount(long count, long nowNanos) {
    if (count != valueCount) {
      long capacityNanos = MAX_TOKEN_COUNT * NANOS_PER_TOKEN;
      long refillNanos =
          Math.max(0, refillEndNanos - nowNanos) + (count - valueCount) * NANOS_PER_TOKEN;
      valueCount = count;
      hasSparseInput = refillNanos <= capacityNanos;
      refillEndNanos = nowNanos + Math.min(refillNanos, 2 * capacityNanos);
    }
  }

  /** Returns the time until a request is due unless a slice intervenes, or {@link #NEVER}. */
  public long getRequestDelayNanos(long nowNanos) {
    long replayNanos = Math.min(REPLAY_TIME_PER_BUSY_TIME * busyNanos, nowNanos - snapshotNanos);
    if (hasSparseInput || replayNanos >= MAX_REPLAY_NANOS) {
      return 0;
    }
    long lastNanos = recordCount >= MIN_RECORD_COUNT ? recordNanos : inputNanos;
    return inputPosition == snapshotInputPosition
        ? NEVER
        : Math.max(0, lastNanos + INPUT_TIMEOUT_NANOS - nowNanos);
  }
}
