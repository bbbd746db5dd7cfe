package io.weir.runtime.pacing;

import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the time between the fetches of a source, and the order of its partitions in a replay.
 */
public final class FetchRule {
  /** Output waits for a commit, so further fetches between two would barely reduce its delay. */
  private static final int FETCHES_PER_INTERVAL = 3;

  private static final long MAX_DIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MIN_WINDOWED_MILLIS = 20;
  private static final long MAX_WINDOWED_MILLIS = 100;

  private FetchRule() {}

  /** Returns the interval of a source with an edge that {@link EdgeDemand#needsMarker}. */
  public static Duration computeDirectInterval(long minIntervalNanos) {
    return Duration.ofNanos(Math.min(MAX_DIRECT_NANOS, minIntervalNanos / FETCHES_PER_INTERVAL));
  }

  /**
   * Returns the interval of a source that feeds only aligned windows, whose output waits only for
   * the fetch that closes one. The task's time trails the log, so it takes half of the distance.
   */
  public static Duration computeWindowedInterval(long millisUntilClose) {
    return Duration.ofMillis(
        Math.clamp(millisUntilClose / 2, MIN_WINDOWED_MILLIS, MAX_WINDOWED_MILLIS));
  }

  /**
   * Returns the log time by which one partition may lead in the replay of a source task whose edges
   * end at {@code consumers}. An aggregation of aligned windows combines the records of such a run,
   * and opens no further pane for half of one. Other operators could have to store the records.
   */
  public static Duration computePartitionLead(List<Operation> consumers) {
    return consumers.stream()
        .filter(consumer -> !(consumer instanceof Operation.Write))
        .map(consumer -> getCombinedPaneLength(consumer).dividedBy(2))
        .min(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  private static Duration getCombinedPaneLength(Operation consumer) {
    if (!(consumer instanceof Operation.AggregateWindows<?, ?, ?> aggregate)) {
      return Duration.ZERO;
    }
    return switch (aggregate.windows()) {
      case Windows.Fixed fixed -> Duration.ofMillis(fixed.paneMillis());
      case Windows.Calendar calendar -> calendar.unit().getDuration();
      case Windows.Session _ -> Duration.ZERO;
    };
  }
}
