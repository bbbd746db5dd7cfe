package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteReader;
import io.weir.state.KeyedStore;
import io.weir.state.StateKey;
import io.weir.state.StateTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The distant timers of a {@link TimerQueue}, in buckets of three sizes. A bucket is the namespace
 * that equals its start. A timer lies in the largest bucket that starts after the wheel's time.
 */
final class TimerWheel {
  /** Of 4.7 hours, 66 seconds and 256 ms. Part of the stored format. */
  private static final int[] BUCKET_BITS = {24, 16, 8};

  private static final byte[] NO_VALUE = new byte[0];

  private final StateTable[] tables = new StateTable[BUCKET_BITS.length];
  private final long[] firstStarts = new long[BUCKET_BITS.length];
  private final StateKey polledKey = new StateKey();
  private final ByteReader ignoredValue = new ByteReader();

  /** The start of the latest bucket that has been polled. */
  private long time;

  private int firstLevel;

  TimerWheel(KeyedStore store, long time) {
    this.time = time;
    Arrays.setAll(
        tables, level -> store.getTable("timer-buckets-" + BUCKET_BITS[level], KeyedStore.NO_LIST));
    Arrays.setAll(firstStarts, level -> tables[level].findNamespace(Long.MIN_VALUE));
    selectFirstLevel();
  }

  long getTime() {
    return time;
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
        tables[level].putValue(start, timerKey, NO_VALUE, 0, 0);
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
        tables[level].removeEntry(start, timerKey);
      }
    }
  }

  /** Removes a timer of the earliest bucket. Returns a view of it, or null at the bucket's end. */
  @Nullable StateKey pollTimer() {
    long start = getFirstStart();
    time = Math.max(time, start);
    if (tables[firstLevel].pollEntry(start, polledKey, ignoredValue)) {
      return polledKey;
    }
    firstStarts[firstLevel] = tables[firstLevel].findNamespace(start);
    selectFirstLevel();
    return null;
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
