package io.weir.runtime.operator.window;

import io.weir.runtime.plan.WindowBounds;
import io.weir.state.keyed.StateTable;
import org.jspecify.annotations.Nullable;

/** Rounds timestamps down to the start of their pane, which is a valid namespace. */
public final class PaneAssigner {
  private final WindowBounds bounds;
  private final @Nullable ZoneRulesCheck zoneCheck;

  /** The bounds of the last pane, which spare most records a division. */
  private long start;

  private long end;

  public PaneAssigner(long paneMillis) {
    this(WindowBounds.createTumblingBounds(paneMillis), null);
  }

  public PaneAssigner(WindowBounds bounds, @Nullable ZoneRulesCheck zoneCheck) {
    this.bounds = bounds;
    this.zoneCheck = zoneCheck;
  }

  public long findPane(long timestamp) {
    if (timestamp < start || timestamp >= end) {
      selectPane(Math.min(timestamp, StateTable.NO_NAMESPACE - 1));
    }
    return start;
  }

  public long findPaneEnd(long pane) {
    return bounds.findPaneEnd(pane);
  }

  private void selectPane(long timestamp) {
    long paneStart = bounds.findPaneStart(timestamp);
    long paneEnd = bounds.findPaneEnd(paneStart);
    if (zoneCheck != null) {
      zoneCheck.checkWindow(timestamp, paneStart, paneEnd);
    }
    start = paneStart;
    end = paneEnd;
  }
}
