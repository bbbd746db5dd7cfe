package io.weir.runtime.task;

import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.Marker;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which markers wake an idle task. A sink forwards none, so it can do nothing for a
 * checkpoint before its last one. Thread-safe.
 */
public final class MarkerCounter {
  private final int markersPerWakeUp;
  private final AtomicLong markerCount = new AtomicLong();

  MarkerCounter(int markersPerWakeUp) {
    this.markersPerWakeUp = markersPerWakeUp;
  }

  public static MarkerCounter createForVertex(JobPlan plan, int vertexIndex) {
    return new MarkerCounter(
        plan.vertices().get(vertexIndex).kind() == JobPlan.VertexKind.SINK
            ? plan.edges().stream()
                .filter(edge -> edge.targetVertex() == vertexIndex)
                .mapToInt(edge -> plan.vertices().get(edge.sourceVertex()).parallelism())
                .sum()
            : 1);
  }

  /** Takes a marker that has been queued. Returns true if the task must read it at once. */
  boolean countMarker(Marker marker) {
    return markerCount.incrementAndGet() % markersPerWakeUp == 0 || marker.requiresEmptyChannels();
  }
}
