package io.weir.coordinator.state;

import java.util.List;

/**
 * An entry of the replicated log. Each {@code jobId} is the id of a region. It keeps that name, by
 * which the stored entries of earlier releases are read.
 */
public sealed interface LogEntry {
  /**
   * Replaces an older version of a region's record. A new attempt thereby commits its base
   * checkpoint.
   */
  record Put(RegionRecord record) implements LogEntry {}

  /** A {@link Put} for each region of one job. Removes its other regions of older versions. */
  record PutRegions(List<RegionRecord> records) implements LogEntry {}

  /** Forgets ended regions whose records the {@link JobArchive} has. */
  record RemoveRegions(List<String> regionIds) implements LogEntry {}

  /** Ends the commits of an attempt. */
  record Fence(String jobId, int attempt) implements LogEntry {}

  /** Commits a checkpoint, unless its attempt is fenced or over. */
  record Commit(String jobId, long checkpointId) implements LogEntry {}

  /** Records commits that {@link ReplicatedLog#confirmCommits} has made, also after their fence. */
  record ConfirmedCommits(List<Commit> commits) implements LogEntry {}
}
