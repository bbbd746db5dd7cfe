package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.record.Times;
import io.weir.state.keyed.StateTable;

/**
 * Downloads the state that a window function will read, once for each window. The tasks of an
 * operator start at different times, so that their reads do not delay checkpoint writes.
 */
final class StatePrefetcher {
  private static final long MAX_LEAD_MILLIS = 120_000;

  private final Panes panes;
  private final KeyedEmitter functionContext;

  /** The event time between the start of this task's download and the end of the window. */
  private final long leadMillis;

  private long prefetchedStart = StateTable.NO_NAMESPACE;

  /** The function can be called from {@code firingLeadMillis} before the end of a window on. */
  StatePrefetcher(
      OperatorContext context,
      Windows.Aligned windows,
      Panes panes,
      KeyedEmitter functionContext,
      long firingLeadMillis) {
    this.panes = panes;
    this.functionContext = functionContext;
    long maxLeadMillis =
        windows instanceof Windows.Fixed fixed
            ? Math.min(MAX_LEAD_MILLIS, fixed.slideMillis() / 2)
            : MAX_LEAD_MILLIS;
    this.leadMillis =
        firingLeadMillis
            + maxLeadMillis
            - maxLeadMillis * 7 / 8 * context.getTaskIndex() / context.vertex().parallelism();
  }

  /**
   * {@code start} and {@code end} are those of the earliest window with records, if there is one.
   */
  void advanceWatermark(long watermark, long start, long end) {
    if (start != prefetchedStart
        && start != StateTable.NO_NAMESPACE
        && watermark >= Times.subtractMillis(end, leadMillis)) {
      prefetchedStart = start;
      panes
          .getPrefetchNamespace(new Window(start, end))
          .ifPresent(functionContext::prefetchNamespace);
    }
  }
}
