package io.weir.connector.kafka.source;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects one backlog for consecutive fetches. A partition has a fraction of the keys, so they
 * repeat within a run, and a combiner merges their records. See journal/partition-runs.md.
 */
final class PartitionRun {
  /** Bounds the time in which the other partitions, and so the watermark, do not advance. */
  static final long MAX_RUN_NANOS = TimeUnit.SECONDS.toNanos(4);

  private volatile long maxLeadMillis;
  private @Nullable PartitionCursor current;
  private long startNanos;

  /** A lead of 0 ends the runs. Thread-safe. */
  void setMaxLead(long leadMillis) {
    maxLeadMillis = leadMillis;
  }

  /** Thread-safe. */
  boolean permitsLead() {
    return maxLeadMillis > 0;
  }

  /** Continues the run, or starts one in the oldest of the {@code fetchable} backlogs. */
  void updateRun(List<PartitionCursor> fetchable, long nowNanos) {
    long leadMillis = maxLeadMillis;
    PartitionCursor oldest =
        leadMillis == 0
            ? null
            : fetchable.stream()
                .filter(PartitionCursor::isInBacklog)
                .min(Comparator.comparingLong(PartitionCursor::getTime))
                .orElse(null);
    if (oldest == null
        || current == null
        || !current.isInBacklog()
        || !fetchable.contains(current)
        || current.getTime() - oldest.getTime() >= leadMillis
        || nowNanos - startNanos >= MAX_RUN_NANOS) {
      current = oldest;
      startNanos = nowNanos;
    }
  }

  boolean isReading(PartitionCursor cursor) {
    return cursor.equals(current);
  }

  /** Returns true if {@code cursor} has a backlog that waits for the end of the run. */
  boolean isWaiting(PartitionCursor cursor) {
    return current != null && !isReading(cursor) && cursor.isInBacklog();
  }
}
