package io.weir.runtime.pacing;

import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.VersionOrder;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the time between the fetches of a source, and the order of its partitions in a replay.
 */
public final class FetchRule {
  /** Output waits for a commit, so further fetches between two would barely reduce its delay. */
  private static final int FETCHES_PER_INTERVAL = 3;

  private static final long MAX_DIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int FETCHES_PER_DISTANCE = 4;
  private static final long MIN_WINDOWED_MILLIS = 20;
  private static final long MAX_WINDOWED_MILLIS = 100;

  /** Sinks store no record for another partition's time, so any lead would do. */
  private static final Duration SINK_LEAD = Duration.ofDays(1);

  private FetchRule() {}

  /** Returns the interval of a source with an edge that {@link EdgeDemand#needsMarker}. */
  public static Duration computeDirectInterval(long minIntervalNanos) {
    return Duration.ofNanos(Math.min(MAX_DIRECT_NANOS, minIntervalNanos / FETCHES_PER_INTERVAL));
  }

  /**
   * Returns the interval of a source that feeds only aligned windows, whose output waits only for
   * the fetch that closes one. The task's time trails the log, so it takes a share of the distance.
   * That also applies after a close: a join releases the other input's closing records only once
   * the versions have passed them.
   */
  public static Duration computeWindowedInterval(long closeDistanceMillis) {
    return Duration.ofMillis(
        Math.clamp(
            closeDistanceMillis / FETCHES_PER_DISTANCE, MIN_WINDOWED_MILLIS, MAX_WINDOWED_MILLIS));
  }

  /**
   * Returns the log time by which one partition may lead in the replay of the source at {@code
   * vertexIndex}. An aggregation of aligned windows combines the records of such a run, and opens
   * no further pane for half of one. Other operators and sorters could have to store the records.
   */
  public static Duration computePartitionLead(PhysicalGraph graph, int vertexIndex) {
    Set<String> sortedNames = VersionOrder.findSortedOperators(graph);
    return graph.getEdges().stream()
        .filter(edge -> edge.sourceVertex() == vertexIndex)
        .map(PhysicalGraph.Edge::consumer)
        .map(node -> sortedNames.contains(node.name()) ? Duration.ZERO : getLead(node.operation()))
        .min(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  private static Duration getLead(Operation consumer) {
    return switch (consumer) {
      case Operation.Write<?> _ -> SINK_LEAD;
      case Operation.AggregateWindows<?, ?, ?> aggregate ->
          getPaneLength(aggregate.windows()).dividedBy(2);
      default -> Duration.ZERO;
    };
  }

  private static Duration getPaneLength(Windows windows) {
    return switch (windows) {
      case Windows.Fixed fixed -> Duration.ofMillis(fixed.paneMillis());
      case Windows.Calendar calendar -> calendar.unit().getDuration();
      case Windows.Session _ -> Duration.ZERO;
    };
  }
}
