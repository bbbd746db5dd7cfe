package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.keyed.DerivedKey;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.EntryBatch;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Emits the early results of open windows of one pane. A scan in window and key order emits the
 * first ones, so a punctual record costs no further write. A record behind the scan's position adds
 * an empty entry to the table of changes, which is drained when the log time reaches its namespace:
 *
 * <pre>namespace: due time; key: (record's key, long pane)</pre>
 */
final class EarlyFiring {
  private static final String SECTION = "early-results";
  private static final String CHANGES_TABLE = "changed-windows";
  private static final byte[] NO_BYTES = new byte[0];

  /** The stored form: the position of the scan. */
  record State(long scanStart, @Nullable StoredKey lastKey) {}

  private final WindowBounds bounds;
  private final long delayMillis;
  private final WindowFunction<Object, Object, Object> function;
  private final StateTable panes;
  private final StateTable changes;
  private final Codec<Object> codec;
  private final CurrentRecord current;
  private final KeyedEmitter emitter;
  private final ReadOnlyContext functionContext;
  private final DerivedKey changeKey = new DerivedKey();
  private final StateKey polledKey = new StateKey();
  private final ByteReader value = new ByteReader();
  private ByteWriter valueBuffer = new ByteWriter();

  /** The scan has passed all windows with a lower start. */
  private long scanStart = Times.UNKNOWN;

  /** The last key that the scan has passed in that window. It may point into {@code cursor}. */
  private @Nullable StateKey lastKey;

  private @Nullable EntryCursor cursor;
  private long logTime = Times.UNKNOWN;

  /** The start of the first window whose end the log time has not passed by the delay. */
  private long dueLimit = Times.UNKNOWN;

  /** The lowest namespace of {@code changes}. */
  private long firstDueTime;

  private EarlyFiring(
      KeyedSetup setup,
      WindowBounds bounds,
      Operation.EarlyResults<Object, Object, Object> early,
      StateTable panes,
      KeyedEmitter emitter) {
    this.bounds = bounds;
    this.delayMillis = early.delayMillis();
    this.function = early.function();
    this.panes = panes;
    this.changes = setup.store().getTable(CHANGES_TABLE, KeyedStore.NO_LIST);
    this.codec = setup.createValueCodec(0);
    this.current = setup.context().record();
    this.emitter = emitter;
    this.functionContext = new ReadOnlyContext(emitter);
    firstDueTime = changes.findNamespace(Long.MIN_VALUE);
  }

  /** Returns null if {@code early} is null, and then removes what an earlier plan has stored. */
  static @Nullable EarlyFiring restoreFiring(
      KeyedSetup setup,
      WindowBounds bounds,
      Operation.@Nullable EarlyResults<Object, Object, Object> early,
      StateTable panes,
      KeyedEmitter emitter) {
    List<State> states =
        setup.context().restored().readSections(SECTION, State.class).stream()
            .map(RestoredState.Section::value)
            .toList();
    if (early == null) {
      if (!states.isEmpty()) {
        setup
            .store()
            .getTable(CHANGES_TABLE, KeyedStore.NO_LIST)
            .removeNamespacesBelow(StateTable.NO_NAMESPACE);
      }
      return null;
    }
    var firing = new EarlyFiring(setup, bounds, early, panes, emitter);
    firing.restorePosition(states, setup.findTimeResets().limitWatermark(Times.END));
    return firing;
  }

  void advanceTime(long time) {
    logTime = time;
    dueLimit = bounds.findPaneStart(Times.subtractMillis(time, delayMillis));
  }

  /** Returns the time before which all panes must be unpacked for {@link #fireNext}. */
  long getPaneLimit() {
    return Math.max(dueLimit, scanStart);
  }

  /** Call it before the current group of {@code batch} is stored. */
  void recordChanges(PaneBatch batch) {
    long pane = batch.getPane();
    if (pane > scanStart) {
      return;
    }
    if (pane == scanStart) {
      closeCursor();
      if (lastKey == null) {
        return;
      }
    }
    StateKey keyLimit = pane == scanStart ? lastKey : null;
    long dueTime = selectDueTime();
    EntryBatch entries = batch.entries;
    while (entries.advance()) {
      if (keyLimit == null || Entry.compareKeys(entries.getKey(), keyLimit) <= 0) {
        changeKey.startKey(entries.getKey()).writeLong(pane);
        changes.putValue(dueTime, changeKey.finishKey(), NO_BYTES, 0, 0);
        firstDueTime = Math.min(firstDueTime, dueTime);
      }
    }
    entries.startBatch(entries.getKey().array, entries.getCount());
  }

  boolean hasDueResults() {
    return scanStart < dueLimit || hasDueChanges();
  }

  /**
   * Makes at most one call of the function. Requires that no window is closed.
   *
   * @param outputTime the log time of the results, so that they sort before the final ones
   */
  void fireNext(long outputTime) {
    if (scanStart < dueLimit) {
      scanNextEntry(outputTime);
    } else {
      pollNextChange(outputTime);
    }
  }

  /** Must precede a snapshot, and a write or poll of the scanned pane. */
  void closeCursor() {
    if (cursor != null) {
      lastKey = lastKey == null ? null : StoredKey.copyKey(lastKey).toStateKey();
      cursor = null;
    }
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    closeCursor();
    snapshot.putSection(
        SECTION,
        State.class,
        new State(scanStart, lastKey == null ? null : StoredKey.copyKey(lastKey)));
  }

  /** A task with the keys of several earlier ones repeats the scan from their lowest window. */
  private void restorePosition(List<State> states, long resetWatermark) {
    State lowest = states.stream().min(Comparator.comparingLong(State::scanStart)).orElse(null);
    if (lowest == null) {
      return;
    }
    long reopenedStart = bounds.findPaneStart(resetWatermark);
    scanStart = Math.min(lowest.scanStart(), reopenedStart);
    if (states.size() == 1 && scanStart < reopenedStart && lowest.lastKey() != null) {
      lastKey = lowest.lastKey().toStateKey();
    }
  }

  private boolean hasDueChanges() {
    return firstDueTime != StateTable.NO_NAMESPACE && firstDueTime <= logTime;
  }

  /**
   * Returns the next multiple of the delay, or an earlier namespace whose drain has not started. So
   * a task that lags combines its corrections, and keeps few namespaces.
   */
  private long selectDueTime() {
    long dueTime =
        Math.min(
            Times.addMillis(logTime, delayMillis - Math.floorMod(logTime, delayMillis)),
            StateTable.NO_NAMESPACE / 2);
    while (changes.isPolled(dueTime)) {
      dueTime++;
    }
    long waiting = firstDueTime;
    while (waiting < dueTime && changes.isPolled(waiting)) {
      waiting = changes.findNamespace(waiting + 1);
    }
    return Math.min(waiting, dueTime);
  }

  private void scanNextEntry(long outputTime) {
    if (cursor == null) {
      long pane = panes.findNamespace(scanStart);
      if (pane != scanStart) {
        scanStart = Math.min(pane, dueLimit);
        lastKey = null;
        return;
      }
      cursor = hasFinalResults(pane) ? () -> null : panes.openCursor(pane, lastKey);
    }
    Entry entry = cursor.readEntry();
    if (entry == null) {
      scanStart = bounds.findPaneEnd(scanStart);
      lastKey = null;
      cursor = null;
      value.wrapRange(NO_BYTES, 0, 0);
      return;
    }
    lastKey = entry.key;
    value.wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength);
    callFunction(scanStart, entry.key, outputTime);
  }

  private void pollNextChange(long outputTime) {
    if (!changes.pollEntry(firstDueTime, polledKey, value)) {
      firstDueTime = changes.findNamespace(Long.MIN_VALUE);
      valueBuffer = ScratchBuffers.recycleBuffer(valueBuffer);
      return;
    }
    long pane = DerivedKey.removeLongSuffix(polledKey);
    valueBuffer.setPosition(0);
    if (!hasFinalResults(pane) && panes.getValue(pane, polledKey, valueBuffer)) {
      value.wrapRange(valueBuffer.getArray(), 0, valueBuffer.getPosition());
      callFunction(pane, polledKey, outputTime);
    }
  }

  /** After a restore, the watermark can be behind a window that has started to fire. */
  private boolean hasFinalResults(long pane) {
    return panes.isPolled(pane);
  }

  private void callFunction(long pane, StateKey key, long outputTime) {
    var window = new Window(pane, bounds.findWindowEnd(pane));
    current.setDerived(window.end() - 1, outputTime);
    emitter.setKey(key);
    function.processWindow(window, codec.readValue(value), functionContext);
  }
}
