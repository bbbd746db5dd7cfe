package io.weir.protocol.job;

/** Checkpoint ids contain their attempt, so they increase and are never reused. 0 means none. */
public final class CheckpointIds {
  private static final long IDS_PER_ATTEMPT = 10_000_000_000L;

  /** The last ids of each attempt are for checkpoints that the coordinator assembles. */
  private static final long ASSEMBLED_ID_COUNT = 1_000_000;

  private CheckpointIds() {}

  /** Returns an id for a base of {@code attempt} that differs for each {@code recordVersion}. */
  public static long createAssembledId(int attempt, long recordVersion) {
    return getFirstId(attempt) - 1 - recordVersion % ASSEMBLED_ID_COUNT;
  }

  public static boolean isAssembled(long checkpointId) {
    return getFirstId(getAttempt(checkpointId) + 1) - checkpointId <= ASSEMBLED_ID_COUNT;
  }

  public static long getFirstId(int attempt) {
    return (attempt - 1) * IDS_PER_ATTEMPT + 1;
  }

  /** Returns 0, which no attempt has, for the id 0. */
  public static int getAttempt(long checkpointId) {
    return (int) Math.ceilDiv(checkpointId, IDS_PER_ATTEMPT);
  }
}
