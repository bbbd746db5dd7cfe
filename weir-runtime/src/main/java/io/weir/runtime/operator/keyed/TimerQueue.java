package io.weir.runtime.operator.keyed;

import io.weir.api.io.Bytes;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Timers in keyed state. A timer moves down the levels of a {@link TimerWheel} into the {@link
 * NearTimers} when the timers before it have fired. Its key is the record key followed by its
 * timestamp.
 */
public final class TimerQueue {
  private static final String SECTION = "timer-wheel";
  private static final int STEPS_PER_CALL = 64;

  /** Receives the timers that fire. */
  public interface Handler {
    /** Hints that timers near {@code timestamp} are about to fire for keys with these hashes. */
    void prefetchTimerState(long timestamp, long[] keyHashes, int count);

    /** {@code key} is a view that is valid during the call. */
    void handleTimer(StateKey key, long timestamp);
  }

  /**
   * The stored form. Only format versions 1 and 2 have a {@code polledTime}. Its namespace and the
   * next can hold earlier timers too.
   */
  record State(long watermark, long wheelTime, long polledTime) {}

  private final String sectionName;
  private final TaskSignals signals;
  private final TimerWheel wheel;
  private final NearTimers nearTimers;
  private final DerivedKey derivedKey = new DerivedKey();
  private final StateKey firedKey = new StateKey();
  private final long[] keyHashes = new long[STEPS_PER_CALL];
  private final long restoredWatermark;
  private long watermark;

  /** Opens the event-time timers. */
  public TimerQueue(OperatorContext context, KeyedStore store, TimeResets resets) {
    this(
        context,
        store,
        "",
        context.discardsStoredTime() ? Times.UNKNOWN : resets.limitWatermark(Times.END));
  }

  /**
   * Opens the timers whose stored names have {@code prefix}, with a watermark up to {@code
   * maxTime}.
   */
  TimerQueue(OperatorContext context, KeyedStore store, String prefix, long maxTime) {
    sectionName = prefix + SECTION;
    List<RestoredState.Section<State>> sections =
        context.restored().readSections(sectionName, State.class);
    signals = context.signals();
    restoredWatermark = findMinimum(sections, State::watermark);
    watermark = Math.min(maxTime, restoredWatermark);
    wheel =
        new TimerWheel(store, prefix, Math.min(maxTime, findMinimum(sections, State::wheelTime)));
    nearTimers = new NearTimers(store, prefix, context.memoryBytes());
    for (RestoredState.Section<State> section : sections) {
      long polledTime = section.value().polledTime();
      if (polledTime != Times.UNKNOWN) {
        nearTimers.drainNamespace(polledTime, this::registerTimerKey);
        nearTimers.drainNamespace(polledTime + 1, this::registerTimerKey);
      }
    }
  }

  /** Deletes the restored timers whose stored names have {@code prefix}, if there are any. */
  static void dropTimers(OperatorContext context, KeyedStore store, String prefix) {
    if (!context.restored().readSections(prefix + SECTION, State.class).isEmpty()) {
      Stream.concat(TimerWheel.streamTableNames(prefix), NearTimers.streamTableNames(prefix))
          .forEach(
              name ->
                  store
                      .getTable(name, KeyedStore.NO_LIST)
                      .removeNamespacesBelow(StateTable.NO_NAMESPACE));
    }
  }

  public long getWatermark() {
    return watermark;
  }

  /** Returns the stored watermark, which a reset has not lowered. */
  public long getRestoredWatermark() {
    return restoredWatermark;
  }

  public void advanceWatermark(long time) {
    watermark = Math.max(watermark, time);
  }

  /** Returns true while {@link #fireTimers} has work. Records must wait until then. */
  public boolean hasDueTimers() {
    return getMinDueTime() < watermark;
  }

  /** Returns the lower of the watermark and a lower bound on the timers that have yet to fire. */
  public long getMinDueTime() {
    return Math.min(watermark, getFirstTime());
  }

  /** Returns a lower bound on the timers that have yet to fire. */
  long getFirstTime() {
    return Math.min(wheel.getFirstStart(), nearTimers.getFirstTime());
  }

  public void registerTimer(StateKey key, long timestamp) {
    registerTimerKey(createTimerKey(key, timestamp));
  }

  public void deleteTimer(StateKey key, long timestamp) {
    StateKey timerKey = createTimerKey(key, timestamp);
    wheel.deleteTimer(timerKey, timestamp);
    nearTimers.deleteTimer(timerKey, timestamp);
  }

  /** Performs a small part of the due work, and stops before the timers from {@code endTime} on. */
  public void fireTimers(Handler handler, long endTime) {
    int stepCount = 0;
    do {
      if (wheel.getFirstStart() <= nearTimers.getFirstTime()) {
        moveTimer();
      } else {
        fireTimer(handler);
      }
    } while (++stepCount < STEPS_PER_CALL
        && getMinDueTime() < Math.min(watermark, endTime)
        && !signals.mustYield());
  }

  /** Must precede the snapshot of the store. */
  public void writeSnapshot(SnapshotWriter snapshot) {
    wheel.storePendingTimers();
    nearTimers.storeHeapTimers();
    snapshot.putSection(
        sectionName, State.class, new State(watermark, wheel.getTime(), Times.UNKNOWN));
  }

  private void registerTimerKey(StateKey timerKey) {
    long timestamp = getTimestamp(timerKey);
    if (nearTimers.isFull()) {
      wheel.rewindTime(timestamp);
    }
    addTimer(timerKey, timestamp);
  }

  private void moveTimer() {
    StateKey timerKey = wheel.pollTimer();
    if (timerKey != null) {
      addTimer(timerKey, getTimestamp(timerKey));
    }
  }

  private void fireTimer(Handler handler) {
    int count = nearTimers.peekRecordKeyHashes(keyHashes);
    if (count > 1) {
      handler.prefetchTimerState(nearTimers.getFirstTime(), keyHashes, count);
    }
    StateKey timerKey = nearTimers.pollTimer();
    if (timerKey != null) {
      int keyLength = timerKey.length - Long.BYTES;
      long hash = KeyHash.computeHash(timerKey.array, timerKey.offset, keyLength);
      handler.handleTimer(
          firedKey.wrapRange(hash, timerKey.array, timerKey.offset, keyLength),
          getTimestamp(timerKey));
    }
  }

  private void addTimer(StateKey timerKey, long timestamp) {
    if (!wheel.offerTimer(timerKey, timestamp)) {
      nearTimers.addTimer(timerKey, timestamp);
    }
  }

  private StateKey createTimerKey(StateKey key, long timestamp) {
    derivedKey.startKey(key).writeLong(timestamp);
    return derivedKey.finishKey();
  }

  private static long getTimestamp(StateKey timerKey) {
    return Bytes.getLong(timerKey.array, timerKey.offset + timerKey.length - Long.BYTES);
  }

  /** After a rescaling, a task that was behind can still hold records for earlier timers. */
  private static long findMinimum(
      List<RestoredState.Section<State>> sections, ToLongFunction<State> field) {
    return sections.stream()
        .map(RestoredState.Section::value)
        .mapToLong(field)
        .min()
        .orElse(Times.UNKNOWN);
  }
}
