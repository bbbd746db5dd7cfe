package io.weir.runtime.checkpoint;

/**
 * What tasks have done between two snapshots.
 *
 * @param idle true if no task has worked, holds records or waits for its store
 * @param recordCount source records
 * @param sourceLag unread source offsets
 * @param replayingTaskCount source tasks with a backlog of records that are over a minute old
 * @param replayedRecordCount the part of {@code recordCount} that those tasks have read
 */
public record Activity(
    boolean idle,
    long recordCount,
    long sourceLag,
    int replayingTaskCount,
    long replayedRecordCount) {
  /** The identity of {@link #mergeWith}. */
  static final Activity NONE = new Activity(true, 0, 0, 0, 0);

  Activity mergeWith(Activity other) {
    return new Activity(
        idle && other.idle,
        recordCount + other.recordCount,
        sourceLag + other.sourceLag,
        replayingTaskCount + other.replayingTaskCount,
        replayedRecordCount + other.replayedRecordCount);
  }
}
