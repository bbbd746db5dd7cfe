package io.weir.nexmark.flink;

import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Query;
import org.apache.flink.streaming.api.windowing.triggers.Trigger;
import org.apache.flink.streaming.api.windowing.triggers.TriggerResult;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/** Fires soon after a window's end, for each later element, and when the watermark closes it. */
final class EarlyTrigger extends Trigger<Object, TimeWindow> {
  private static final long serialVersionUID = 1;
  private static final long LEAD_MILLIS = Query.LATENESS.minus(Metering.EARLY_DELAY).toMillis();

  @Override
  public TriggerResult onElement(Object element, long timestamp, TimeWindow window, TriggerContext context) {
    // The operator's cleanup timer at the window's last millisecond causes the final firing.
    long earlyTime = window.maxTimestamp() - LEAD_MILLIS;
    if (context.getCurrentWatermark() >= earlyTime) {
      return TriggerResult.FIRE;
    }
    context.registerEventTimeTimer(earlyTime);
    return TriggerResult.CONTINUE;
  }

  @Override
  public TriggerResult onEventTime(long time, TimeWindow window, TriggerContext context) {
    return time == window.maxTimestamp() || context.getCurrentWatermark() < window.maxTimestamp()
        ? TriggerResult.FIRE
        : TriggerResult.CONTINUE;
  }

  @Override
  public TriggerResult onProcessingTime(long time, TimeWindow window, TriggerContext context) {
    return TriggerResult.CONTINUE;
  }

  @Override
  public void clear(TimeWindow window, TriggerContext context) {}
}
