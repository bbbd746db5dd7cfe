package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.graph.Operation;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an aggregation that may compute a window's results before its close.
 *
 * @param leadMillis from the watermark at which that starts to the window's end
 */
record Speculation(
    KeyedSetup setup, AccumulatorPanes panes, OutputCapture.Edges edges, long leadMillis) {
  /** Returns null unless the function and its task permit speculation. */
  static @Nullable Speculation createSpeculation(
      KeyedSetup setup,
      Operation.AggregateWindows<?, ?, ?> operation,
      AccumulatorPanes panes,
      OutputCapture.@Nullable Edges edges) {
    long leadMillis = operation.getSpeculationLeadMillis(setup.latenessMillis().getFirst());
    return leadMillis == 0 || edges == null
        ? null
        : new Speculation(setup, panes, edges, leadMillis);
  }

  SpeculativeFiring startFiring(Window window, long watermark, KeyedEmitter functionContext) {
    return new SpeculativeFiring(
        setup, window, window.end() - watermark, panes, functionContext, edges);
  }
}
