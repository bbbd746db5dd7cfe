package io.weir.state.keyed;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;

/**
 * Decides up to which time a store's expired values may be removed. That time lags by the depth of
 * a rollback, which cannot bring a removed value back.
 */
final class Expiry {
  private final Set<String> tables = new HashSet<>();
  private final Queue<Long> snapshotTimes = new ArrayDeque<>();
  private long currentTime = Long.MIN_VALUE;
  private long removalTime = Long.MIN_VALUE;

  void addTable(String table) {
    tables.add(table);
  }

  void advanceTime(long time) {
    currentTime = time;
  }

  /** Returns the time up to which an ordinary write, which a rollback undoes, may remove values. */
  long getCurrentTime() {
    return currentTime;
  }

  boolean hasTable(String table) {
    return tables.contains(table);
  }

  void handleSnapshot() {
    snapshotTimes.add(currentTime);
    if (snapshotTimes.size() > KeyedStore.MAX_ROLLBACK_DEPTH) {
      removalTime = Math.max(removalTime, snapshotTimes.remove());
    }
  }

  /** A rollback may apply a reset of the time, so it also lowers the removal time. */
  void handleRollback() {
    removalTime = Long.MIN_VALUE;
    snapshotTimes.clear();
    currentTime = Long.MIN_VALUE;
  }

  /** Returns nothing for a table whose values do not expire. */
  OptionalLong getRemovalTime(String table) {
    return tables.contains(table) ? OptionalLong.of(removalTime) : OptionalLong.empty();
  }
}
