package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteReader;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;

/** A keyed operator with one input, which fires its due timers before it takes more records. */
public abstract class TimerOperator implements Operator, TimerQueue.Handler {
  private static final int RECORDS_PER_CALL = 64;

  protected final CurrentRecord current;
  protected final TaskSignals signals;
  protected final TimerQueue timers;
  protected final long latenessMillis;
  protected long inputTime = Times.UNKNOWN;
  protected long outputTime = Times.UNKNOWN;
  private final long[] hashes = new long[RECORDS_PER_CALL];
  private final long[] distinctHashes = new long[RECORDS_PER_CALL];

  /** By the lowest byte of a hash, the index in {@code hashes} of one that has it. */
  private final byte[] hashIndexes = new byte[256];

  protected TimerOperator(KeyedSetup setup) {
    current = setup.context().record();
    signals = setup.context().signals();
    timers = new TimerQueue(setup.context(), setup.store(), setup.findTimeResets());
    latenessMillis = setup.latenessMillis().getFirst();
  }

  /**
   * Calls {@link io.weir.state.keyed.StateTable#prefetchEntries} for the next records, the first of
   * which has {@code timestamp}.
   */
  protected abstract boolean prefetchRecordState(long timestamp, long[] keyHashes, int count);

  /** Processes the current record. Returns false if the operator must return before the next. */
  protected abstract boolean processRecord(StateKey key, ByteReader value);

  /** Runs after the input's time has advanced, and after timers have fired. */
  protected abstract void updateOutputTime();

  @Override
  public boolean acceptsInput(int port) {
    return !mustFireTimers();
  }

  protected boolean mustFireTimers() {
    return timers.hasDueTimers();
  }

  /** Returns the time from which due timers must wait. */
  protected long getTimerEndTime() {
    return Times.END;
  }

  @Override
  public final void processRecords(int port, RecordCursor cursor) {
    int count = cursor.peekKeyHashes(hashes);
    boolean accepting =
        prefetchRecordState(cursor.peekTimestamp(), distinctHashes, selectDistinctHashes(count));
    for (int index = 0; accepting && index < count && cursor.advance(); index++) {
      accepting = processRecord(cursor.getKey(hashes[index]), cursor.getValue());
    }
  }

  @Override
  public final void advanceTime(int port, long time) {
    inputTime = time;
    timers.advanceWatermark(Times.subtractMillis(time, latenessMillis));
    updateOutputTime();
  }

  @Override
  public boolean runPendingWork() {
    if (!mustFireTimers()) {
      return false;
    }
    timers.fireTimers(this, getTimerEndTime());
    updateOutputTime();
    return true;
  }

  @Override
  public final long getOutputTime() {
    return outputTime;
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    timers.writeSnapshot(snapshot);
  }

  /** Copies {@code hashes} without most repetitions of hot keys, and returns the copied count. */
  private int selectDistinctHashes(int count) {
    for (int index = 0; index < count; index++) {
      hashIndexes[(int) hashes[index] & 0xFF] = (byte) index;
    }
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      int lastIndex = hashIndexes[(int) hashes[index] & 0xFF];
      distinctHashes[distinctCount] = hashes[index];
      distinctCount += (lastIndex == index ? 1 : 0) + (hashes[lastIndex] != hashes[index] ? 1 : 0);
    }
    return distinctCount;
  }
}
