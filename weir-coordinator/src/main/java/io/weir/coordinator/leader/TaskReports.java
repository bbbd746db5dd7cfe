package io.weir.coordinator.leader;

import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the latest reports of an attempt say about its sources and sinks. */
record TaskReports(JobPlan plan, List<@Nullable AttemptReport> reports) {
  long sumUnpublishedBytes() {
    return streamSinks().mapToLong(AttemptReport.TaskReport::bufferedBytes).sum();
  }

  /** Describes a task that retries a call, or returns null. */
  @Nullable String findStall() {
    return describeFirstStall(streamTasks());
  }

  /** Returns those of the placement's {@code members} on which a task retries a call. */
  Set<NodeAddress> listStalledWorkers(List<NodeAddress> members) {
    var stalled = new HashSet<NodeAddress>();
    for (int index = 0; index < members.size(); index++) {
      AttemptReport report = reports.get(index);
      if (report != null && report.tasks().stream().anyMatch(task -> task.stallCause() != null)) {
        stalled.add(members.get(index));
      }
    }
    return stalled;
  }

  /** Describes a sink that has output and fails to publish it, or returns null. */
  @Nullable String findPublicationStall() {
    return describeFirstStall(streamSinks().filter(task -> task.bufferedBytes() > 0));
  }

  private @Nullable String describeFirstStall(Stream<AttemptReport.TaskReport> tasks) {
    return tasks
        .filter(task -> task.stallCause() != null)
        .map(
            task ->
                "task %d of operator %s retries after %s"
                    .formatted(task.taskIndex(), getVertex(task).id(), task.stallCause()))
        .findFirst()
        .orElse(null);
  }

  private Stream<AttemptReport.TaskReport> streamSinks() {
    return streamTasks().filter(task -> getVertex(task).kind() == JobPlan.VertexKind.SINK);
  }

  Stream<AttemptReport.TaskReport> streamTasks() {
    return reports.stream().filter(Objects::nonNull).flatMap(report -> report.tasks().stream());
  }

  JobPlan.Vertex getVertex(AttemptReport.TaskReport task) {
    return plan.vertices().get(task.vertexIndex());
  }
}
