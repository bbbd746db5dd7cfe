package io.weir.audit;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/** The expected tumbling windows of the keys from 0 to a key count. */
final class WindowModel {
  /** Columns of one key's windows, in time order. */
  record KeyWindows(LongArrayList starts, LongArrayList totals, LongArrayList counts) {}

  private final List<KeyWindows> windowsByKey;

  WindowModel(int keyCount) {
    windowsByKey =
        Stream.generate(
                () -> new KeyWindows(new LongArrayList(), new LongArrayList(), new LongArrayList()))
            .limit(keyCount)
            .toList();
  }

  int getKeyCount() {
    return windowsByKey.size();
  }

  int getWindowCount(int key) {
    return windowsByKey.get(key).starts().size();
  }

  void addRecord(int key, long time, long amount) {
    KeyWindows windows = windowsByKey.get(key);
    long start = time / AuditJob.WINDOW_MILLIS * AuditJob.WINDOW_MILLIS;
    int index = Collections.binarySearch(windows.starts(), start);
    if (index < 0) {
      index = -index - 1;
      windows.starts().addLong(index, start);
      windows.totals().addLong(index, 0);
      windows.counts().addLong(index, 0);
    }
    windows.totals().setLong(index, windows.totals().getLong(index) + amount);
    windows.counts().setLong(index, windows.counts().getLong(index) + 1);
  }

  Rows.Windowed createWindowedRow(int key, int index) {
    KeyWindows windows = windowsByKey.get(key);
    List<Long> history =
        windows.totals().subList(Math.max(0, index - AuditJob.HISTORY_LENGTH), index);
    return new Rows.Windowed(
        key,
        windows.starts().getLong(index),
        windows.totals().getLong(index),
        List.copyOf(history).hashCode());
  }

  Rows.Combined createCombinedRow(int key, int index) {
    KeyWindows windows = windowsByKey.get(key);
    return new Rows.Combined(
        key,
        windows.starts().getLong(index),
        windows.totals().getLong(index),
        windows.counts().getLong(index));
  }
}
