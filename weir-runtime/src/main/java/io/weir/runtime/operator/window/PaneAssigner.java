package io.weir.runtime.operator.window;

import io.weir.runtime.record.Times;
import io.weir.state.keyed.StateTable;

/** Rounds timestamps down to the start of their pane, which is a valid namespace. */
public final class PaneAssigner {
  private final long paneMillis;

  /** The bounds of the last pane, which spare most records a division. */
  private long start;

  private long end;

  public PaneAssigner(long paneMillis) {
    this.paneMillis = paneMillis;
  }

  public long findPane(long timestamp) {
    if (timestamp < start || timestamp >= end) {
      long validTimestamp = Math.min(timestamp, StateTable.NO_NAMESPACE - 1);
      start = Times.subtractMillis(validTimestamp, Math.floorMod(validTimestamp, paneMillis));
      end = Times.addMillis(start, paneMillis);
    }
    return start;
  }
}
