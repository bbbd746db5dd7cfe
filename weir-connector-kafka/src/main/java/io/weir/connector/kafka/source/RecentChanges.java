package io.weir.connector.kafka.source;

import io.weir.codec.json.DebeziumPosition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of each recently changed row, in one partition of Debezium's events. See
 * journal/debezium-repeats.md.
 */
final class RecentChanges {
  /** For all partitions of a topic together. A row's size depends on neither its key nor value. */
  static final int MAX_TOPIC_ROW_COUNT = 32_768;

  private static final Comparator<DebeziumPosition> COMMIT_ORDER =
      Comparator.comparingLong(DebeziumPosition::commitMillis)
          .thenComparing(DebeziumPosition::sortKey);

  /** {@code awaitsTombstone} is true if the row's last event was a superseded deletion. */
  private record Change(DebeziumPosition position, boolean awaitsTombstone) {}

  final int maxRowCount;

  /** By the digest of the key, with the last changed row at the end. */
  private final LinkedHashMap<UUID, Change> changes = new LinkedHashMap<>();

  /** The changes with an earlier commit time can be in a part of the log that was not read. */
  long minCommitMillis = Long.MIN_VALUE;

  /** The highest sort key of the evicted changes. */
  private String maxEvictedSortKey = "";

  /** The last evicted change in the order of commit time and sort key. */
  private @Nullable DebeziumPosition lastEvicted;

  RecentChanges(int partitionCount) {
    maxRowCount = Math.ceilDiv(MAX_TOPIC_ROW_COUNT, partitionCount);
  }

  /**
   * Returns the position of an event, or of a tombstone's deletion, if only a change that this does
   * not have can supersede it.
   *
   * @param position null for a tombstone
   */
  @Nullable DebeziumPosition findUndecidedPosition(
      UUID digest, @Nullable DebeziumPosition position) {
    Change latest = changes.get(digest);
    if (position == null) {
      return latest != null
              && latest.position.isDeletion()
              && !latest.awaitsTombstone
              && precedesUnknownChange(latest.position)
          ? latest.position
          : null;
    }
    return precedesUnknownChange(position)
            && (latest == null || !position.isBefore(latest.position))
        ? position
        : null;
  }

  /**
   * Takes an event, and returns false if its row has had a later change.
   *
   * @param position null if it has none
   */
  boolean acceptEvent(UUID digest, @Nullable DebeziumPosition position) {
    if (position == null) {
      return true;
    }
    if (changes.get(digest) instanceof Change latest && position.isBefore(latest.position)) {
      changes.putLast(digest, new Change(latest.position, position.isDeletion()));
      return false;
    }
    changes.putLast(digest, new Change(position, false));
    if (changes.size() > maxRowCount) {
      DebeziumPosition evicted = changes.pollFirstEntry().getValue().position;
      if (evicted.sortKey().compareTo(maxEvictedSortKey) > 0) {
        maxEvictedSortKey = evicted.sortKey();
      }
      if (lastEvicted == null || COMMIT_ORDER.compare(evicted, lastEvicted) > 0) {
        lastEvicted = evicted;
      }
    }
    return true;
  }

  /** Takes a tombstone, and returns false if it belongs to a superseded deletion. */
  boolean acceptTombstone(UUID digest) {
    if (changes.get(digest) instanceof Change latest && latest.awaitsTombstone) {
      changes.put(digest, new Change(latest.position, false));
      return false;
    }
    return true;
  }

  private boolean precedesUnknownChange(DebeziumPosition position) {
    return position.commitMillis() < minCommitMillis
        || (lastEvicted != null
            && COMMIT_ORDER.compare(position, lastEvicted) < 0
            && position.sortKey().compareTo(maxEvictedSortKey) < 0);
  }
}
