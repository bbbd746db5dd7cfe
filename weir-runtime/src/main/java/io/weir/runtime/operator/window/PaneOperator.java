package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.state.StateSpec;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.keyed.InputWatermarks;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import io.weir.state.StateTable;
import io.weir.state.file.StoredKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores each record once, in its pane, and fires a closed window by merging its panes in key
 * order. Firing runs in slices and writes no state: a checkpoint holds only its position. A pane is
 * removed whole after its last window.
 */
final class PaneOperator implements Operator {
  private static final String SECTION = "panes";
  private static final int RECORDS_PER_CALL = 64;

  /**
   * The stored form.
   *
   * @param inherited the positions of earlier tasks that are not behind this task's
   */
  record State(FiringPosition position, List<FiringPosition> inherited) {}

  private final CurrentRecord current;
  private final TaskSignals signals;
  private final KeyGroupRange range;
  private final long sizeMillis;
  private final long slideMillis;
  private final PaneAssigner assigner;
  private final Panes panes;
  private final List<StateTable> tables;
  private final InputWatermarks watermarks;
  private final KeyedEmitter functionContext;
  private final List<FiringPosition> inherited = new ArrayList<>();
  private final long[] hashes = new long[RECORDS_PER_CALL];
  private long firstPane;

  /** Every window with a lower start has fired. */
  private long unfiredStart = Times.UNKNOWN;

  /** The earliest unfired window with records. Its bounds are infinite if there is none. */
  private Window nextWindow;

  private @Nullable PaneScan scan;

  /** The last key of the window at {@link #unfiredStart} that a scan has loaded. */
  private @Nullable StateKey key;

  private long callIndex;
  private long callCount;

  PaneOperator(KeyedSetup setup, Windows.Aligned windows, List<StateSpec> states, Panes panes) {
    this.current = setup.context().record();
    this.signals = setup.context().signals();
    this.range = setup.context().getKeyGroups();
    this.sizeMillis = windows.sizeMillis();
    this.slideMillis = windows.slideMillis();
    this.assigner = new PaneAssigner(windows.paneMillis());
    this.panes = panes;
    this.tables = panes.getTables();
    this.watermarks = new InputWatermarks(setup);
    this.functionContext = setup.createEmitter(states);
    restorePositions(setup.context().restored().readSections(SECTION, State.class));
    reopenWindows(setup.findTimeResets().limitWatermark(Times.END));
    firstPane = findFirstPane();
    nextWindow = findNextWindow();
  }

  /** Storing emits nothing, so a blocked output pauses the input only once firing is behind. */
  @Override
  public boolean acceptsInput(int port) {
    return !signals.isBlocked() || hasOnlyBackgroundWork();
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    int count = cursor.peekKeyHashes(hashes);
    if (!tables
        .get(port)
        .prefetchEntries(assigner.findPane(cursor.peekTimestamp()), hashes, count)) {
      return;
    }
    for (int index = 0; index < count && cursor.advance(); index++) {
      long pane = assigner.findPane(current.timestamp);
      panes.storeRecord(
          port, pane, cursor.getKey(hashes[index]), current.timestamp, cursor.getValue());
      if (pane < firstPane) {
        firstPane = pane;
        nextWindow = findNextWindow();
      }
      if (signals.isUrgent()) {
        return;
      }
    }
  }

  @Override
  public void advanceTime(int port, long time) {
    watermarks.advanceTime(port, time);
  }

  @Override
  public boolean runPendingWork() {
    if (firstPane == StateTable.NO_NAMESPACE || watermarks.getMinimum() < nextWindow.end()) {
      return false;
    }
    Window window = nextWindow;
    int stepCount = 0;
    do {
      if (callIndex >= callCount && !loadNextKey(window)) {
        finishWindow(window);
        break;
      }
      if (callIndex < callCount) {
        current.setDerived(window.end() - 1, window.end() - 1);
        panes.callFunction(window, callIndex++, functionContext);
      }
    } while (++stepCount < RECORDS_PER_CALL && !signals.mustYield());
    return true;
  }

  /** Firing yields to records, unless the following window has closed too. */
  @Override
  public boolean hasOnlyBackgroundWork() {
    return watermarks.getMinimum() < Times.addMillis(nextWindow.end(), slideMillis);
  }

  @Override
  public long getOutputTime() {
    return firstPane == StateTable.NO_NAMESPACE
        ? watermarks.getMinimum()
        : Math.min(watermarks.getMinimum(), nextWindow.end() - 1);
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    scan = null;
    StoredKey storedKey = key == null ? null : StoredKey.copyKey(key);
    long completedCallCount = callIndex < callCount ? callIndex : Long.MAX_VALUE;
    var position = new FiringPosition(range, unfiredStart, storedKey, completedCallCount);
    snapshot.putSection(SECTION, State.class, new State(position, inherited));
  }

  private boolean loadNextKey(Window window) {
    if (unfiredStart < window.start()) {
      unfiredStart = window.start();
      key = null;
    }
    if (scan == null) {
      scan = new PaneScan(panes, window, key);
    }
    key = scan.loadNextKey();
    if (key == null) {
      return false;
    }
    functionContext.setKey(key);
    callCount = panes.finishKey();
    callIndex = 0;
    for (int index = 0; index < inherited.size(); index++) {
      callIndex = Math.max(callIndex, inherited.get(index).countCalls(window.start(), key));
    }
    return true;
  }

  private void finishWindow(Window window) {
    scan = null;
    panes.startKey();
    unfiredStart = Times.addMillis(window.start(), slideMillis);
    inherited.removeIf(position -> position.windowStart() < unfiredStart);
    tables.forEach(table -> table.removeNamespacesBelow(unfiredStart));
    firstPane = findFirstPane();
    nextWindow = findNextWindow();
  }

  /**
   * Continues after the key at which one earlier task had stopped. Otherwise it repeats the scans
   * from the lowest window, and skips the calls that have been made.
   */
  private void restorePositions(List<RestoredState.Section<State>> sections) {
    for (RestoredState.Section<State> section : sections) {
      inherited.add(section.value().position());
      inherited.addAll(section.value().inherited());
    }
    unfiredStart =
        sections.stream()
            .mapToLong(section -> section.value().position().windowStart())
            .min()
            .orElse(Times.UNKNOWN);
    if (sections.size() == 1) {
      FiringPosition position = inherited.getFirst();
      StoredKey lastKey = position.lastKey();
      if (lastKey == null || position.callCount() == Long.MAX_VALUE) {
        key = lastKey == null ? null : lastKey.toStateKey();
        inherited.removeFirst();
      }
    }
  }

  /** Marks the windows that end after {@code watermark} as unfired. */
  private void reopenWindows(long watermark) {
    long start = findFirstStartAfter(Times.subtractMillis(watermark, sizeMillis));
    if (watermark != Times.END && start < unfiredStart) {
      unfiredStart = start;
      key = null;
      inherited.clear();
    }
  }

  private long findFirstStartAfter(long time) {
    return time + (slideMillis - Math.floorMod(time, slideMillis));
  }

  private long findFirstPane() {
    return tables.stream()
        .mapToLong(table -> table.findNamespace(Long.MIN_VALUE))
        .min()
        .orElseThrow();
  }

  private Window findNextWindow() {
    if (firstPane == StateTable.NO_NAMESPACE) {
      return new Window(Times.END, Times.END);
    }
    long firstStart = findFirstStartAfter(Times.subtractMillis(firstPane, sizeMillis));
    long start = Math.max(unfiredStart, firstStart);
    return new Window(start, Times.addMillis(start, sizeMillis));
  }
}
