package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timers of a {@link TimerQueue} that are about to fire, in timestamp order. Their stored form
 * is a namespace for each millisecond. That is costly for sparse timers, so they wait on the heap
 * until it is full or a snapshot needs them.
 */
final class NearTimers {
  private static final String TABLE = "timers";
  private static final String ALTERNATE_TABLE = "timers-alternate";
  private static final long MAX_HEAP_BYTES = 1024 * 1024;
  private static final int MAX_TIME_COUNT = 512;
  private static final int CACHE_SIZE = 256;
  private static final byte[] NO_VALUE = new byte[0];

  /** By timestamp. Many timers share one, so this tree is far smaller than one of all timers. */
  private final TreeMap<Long, TimerSet> heapTimers = new TreeMap<>();

  /** A direct-mapped cache of {@code heapTimers}, which covers a bucket of the wheel. */
  private final @Nullable TimerSet[] cachedSets = new TimerSet[CACHE_SIZE];

  private final long maxHeapBytes;
  private final StateTable table;

  /** Takes the timers whose namespace in {@code table} is being polled, and so is read-only. */
  private final StateTable alternateTable;

  private final StateKey timerView = new StateKey();
  private final StateKey polledKey = new StateKey();
  private final ByteReader polledValue = new ByteReader();
  private final ByteWriter ignoredValue = new ByteWriter();
  private long heapBytes;
  private long firstHeapTime = StateTable.NO_NAMESPACE;
  private long firstStoredTime;

  static Stream<String> streamTableNames(String prefix) {
    return Stream.of(prefix + TABLE, prefix + ALTERNATE_TABLE);
  }

  NearTimers(KeyedStore store, String prefix, long memoryBytes) {
    this.table = store.getTable(prefix + TABLE, KeyedStore.NO_LIST);
    this.alternateTable = store.getTable(prefix + ALTERNATE_TABLE, KeyedStore.NO_LIST);
    this.maxHeapBytes = Math.min(MAX_HEAP_BYTES, memoryBytes / 4);
    this.firstStoredTime = findFirstStoredTime();
  }

  /** Returns true if further timestamps would take too many namespaces. */
  boolean isFull() {
    return heapTimers.size() + table.getNamespaceCount() >= MAX_TIME_COUNT;
  }

  /** Returns the time of the earliest timer, or {@link StateTable#NO_NAMESPACE}. */
  long getFirstTime() {
    return Math.min(firstHeapTime, firstStoredTime);
  }

  void addTimer(StateKey timerKey, long timestamp) {
    long time = limitTime(timestamp);
    if (time >= firstStoredTime
        && (containsTimer(table, time, timerKey)
            || containsTimer(alternateTable, time, timerKey))) {
      return;
    }
    TimerSet timers = findSet(time);
    if (heapBytes >= maxHeapBytes) {
      if (timers == null || !timers.containsKey(timerKey)) {
        storeTimer(timerKey, time);
      }
      return;
    }
    if (timers == null) {
      timers = new TimerSet(time);
      heapTimers.put(time, timers);
      heapBytes += timers.getSizeBytes();
      firstHeapTime = Math.min(firstHeapTime, time);
    }
    long previousBytes = timers.getSizeBytes();
    timers.addKey(timerKey);
    heapBytes += timers.getSizeBytes() - previousBytes;
  }

  void deleteTimer(StateKey timerKey, long timestamp) {
    long time = limitTime(timestamp);
    removeTimer(table, time, timerKey);
    removeTimer(alternateTable, time, timerKey);
    TimerSet timers = findSet(time);
    if (timers != null) {
      timers.removeKey(timerKey);
      removeIfEmpty(timers);
    }
  }

  /** Calls {@link TimerSet#peekRecordKeyHashes} if the earliest timer is on the heap. */
  int peekRecordKeyHashes(long[] hashes) {
    return firstHeapTime <= firstStoredTime
        ? requireNonNull(findSet(firstHeapTime)).peekRecordKeyHashes(hashes)
        : 0;
  }

  /** Removes the earliest timer. Returns a view of it, or null at the end of a millisecond. */
  @Nullable StateKey pollTimer() {
    // The heap goes first in a tie, so no key is called while a polled namespace has its timer.
    if (firstHeapTime <= firstStoredTime) {
      TimerSet timers = requireNonNull(findSet(firstHeapTime));
      StateKey timerKey = timers.pollKey(timerView);
      removeIfEmpty(timers);
      return timerKey;
    }
    boolean alternate =
        alternateTable.isPolled(firstStoredTime)
            || (!table.isPolled(firstStoredTime)
                && table.findNamespace(firstStoredTime) != firstStoredTime);
    if ((alternate ? alternateTable : table).pollEntry(firstStoredTime, polledKey, polledValue)) {
      return polledKey;
    }
    firstStoredTime = findFirstStoredTime();
    return null;
  }

  /** Removes the stored timers of {@code namespace}. {@code consumer} may add them again. */
  void drainNamespace(long namespace, Consumer<StateKey> consumer) {
    while (table.pollEntry(namespace, polledKey, polledValue)) {
      consumer.accept(polledKey);
    }
    firstStoredTime = findFirstStoredTime();
  }

  /** Moves the timers from the heap into keyed state. */
  void storeHeapTimers() {
    for (TimerSet timers : heapTimers.values()) {
      cachedSets[computeCacheIndex(timers.time)] = null;
      while (!timers.isEmpty()) {
        storeTimer(timers.pollKey(timerView), timers.time);
      }
    }
    heapTimers.clear();
    heapBytes = 0;
    firstHeapTime = StateTable.NO_NAMESPACE;
  }

  private void storeTimer(StateKey timerKey, long time) {
    firstStoredTime = Math.min(firstStoredTime, time);
    (table.isPolled(time) ? alternateTable : table).putValue(time, timerKey, NO_VALUE, 0, 0);
  }

  private boolean containsTimer(StateTable timers, long time, StateKey timerKey) {
    return !timers.isPolled(time) && timers.getValue(time, timerKey, ignoredValue);
  }

  private static void removeTimer(StateTable timers, long time, StateKey timerKey) {
    if (!timers.isPolled(time)) {
      timers.removeEntry(time, timerKey);
    }
  }

  private long findFirstStoredTime() {
    return Math.min(
        table.findNamespace(Long.MIN_VALUE), alternateTable.findNamespace(Long.MIN_VALUE));
  }

  private @Nullable TimerSet findSet(long time) {
    int index = computeCacheIndex(time);
    TimerSet timers = cachedSets[index];
    if (timers == null || timers.time != time) {
      timers = heapTimers.get(time);
      cachedSets[index] = timers;
    }
    return timers;
  }

  private void removeIfEmpty(TimerSet timers) {
    if (timers.isEmpty()) {
      heapTimers.remove(timers.time);
      cachedSets[computeCacheIndex(timers.time)] = null;
      heapBytes -= timers.getSizeBytes();
      firstHeapTime = heapTimers.isEmpty() ? StateTable.NO_NAMESPACE : heapTimers.firstKey();
    }
  }

  private static long limitTime(long timestamp) {
    return Math.min(timestamp, StateTable.NO_NAMESPACE - 1);
  }

  private static int computeCacheIndex(long time) {
    return (int) time & (CACHE_SIZE - 1);
  }
}
