package io.weir.nexmark.flink;

import io.weir.nexmark.model.Query;
import java.util.Collection;
import java.util.List;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/**
 * Session windows of {@link Totals}, whose timestamp is that of their first record. Flink also merges
 * adjacent windows, so these are one millisecond shorter than the gap.
 */
final class PartialSessions extends EventTimeSessionWindows {
  private static final long serialVersionUID = 1;

  /**
   * Never equals a merged window. Flink 2.2 loses the state of a merged window if a new window has
   * the same bounds, which windows of varying length make possible.
   */
  private static final class UnmergedWindow extends TimeWindow {
    UnmergedWindow(long start, long end) {
      super(start, end);
    }
  }

  PartialSessions() {
    super(Query.SESSION_GAP.toMillis() - 1);
  }

  @Override
  public Collection<TimeWindow> assignWindows(
      Object element, long timestamp, WindowAssignerContext context) {
    return List.of(new UnmergedWindow(timestamp, ((Totals) element).lastTimestamp() + sessionTimeout));
  }
}
