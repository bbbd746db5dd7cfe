package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.api.state.StateSpec;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.keyed.InputWatermarks;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.keyed.StateTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tumbling, sliding and calendar windows. It stores each record once, in its pane, and fires a
 * closed window in key order, in slices between which records and markers pass. It has no timer per
 * key, and a checkpoint holds only the position of the firing.
 */
final class WindowOperator implements Operator {
  /** A window of one record takes two steps, so firing keeps up with such windows. */
  private static final int STEPS_PER_CALL = 2 * PaneBatch.CAPACITY;

  private static final String ZONE_SECTION = "zone-rules";
  private static final Window NO_WINDOW = new Window(StateTable.NO_NAMESPACE, Times.END);

  private final CurrentRecord current;
  private final TaskSignals signals;
  private final WindowBounds bounds;
  private final @Nullable ZoneRulesCheck zoneCheck;
  private final Panes panes;
  private final PaneTable[] tables;
  private final InputWatermarks watermarks;
  private final WindowFiring firing;
  private final @Nullable EarlyFiring early;
  private final KeyedEmitter functionContext;
  private final @Nullable Speculation speculation;
  private final StatePrefetcher prefetcher;
  private final PaneBatch batch;

  /** A lower bound on the panes with records. */
  private long firstPane;

  /** The earliest unfired window that may have records. */
  private Window nextWindow = NO_WINDOW;

  /** Null, or for {@code nextWindow}. */
  private @Nullable SpeculativeFiring speculative;

  /** Packing can move {@code nextWindow} before the watermark, which must not lower this. */
  private long outputTime = Times.UNKNOWN;

  WindowOperator(
      KeyedSetup setup,
      Windows.Aligned windows,
      List<StateSpec> states,
      Panes panes,
      Operation.@Nullable EarlyResults<Object, Object, Object> earlyResults,
      @Nullable Speculation speculation) {
    this.speculation = speculation;
    this.current = setup.context().record();
    this.signals = setup.context().signals();
    this.bounds = WindowBounds.createBounds(windows, setup.context().vertex());
    this.zoneCheck =
        ZoneRulesCheck.restoreCheck(
            windows, setup.context().vertex(), setup.context().restored(), ZONE_SECTION);
    this.batch = new PaneBatch(new PaneAssigner(bounds, zoneCheck));
    this.panes = panes;
    this.tables = panes.getTables().toArray(PaneTable[]::new);
    this.watermarks = new InputWatermarks(setup);
    functionContext = setup.createEmitter(states);
    this.firing =
        !(windows instanceof Windows.Sliding) && panes instanceof AccumulatorPanes accumulators
            ? new DrainingFiring(accumulators, functionContext)
            : new MergingFiring(setup, bounds, panes, functionContext);
    this.early =
        EarlyFiring.restoreFiring(setup, bounds, earlyResults, tables[0].unpacked, functionContext);
    this.prefetcher =
        new StatePrefetcher(
            setup.context(),
            windows,
            panes,
            functionContext,
            speculation == null ? 0 : speculation.leadMillis());
    findNextWindow();
  }

  /** Storing emits nothing, so it can continue while the output is blocked. */
  @Override
  public boolean acceptsInput(int port) {
    return !signals.isBlocked() || !firing.throttlesInput() || hasOnlyBackgroundWork();
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    batch.peekRecords(cursor);
    if (!batch.requestEntries(tables[port].unpacked)) {
      batch.releaseArray();
      return;
    }
    try {
      while (batch.selectGroup()) {
        if (early != null) {
          early.recordChanges(batch);
        }
        if (speculative != null && batch.getPane() == nextWindow.start()) {
          speculative.recordChanges(batch.entries.hashes, batch.entries.getCount());
        }
        panes.storeRecords(port, batch);
        if (batch.getPane() < firstPane) {
          findNextWindow();
        }
      }
    } catch (Throwable failure) {
      batch.skipToFailure(cursor);
      throw failure;
    }
    batch.skipRecords(cursor);
  }

  @Override
  public void advanceTime(int port, long time) {
    watermarks.advanceTime(port, time);
    prefetcher.advanceWatermark(watermarks.getMinimum(), nextWindow.start(), nextWindow.end());
    if (early != null) {
      early.advanceTime(time);
    }
  }

  @Override
  public boolean runPendingWork() {
    if (!isWindowClosed()) {
      return early != null && fireEarlyResults(early);
    }
    if (early != null) {
      early.closeCursor();
    }
    if (speculative == null || !speculative.releaseNext()) {
      fireWindows();
    }
    return true;
  }

  @Override
  public boolean runSpeculativeWork() {
    if (speculative == null
        && speculation != null
        && firstPane != StateTable.NO_NAMESPACE
        && watermarks.getMinimum()
            >= Times.subtractMillis(nextWindow.end(), speculation.leadMillis())
        && findPackedPort() < 0) {
      speculative = speculation.startFiring(nextWindow, watermarks.getMinimum(), functionContext);
    }
    return speculative != null && speculative.computeNext();
  }

  @Override
  public boolean hasDueWindows() {
    return isWindowClosed() || (early != null && early.hasDueResults());
  }

  /** Firing yields to records, unless the following window has closed too. */
  @Override
  public boolean hasOnlyBackgroundWork() {
    return watermarks.getMinimum() < bounds.findNextBound(nextWindow.end());
  }

  @Override
  public long getOutputTime() {
    long limit = firstPane == StateTable.NO_NAMESPACE ? Times.END : nextWindow.end() - 1;
    outputTime = Math.max(outputTime, Math.min(watermarks.getMinimum(), limit));
    return outputTime;
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    firing.writeSnapshot(snapshot);
    if (speculative != null) {
      speculative.closeCursor();
    }
    if (early != null) {
      early.writeSnapshot(snapshot);
    }
    if (zoneCheck != null) {
      zoneCheck.writeSnapshot(snapshot, ZONE_SECTION, getOutputTime());
    }
  }

  @Override
  public void close() {
    panes.releaseKey();
    discardSpeculation();
  }

  private void discardSpeculation() {
    if (speculative != null) {
      speculative.discardSegments(0);
      speculative = null;
    }
  }

  private boolean isWindowClosed() {
    return firstPane != StateTable.NO_NAMESPACE && watermarks.getMinimum() >= nextWindow.end();
  }

  /** A method of its own, so that the JIT compiler's profile has none of the idle calls. */
  private void fireWindows() {
    int stepCount = 0;
    do {
      current.setDerived(nextWindow.end() - 1, nextWindow.end() - 1);
      int packedPort = findPackedPort();
      if (!(packedPort < 0 ? firing.fireNext(nextWindow) : unpackEntry(packedPort))) {
        findNextWindow();
      }
    } while (++stepCount < STEPS_PER_CALL && isWindowClosed() && !signals.mustYield());
  }

  /** Returns true if there was any work. */
  private boolean fireEarlyResults(EarlyFiring early) {
    int stepCount = 0;
    while (early.hasDueResults()) {
      if (tables[0].getFirstPackedStart() >= early.getPaneLimit()) {
        early.fireNext(getOutputTime());
      } else {
        early.closeCursor();
        if (!unpackEntry(0)) {
          findNextWindow();
        }
      }
      if (++stepCount == STEPS_PER_CALL || signals.mustYield()) {
        break;
      }
    }
    return stepCount > 0;
  }

  /** Returns a port on which panes of the next window may be packed, or -1. */
  private int findPackedPort() {
    int port = tables.length - 1;
    while (port >= 0 && tables[port].getFirstPackedStart() >= nextWindow.end()) {
      port--;
    }
    return port;
  }

  private boolean unpackEntry(int port) {
    discardSpeculation();
    return tables[port].unpackEntry((pane, key, value) -> panes.storeEntry(port, pane, key, value));
  }

  private void findNextWindow() {
    firstPane = StateTable.NO_NAMESPACE;
    for (PaneTable table : tables) {
      firstPane = Math.min(firstPane, table.findFirstPane());
    }
    if (firstPane == StateTable.NO_NAMESPACE) {
      nextWindow = NO_WINDOW;
    } else {
      long start = firing.findWindowStart(firstPane);
      nextWindow = new Window(start, bounds.findWindowEnd(start));
    }
    if (speculative != null && !speculative.window.equals(nextWindow)) {
      discardSpeculation();
    }
  }
}
