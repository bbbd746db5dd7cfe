package io.weir.connector.kafka.source;

import io.weir.codec.json.DebeziumPosition;
import java.util.LinkedHashMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of each recently changed row, in one partition of Debezium's events. See
 * journal/debezium-repeats.md.
 */
final class RecentChanges {
  /** For all partitions of a topic together. A row's size depends on neither its key nor value. */
  private static final int MAX_TOPIC_ROW_COUNT = 32_768;

  /** {@code awaitsTombstone} is true if the row's last event was a superseded deletion. */
  private record Change(DebeziumPosition position, boolean awaitsTombstone) {}

  final int maxRowCount;

  /** By the digest of the key, with the last changed row at the end. */
  private final LinkedHashMap<UUID, Change> changes = new LinkedHashMap<>();

  RecentChanges(int partitionCount) {
    maxRowCount = Math.ceilDiv(MAX_TOPIC_ROW_COUNT, partitionCount);
  }

  /**
   * Takes an event, and returns false if its row has had a later change.
   *
   * @param position null if it has none
   */
  boolean acceptEvent(byte[] key, @Nullable DebeziumPosition position) {
    if (position == null) {
      return true;
    }
    UUID digest = UUID.nameUUIDFromBytes(key);
    if (changes.get(digest) instanceof Change latest && position.isBefore(latest.position)) {
      changes.putLast(digest, new Change(latest.position, position.isDeletion()));
      return false;
    }
    changes.putLast(digest, new Change(position, false));
    if (changes.size() > maxRowCount) {
      changes.pollFirstEntry();
    }
    return true;
  }

  /** Takes a tombstone, and returns false if it belongs to a superseded deletion. */
  boolean acceptTombstone(byte[] key) {
    UUID digest = UUID.nameUUIDFromBytes(key);
    if (changes.get(digest) instanceof Change latest && latest.awaitsTombstone) {
      changes.put(digest, new Change(latest.position, false));
      return false;
    }
    return true;
  }
}
