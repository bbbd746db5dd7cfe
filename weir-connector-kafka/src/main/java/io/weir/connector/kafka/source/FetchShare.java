package io.weir.connector.kafka.source;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Divides a task's fetches among partitions that do not wait for each other. A partition without a
 * backlog comes first in every request, and the backlogs take turns behind it. Its records queue
 * behind the previous fetch, so a backlog's fetch shrinks to what the task processes in {@link
 * #MAX_QUEUE_NANOS}.
 */
final class FetchShare {
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MIN_BACKLOG_BYTES = 16 * 1024;
  private static final int MAX_BACKLOG_BYTES = 4 * 1024 * 1024;

  private final Map<PartitionCursor, Long> lastTurns = new HashMap<>();
  private long turnCount;
  private int backlogBytes = MIN_BACKLOG_BYTES;
  private volatile int limitBytes = Integer.MAX_VALUE;

  /** The time without queue capacity since the last fetch of a backlog. */
  private long blockedNanos;

  private boolean blocked;
  private long updateNanos;

  /** Takes the state of the partitions and of the queue before each selection of fetches. */
  void updateState(List<PartitionCursor> readable, boolean hasCapacity, long nowNanos) {
    blockedNanos += blocked ? nowNanos - updateNanos : 0;
    blocked = !hasCapacity;
    updateNanos = nowNanos;
    long backlogCount = readable.stream().filter(PartitionCursor::isInBacklog).count();
    limitBytes =
        backlogCount > 0 && backlogCount < readable.size() ? backlogBytes : Integer.MAX_VALUE;
  }

  /** Orders the partitions of one request, which the broker fills in that order. */
  void sortCursors(List<PartitionCursor> selected) {
    Collections.rotate(selected, (int) turnCount++);
    selected.sort(
        Comparator.comparingLong(
            cursor -> cursor.isInBacklog() ? lastTurns.getOrDefault(cursor, 0L) : -1));
    selected.stream().filter(PartitionCursor::isInBacklog).findFirst().ifPresent(this::startTurn);
  }

  /** Returns the most bytes of a backlog's fetch, and of the queue. Thread-safe. */
  int getLimitBytes() {
    return limitBytes;
  }

  private void startTurn(PartitionCursor backlog) {
    lastTurns.put(backlog, turnCount);
    if (blockedNanos > MAX_QUEUE_NANOS) {
      backlogBytes = Math.max(MIN_BACKLOG_BYTES, backlogBytes / 2);
    } else if (blockedNanos < MAX_QUEUE_NANOS / 2 && limitBytes == backlogBytes) {
      backlogBytes = Math.min(MAX_BACKLOG_BYTES, 2 * backlogBytes);
    }
    blockedNanos = 0;
  }
}
