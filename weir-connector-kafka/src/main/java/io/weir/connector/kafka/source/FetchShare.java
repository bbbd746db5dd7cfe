package io.weir.connector.kafka.source;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Divides a task's fetches among partitions that do not wait for each other. A partition without a
 * backlog comes first in every request, and the backlogs take turns behind it. Its records queue
 * behind the previous fetches, so each partition's share follows what the task processes in {@link
 * #MAX_QUEUE_NANOS}.
 *
 * <p>Kafka returns a batch above a limit of the request only for the first partition with records.
 * So a backlog that got nothing in its turn leads the next request.
 */
final class FetchShare {
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MIN_SHARE_BYTES = 16 * 1024;
  private static final int MAX_SHARE_BYTES = 4 * 1024 * 1024;

  private final Map<PartitionCursor, Long> lastTurns = new HashMap<>();

  /** The backlogs whose last request was their turn behind the other partitions. */
  private final Set<PartitionCursor> turnHolders = new HashSet<>();

  private long turnCount;
  private volatile int shareBytes = 4 * MIN_SHARE_BYTES;

  /** The time without queue capacity since the last request. */
  private long blockedNanos;

  /**
   * When the share last grew, or the task was last slow. A larger share also makes room in the
   * queue, so it could otherwise grow without waiting for the task.
   */
  private long changeNanos;

  private boolean blocked;
  private long updateNanos;

  /** Takes the state of the queue before each selection of fetches. */
  void recordCapacity(boolean hasCapacity, long nowNanos) {
    blockedNanos += blocked ? nowNanos - updateNanos : 0;
    blocked = !hasCapacity;
    updateNanos = nowNanos;
  }

  /** Orders the partitions of one request, which the broker fills in that order. */
  void startRequest(List<PartitionCursor> selected) {
    Collections.rotate(selected, (int) turnCount++);
    selected.sort(
        Comparator.comparingLong(
            cursor -> cursor.isInBacklog() ? lastTurns.getOrDefault(cursor, 0L) : -1));
    List<PartitionCursor> backlogs =
        selected.stream().filter(PartitionCursor::isInBacklog).toList();
    Optional<PartitionCursor> starved =
        backlogs.stream()
            .filter(cursor -> cursor.lastFetchWasEmpty && turnHolders.contains(cursor))
            .findFirst();
    selected.forEach(turnHolders::remove);
    if (starved.isPresent()) {
      selected.remove(starved.get());
      selected.addFirst(starved.get());
    } else if (!backlogs.isEmpty()) {
      lastTurns.put(backlogs.getFirst(), turnCount);
      turnHolders.add(backlogs.getFirst());
    }
    if (blockedNanos > MAX_QUEUE_NANOS) {
      shareBytes = Math.max(MIN_SHARE_BYTES, shareBytes / 2);
    }
    if (blockedNanos >= MAX_QUEUE_NANOS / 2 || turnCount == 1) {
      changeNanos = updateNanos;
    } else if (!backlogs.isEmpty() && updateNanos - changeNanos >= MAX_QUEUE_NANOS) {
      changeNanos = updateNanos;
      shareBytes = Math.min(MAX_SHARE_BYTES, 2 * shareBytes);
    }
    blockedNanos = 0;
  }

  /** Returns the most bytes of one partition in a fetch. Thread-safe. */
  int getShareBytes() {
    return shareBytes;
  }
}
