package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.StateTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fires a window by merging its panes in key order, without writing state. A pane is removed whole
 * after its last window.
 */
final class MergingFiring implements WindowFiring {
  private static final String SECTION = "panes";

  /**
   * The stored form.
   *
   * @param inherited the positions of earlier tasks that are not behind this task's
   */
  record State(FiringPosition position, List<FiringPosition> inherited) {}

  private final OperatorContext context;
  private final KeyGroupRange range;
  private final WindowBounds bounds;
  private final Panes panes;
  private final List<StateTable> tables;
  private final KeyedEmitter functionContext;
  private final List<FiringPosition> inherited = new ArrayList<>();

  /** Every window with a lower start has fired. */
  private long unfiredStart = Times.UNKNOWN;

  private @Nullable PaneScan scan;

  /** The last key of the window at {@link #unfiredStart} that a scan has loaded. */
  private @Nullable StateKey key;

  private long callIndex;
  private long callCount;

  MergingFiring(KeyedSetup setup, WindowBounds bounds, Panes panes, KeyedEmitter functionContext) {
    this.context = setup.context();
    this.range = setup.context().getKeyGroups();
    this.bounds = bounds;
    this.panes = panes;
    this.tables = panes.getTables().stream().map(table -> table.unpacked).toList();
    this.functionContext = functionContext;
    restorePositions(setup.context().restored().readSections(SECTION, State.class));
    reopenWindows(setup.findTimeResets().limitWatermark(Times.END));
  }

  @Override
  public long findWindowStart(long pane) {
    return Math.max(unfiredStart, bounds.findFirstWindowStart(pane));
  }

  @Override
  public boolean fireNext(Window window) {
    if (callIndex >= callCount && !loadNextKey(window)) {
      finishWindow(window);
      return false;
    }
    if (callIndex < callCount && panes.prepareCall(callIndex)) {
      panes.callFunction(window, callIndex++, functionContext);
    }
    if (callIndex >= callCount) {
      // The task may now wait for long, and its reservation ends with its action.
      panes.releaseKey();
    }
    return true;
  }

  @Override
  public boolean throttlesInput() {
    return true;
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
      scan = new PaneScan(tables, panes, window, key, context.memoryBytes());
    }
    key = scan.loadNextKey();
    if (key == null) {
      return false;
    }
    functionContext.setKey(key);
    callCount = panes.finishKey(key);
    callIndex = 0;
    for (int index = 0; index < inherited.size(); index++) {
      callIndex = Math.max(callIndex, inherited.get(index).countCalls(window.start(), key));
    }
    return true;
  }

  private void finishWindow(Window window) {
    scan = null;
    unfiredStart = bounds.findNextBound(window.start());
    inherited.removeIf(position -> position.windowStart() < unfiredStart);
    panes.removePanesBelow(unfiredStart);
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
    long start = bounds.findFirstWindowStart(watermark);
    if (watermark != Times.END && start < unfiredStart) {
      unfiredStart = start;
      key = null;
      inherited.clear();
    }
  }
}
