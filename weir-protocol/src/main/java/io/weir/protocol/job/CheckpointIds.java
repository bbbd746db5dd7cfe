package io.weir.protocol.job;

/** Checkpoint ids contain their attempt, so they increase and are never reused. 0 means none. */
public final class CheckpointIds {
  private static final long IDS_PER_ATTEMPT = 10_000_000_000L;

  private CheckpointIds() {}

  public static long getFirstId(int attempt) {
    return (attempt - 1) * IDS_PER_ATTEMPT + 1;
  }

  /** Returns 0, which no attempt has, for the id 0. */
  public static int getAttempt(long checkpointId) {
    return (int) Math.ceilDiv(checkpointId, IDS_PER_ATTEMPT);
  }
}
