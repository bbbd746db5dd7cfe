package io.weir.runtime.pacing;

import io.weir.api.Windows;
import io.weir.api.graph.Operation;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.Times;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When the consumers of an edge need what it carries.
 *
 * @param needsMarker true if a record can become output, or must be reordered, before it has passed
 *     an aligned window
 * @param closeSchedules those of the nearest aligned windows
 */
public record EdgeDemand(boolean needsMarker, Set<CloseSchedule> closeSchedules) {
  /**
   * Each window has results when the log time is {@code delayMillis} past its end.
   *
   * @param leadMillis how much earlier their speculation starts, or 0
   */
  public record CloseSchedule(WindowBounds bounds, long delayMillis, long leadMillis) {
    public CloseSchedule(WindowBounds bounds, long delayMillis) {
      this(bounds, delayMillis, 0);
    }

    private long findCloseAfter(long time) {
      if (time == Times.END) {
        return Times.END;
      }
      long start = bounds.findFirstWindowStart(Times.subtractMillis(time, delayMillis));
      return Times.addMillis(bounds.findWindowEnd(start), delayMillis);
    }
  }

  /** Follows each path from the edge {@code edgeIndex} to its first aligned window or its sink. */
  public static EdgeDemand analyzeEdge(PhysicalGraph graph, int edgeIndex) {
    boolean needsMarker = false;
    var schedules = new HashSet<CloseSchedule>();
    var visitedVertices = new BitSet();
    var edges = new ArrayDeque<>(List.of(graph.getEdges().get(edgeIndex)));
    while (!edges.isEmpty()) {
      PhysicalGraph.Edge edge = edges.remove();
      Operation operation = edge.consumer().operation();
      Windows.Aligned windows = findAlignedWindows(operation);
      needsMarker |=
          operation instanceof Operation.Write
              || graph.carriesStamps(edge)
              || graph.carriesFrontier(edge);
      if (windows != null) {
        long latenessMillis =
            graph.getInputProperties(edge.consumer(), edge.input().port()).latenessMillis();
        WindowBounds bounds = WindowBounds.createBounds(windows, ZoneId::getRules);
        long leadMillis =
            operation instanceof Operation.AggregateWindows<?, ?, ?> aggregate
                ? aggregate.getSpeculationLeadMillis(latenessMillis)
                : 0;
        schedules.add(new CloseSchedule(bounds, latenessMillis, leadMillis));
        if (operation instanceof Operation.AggregateWindows<?, ?, ?> aggregate
            && aggregate.early() != null) {
          schedules.add(new CloseSchedule(bounds, aggregate.early().delayMillis()));
        }
      } else if (!visitedVertices.get(edge.targetVertex())) {
        visitedVertices.set(edge.targetVertex());
        graph.getEdges().stream()
            .filter(next -> next.sourceVertex() == edge.targetVertex())
            .forEach(edges::add);
      }
    }
    return new EdgeDemand(needsMarker, schedules);
  }

  /** Returns the first log time after {@code time} that closes a window, or {@link Times#END}. */
  long findCloseAfter(long time) {
    long closeTime = Times.END;
    for (CloseSchedule schedule : closeSchedules) {
      closeTime = Math.min(closeTime, schedule.findCloseAfter(time));
    }
    return closeTime;
  }

  /** Returns the first log time after {@code time} that starts a lead, or {@link Times#END}. */
  long findLeadAfter(long time) {
    return closeSchedules.stream()
        .filter(schedule -> schedule.leadMillis() > 0)
        .map(
            schedule ->
                new CloseSchedule(
                    schedule.bounds(), schedule.delayMillis() - schedule.leadMillis()))
        .mapToLong(schedule -> schedule.findCloseAfter(time))
        .min()
        .orElse(Times.END);
  }

  /** Returns null unless {@code operation} has aligned windows. */
  public static Windows.@Nullable Aligned findAlignedWindows(Operation operation) {
    return switch (operation) {
      case Operation.AggregateWindows<?, ?, ?> aggregate
          when aggregate.windows() instanceof Windows.Aligned aligned ->
          aligned;
      case Operation.GroupWindows<?, ?, ?, ?> group -> group.windows();
      case Operation.JoinWindows<?, ?, ?> join -> join.windows();
      default -> null;
    };
  }
}
