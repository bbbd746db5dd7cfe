package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.io.ByteReader;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;

/**
 * Fires a window that is one pane of accumulators by polling its entries. The keyed store holds the
 * position, and knows that the pane is not worth a flush.
 */
final class DrainingFiring implements WindowFiring {
  private final AccumulatorPanes panes;
  private final StateTable table;
  private final KeyedEmitter functionContext;
  private final StateKey key = new StateKey();
  private final ByteReader value = new ByteReader();

  DrainingFiring(AccumulatorPanes panes, KeyedEmitter functionContext) {
    this.panes = panes;
    this.table = panes.getTables().getFirst().unpacked;
    this.functionContext = functionContext;
  }

  @Override
  public long findWindowStart(long pane) {
    return pane;
  }

  @Override
  public boolean fireNext(Window window) {
    if (!table.pollEntry(window.start(), key, value)) {
      key.wrapRange(0, new byte[0], 0, 0);
      ScratchBuffers.releaseArray(value);
      return false;
    }
    functionContext.setKey(key);
    panes.fireEntry(window, value, functionContext);
    return true;
  }

  @Override
  public boolean throttlesInput() {
    return false;
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {}
}
