package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.KeyedStore;
import io.weir.state.StateKey;
import io.weir.state.StateTable;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The timers of a {@link TimerQueue} that are about to fire, in timestamp order. Their stored form
 * is a namespace for each millisecond. That is costly for sparse timers, so they wait on the heap
 * until it is full or a snapshot needs them.
 */
final class NearTimers {
  private static final long MAX_HEAP_BYTES = 1024 * 1024;
  private static final int TIMER_OVERHEAD_BYTES = 88;
  private static final int TIMESTAMP_OVERHEAD_BYTES = 216;
  private static final byte[] NO_VALUE = new byte[0];

  /** A timer's key, which ends with its timestamp. Comparable, which bounds hash collisions. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Timer(long hash, byte[] key) implements Comparable<Timer> {
    @Override
    public boolean equals(Object other) {
      return other instanceof Timer timer && hash == timer.hash && Arrays.equals(key, timer.key);
    }

    @Override
    public int hashCode() {
      return (int) hash;
    }

    @Override
    public int compareTo(Timer other) {
      return Arrays.compare(key, other.key);
    }
  }

  /** By timestamp. Many timers share one, so this tree is far smaller than one of all timers. */
  private final TreeMap<Long, SequencedSet<Timer>> heapTimers = new TreeMap<>();

  private final long maxHeapBytes;
  private final StateTable table;
  private final StateKey timerView = new StateKey();
  private final StateKey polledKey = new StateKey();
  private final ByteReader polledValue = new ByteReader();
  private final ByteWriter ignoredValue = new ByteWriter();
  private long heapBytes;
  private long firstHeapTime = StateTable.NO_NAMESPACE;
  private long firstStoredTime;

  /** The latest namespace that has been polled, and so can no longer be written. */
  private long polledTime;

  NearTimers(KeyedStore store, long polledTime, long memoryBytes) {
    this.table = store.getTable("timers", KeyedStore.NO_LIST);
    this.polledTime = polledTime;
    this.maxHeapBytes = Math.min(MAX_HEAP_BYTES, memoryBytes / 4);
    this.firstStoredTime = table.findNamespace(Long.MIN_VALUE);
  }

  long getPolledTime() {
    return polledTime;
  }

  /** Returns the time of the earliest timer, or {@link StateTable#NO_NAMESPACE}. */
  long getFirstTime() {
    return Math.min(firstHeapTime, firstStoredTime);
  }

  void addTimer(StateKey timerKey, long timestamp) {
    long namespace = selectNamespace(timestamp);
    if (namespace >= firstStoredTime && table.getValue(namespace, timerKey, ignoredValue)) {
      return;
    }
    long time = limitTime(timestamp);
    Timer timer = createTimer(timerKey);
    SequencedSet<Timer> timers = heapTimers.get(time);
    if (heapBytes >= maxHeapBytes) {
      if (timers == null || !timers.contains(timer)) {
        storeTimer(timerKey, timestamp);
      }
      return;
    }
    if (timers == null) {
      timers = new LinkedHashSet<>();
      heapTimers.put(time, timers);
      heapBytes += TIMESTAMP_OVERHEAD_BYTES;
      firstHeapTime = Math.min(firstHeapTime, time);
    }
    if (timers.add(timer)) {
      heapBytes += TIMER_OVERHEAD_BYTES + timer.key().length;
    }
  }

  void deleteTimer(StateKey timerKey, long timestamp) {
    table.removeEntry(selectNamespace(timestamp), timerKey);
    long time = limitTime(timestamp);
    SequencedSet<Timer> timers = heapTimers.get(time);
    if (timers != null && timers.remove(createTimer(timerKey))) {
      accountForRemoval(time, timers, timerKey.length);
    }
  }

  /** Removes the earliest timer. Returns a view of it, or null at the end of a millisecond. */
  @Nullable StateKey pollTimer() {
    // The heap goes first in a tie: once a namespace is polled, no timer can be stored in it.
    if (firstHeapTime <= firstStoredTime) {
      SequencedSet<Timer> timers = requireNonNull(heapTimers.get(firstHeapTime));
      Timer timer = timers.removeFirst();
      accountForRemoval(firstHeapTime, timers, timer.key().length);
      return viewTimer(timer);
    }
    polledTime = Math.max(polledTime, firstStoredTime);
    if (table.pollEntry(firstStoredTime, polledKey, polledValue)) {
      return polledKey;
    }
    firstStoredTime = table.findNamespace(firstStoredTime);
    return null;
  }

  /** Moves the timers from the heap into keyed state. */
  void storeHeapTimers() {
    heapTimers.forEach(
        (time, timers) -> timers.forEach(timer -> storeTimer(viewTimer(timer), time)));
    heapTimers.clear();
    heapBytes = 0;
    firstHeapTime = StateTable.NO_NAMESPACE;
  }

  private void storeTimer(StateKey timerKey, long timestamp) {
    long namespace = selectNamespace(timestamp);
    firstStoredTime = Math.min(firstStoredTime, namespace);
    table.putValue(namespace, timerKey, NO_VALUE, 0, 0);
  }

  private void accountForRemoval(long time, SequencedSet<Timer> remaining, int keyLength) {
    heapBytes -= TIMER_OVERHEAD_BYTES + keyLength;
    if (remaining.isEmpty()) {
      heapTimers.remove(time);
      heapBytes -= TIMESTAMP_OVERHEAD_BYTES;
      firstHeapTime = heapTimers.isEmpty() ? StateTable.NO_NAMESPACE : heapTimers.firstKey();
    }
  }

  private long selectNamespace(long timestamp) {
    return limitTime(Math.max(timestamp, polledTime + 1));
  }

  private StateKey viewTimer(Timer timer) {
    return timerView.wrapRange(timer.hash(), timer.key(), 0, timer.key().length);
  }

  private static long limitTime(long timestamp) {
    return Math.min(timestamp, StateTable.NO_NAMESPACE - 1);
  }

  private static Timer createTimer(StateKey key) {
    return new Timer(key.hash, Arrays.copyOfRange(key.array, key.offset, key.offset + key.length));
  }
}
