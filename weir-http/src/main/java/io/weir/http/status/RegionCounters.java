package io.weir.http.status;

import io.weir.api.graph.MetricValue;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport.TaskReport;
import io.weir.protocol.job.JobPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Sums the increases of a region's tasks, so that no total falls at a rollback or while a worker is
 * silent. Not thread-safe.
 */
final class RegionCounters {
  private final Map<String, Long> recordCountsByVertexId = new HashMap<>();
  private final Map<String, Map<String, Long>> rejectCountsByVertexId = new HashMap<>();
  private final Map<String, MetricValue> metricsByName = new TreeMap<>();
  private long restartCount;
  private int lastFailedAttempt;

  /** Counts the failures that earlier calls did not have, or skips them unless {@code counting}. */
  void addFailures(List<RegionRecord.Failure> failures, boolean counting) {
    for (RegionRecord.Failure failure : failures) {
      if (failure.attempt() > lastFailedAttempt) {
        lastFailedAttempt = failure.attempt();
        restartCount += counting ? 1 : 0;
      }
    }
  }

  /** {@code previous} and {@code report} are successive reports of one task in one attempt. */
  void addIncrease(String vertexId, TaskReport previous, TaskReport report) {
    recordCountsByVertexId.merge(vertexId, report.recordsIn() - previous.recordsIn(), Long::sum);
    report
        .rejectCounts()
        .forEach(
            (reason, count) ->
                rejectCountsByVertexId
                    .computeIfAbsent(vertexId, _ -> new TreeMap<>())
                    .merge(
                        reason,
                        count - previous.rejectCounts().getOrDefault(reason, 0L),
                        Long::sum));
    // The first task reports every declared metric, and an update may have removed some.
    if (report.vertexIndex() == 0 && report.taskIndex() == 0) {
      metricsByName.keySet().retainAll(report.metrics().stream().map(MetricValue::name).toList());
    }
    Map<String, MetricValue> previousByName =
        previous.metrics().stream().collect(Collectors.toMap(MetricValue::name, value -> value));
    for (MetricValue value : report.metrics()) {
      MetricValue earlier = previousByName.get(value.name());
      metricsByName.merge(
          value.name(),
          earlier == null ? value : value.subtractValue(earlier),
          MetricValue::addValue);
    }
  }

  JobSnapshot.Counters createSnapshot(JobPlan plan) {
    List<String> vertexIds = plan.vertices().stream().map(JobPlan.Vertex::id).toList();
    return new JobSnapshot.Counters(
        restartCount,
        vertexIds.stream().map(id -> recordCountsByVertexId.getOrDefault(id, 0L)).toList(),
        vertexIds.stream()
            .map(id -> Map.copyOf(rejectCountsByVertexId.getOrDefault(id, Map.of())))
            .toList(),
        List.copyOf(metricsByName.values()));
  }
}
