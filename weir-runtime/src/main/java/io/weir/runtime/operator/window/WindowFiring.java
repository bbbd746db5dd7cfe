package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.runtime.snapshot.SnapshotWriter;

/** How a {@link WindowOperator} reads the panes of a closed window, and keeps its position. */
sealed interface WindowFiring permits DrainingFiring, MergingFiring {
  /** Returns the start of the earliest unfired window that contains {@code pane} or a later one. */
  long findWindowStart(long pane);

  /** Makes at most one call of the window function. Returns false once the window has fired. */
  boolean fireNext(Window window);

  /** Returns true if firing costs a multiple of storing, so that input must wait once it lags. */
  boolean throttlesInput();

  void writeSnapshot(SnapshotWriter snapshot);
}
