package io.weir.runtime.checkpoint;

import io.weir.protocol.job.AttemptReport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The phases of the most recent checkpoints. Thread-safe. */
final class CheckpointHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointHistory.class);

  private static final class Entry {
    final long checkpointId;
    final long startEpochMillis;
    final CheckpointSummary summary;
    final long durableNanos;
    long commitMicros = -1;

    Entry(long checkpointId, long startEpochMillis, CheckpointSummary summary, long durableNanos) {
      this.checkpointId = checkpointId;
      this.startEpochMillis = startEpochMillis;
      this.summary = summary;
      this.durableNanos = durableNanos;
    }
  }

  private final String regionName;
  private final int maxLength;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  CheckpointHistory(String regionName, int maxLength) {
    this.regionName = regionName;
    this.maxLength = maxLength;
  }

  synchronized void recordDurable(
      long checkpointId, long startEpochMillis, CheckpointSummary summary, long nowNanos) {
    if (entries.size() == maxLength) {
      entries.removeFirst();
    }
    entries.add(new Entry(checkpointId, startEpochMillis, summary, nowNanos));
  }

  /** A commit also covers the earlier checkpoints. */
  synchronized void recordCommit(long checkpointId, long nowNanos) {
    for (Entry entry : entries) {
      if (entry.commitMicros < 0 && entry.checkpointId <= checkpointId) {
        entry.commitMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos - entry.durableNanos);
        if (LOGGER.isDebugEnabled()) {
          LOGGER.debug("region={} {}", regionName, createReport(entry));
        }
      }
    }
  }

  synchronized List<AttemptReport.CheckpointReport> getReports() {
    return entries.stream().map(CheckpointHistory::createReport).toList();
  }

  private static AttemptReport.CheckpointReport createReport(Entry entry) {
    return new AttemptReport.CheckpointReport(
        entry.checkpointId,
        entry.startEpochMillis,
        TimeUnit.NANOSECONDS.toMicros(entry.summary.snapshotNanos()),
        TimeUnit.NANOSECONDS.toMicros(entry.summary.writeNanos()),
        entry.commitMicros,
        entry.summary.sizeBytes(),
        entry.summary.channelStateBytes());
  }
}
