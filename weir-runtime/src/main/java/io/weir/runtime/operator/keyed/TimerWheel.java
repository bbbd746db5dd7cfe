package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The distant timers of a {@link TimerQueue}, in buckets of three sizes. A bucket is the namespace
 * that equals its start. A timer lies in the largest bucket that starts after the wheel's time.
 */
final class TimerWheel {
  /** Of 4.7 hours, 66 seconds and 256 ms. Part of the stored format. */
  private static final int[] BUCKET_BITS = {24, 16, 8};

  private static final int MAX_PENDING_COUNT = 32;
  private static final byte[] NO_VALUE = new byte[0];

  private final StateTable[] tables;
  private final long[] firstStarts = new long[BUCKET_BITS.length];
  private final StateKey polledKey = new StateKey();
  private final ByteReader ignoredValue = new ByteReader();

  /** The latest timers of one bucket. They are stored together, so that cache misses overlap. */
  private final ByteWriter pendingEntries = new ByteWriter();

  private final long[] pendingHashes = new long[MAX_PENDING_COUNT];
  private final Entry pendingView = new Entry();
  private int pendingCount;
  private int pendingLevel;
  private long pendingStart;

  /** The start of the latest bucket that has been polled, unless {@link #rewindTime} follows. */
  private long time;

  private int firstLevel;

  static Stream<String> streamTableNames(String prefix) {
    return Arrays.stream(BUCKET_BITS).mapToObj(bits -> prefix + "timer-buckets-" + bits);
  }

  TimerWheel(KeyedStore store, String prefix, long time) {
    this.time = time;
    tables =
        streamTableNames(prefix)
            .map(name -> store.getTable(name, KeyedStore.NO_LIST))
            .toArray(StateTable[]::new);
    Arrays.setAll(firstStarts, level -> tables[level].findNamespace(Long.MIN_VALUE));
    selectFirstLevel();
  }

  long getTime() {
    return time;
  }

  /** Lowers the wheel's time, so that a largest bucket takes the timers at {@code timestamp}. */
  void rewindTime(long timestamp) {
    if (timestamp < time && !tables[firstLevel].isPolled(getFirstStart())) {
      time = Math.max(computeStart(timestamp, 0), Long.MIN_VALUE + 1) - 1;
    }
  }

  /** Returns the start of the earliest bucket, or {@link StateTable#NO_NAMESPACE}. */
  long getFirstStart() {
    return firstStarts[firstLevel];
  }

  /** Returns false if the timer is too near for any bucket. */
  boolean offerTimer(StateKey timerKey, long timestamp) {
    for (int level = 0; level < tables.length; level++) {
      long start = computeStart(timestamp, level);
      if (start > time) {
        addPendingTimer(level, start, timerKey);
        if (start < firstStarts[level]) {
          firstStarts[level] = start;
          selectFirstLevel();
        }
        return true;
      }
    }
    return false;
  }

  /** Tries each level, since the timer may come from a task that was ahead before a rescaling. */
  void deleteTimer(StateKey timerKey, long timestamp) {
    for (int level = 0; level < tables.length; level++) {
      long start = computeStart(timestamp, level);
      if (start > time) {
        storePendingTimers();
        tables[level].removeEntry(start, timerKey);
      }
    }
  }

  /** Removes a timer of the earliest bucket. Returns a view of it, or null at the bucket's end. */
  @Nullable StateKey pollTimer() {
    storePendingTimers();
    long start = getFirstStart();
    time = Math.max(time, start);
    if (tables[firstLevel].pollEntry(start, polledKey, ignoredValue)) {
      return polledKey;
    }
    firstStarts[firstLevel] = tables[firstLevel].findNamespace(start);
    selectFirstLevel();
    return null;
  }

  /** Must precede a snapshot, and any other use of the tables. */
  void storePendingTimers() {
    StateTable table = tables[pendingLevel];
    if (pendingCount > 1) {
      table.prefetchMemory(pendingStart, pendingHashes, pendingCount);
    }
    for (int position = 0; position < pendingEntries.getPosition(); ) {
      position = pendingView.wrapEntry(pendingEntries.getArray(), position);
      table.putValue(pendingStart, pendingView.key, NO_VALUE, 0, 0);
    }
    pendingEntries.setPosition(0);
    pendingCount = 0;
  }

  private void addPendingTimer(int level, long start, StateKey timerKey) {
    if (pendingCount == MAX_PENDING_COUNT || level != pendingLevel || start != pendingStart) {
      storePendingTimers();
      pendingLevel = level;
      pendingStart = start;
    }
    pendingHashes[pendingCount++] = timerKey.hash;
    Entry.writeEntry(timerKey, Entry.PUT, NO_VALUE, 0, 0, pendingEntries);
  }

  private void selectFirstLevel() {
    firstLevel = 0;
    for (int level = 1; level < tables.length; level++) {
      firstLevel = firstStarts[level] < getFirstStart() ? level : firstLevel;
    }
  }

  private static long computeStart(long timestamp, int level) {
    return timestamp & (-1L << BUCKET_BITS[level]);
  }
}
