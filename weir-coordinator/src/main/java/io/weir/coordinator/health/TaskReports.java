package io.weir.coordinator.health;

import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.AttemptReport.WaitingRecordReport;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import io.weir.protocol.net.NodeAddress;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the latest reports of an attempt say about its sources and sinks. */
public record TaskReports(JobPlan plan, List<@Nullable AttemptReport> reports) {
  public long sumUnpublishedBytes() {
    return streamSinks().mapToLong(AttemptReport.TaskReport::bufferedBytes).sum();
  }

  /** Describes a task that retries a call, or returns null. */
  public @Nullable String findStall() {
    return describeFirstStall(streamTasks());
  }

  /** Returns those of the placement's {@code members} on which a task retries a call. */
  public Set<NodeAddress> listStalledWorkers(List<NodeAddress> members) {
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
  public @Nullable String findPublicationStall() {
    return describeFirstStall(streamSinks().filter(task -> task.bufferedBytes() > 0));
  }

  /** Describes a misdated record or a full buffer that delays the output, or returns null. */
  public @Nullable String findWait(String jobName) {
    return Stream.concat(
            Stream.ofNullable(findMisdatedRecord(jobName)),
            streamTasks().flatMap(task -> Stream.ofNullable(task.fullBuffer())))
        .findFirst()
        .orElse(null);
  }

  /**
   * Describes a record that blocks ordered output and is far ahead of its own partition, with the
   * repair, or returns null. A record of an accepted time is never ahead of its partition.
   */
  private @Nullable String findMisdatedRecord(String jobName) {
    return streamTasks()
        .map(AttemptReport.TaskReport::waitingRecord)
        .filter(Objects::nonNull)
        // Limits the search of the partitions to one record per join.
        .collect(
            Collectors.toMap(
                WaitingRecordReport::joinId,
                record -> record,
                BinaryOperator.maxBy(Comparator.comparingLong(WaitingRecordReport::logTime)),
                TreeMap::new))
        .values()
        .stream()
        .filter(this::isFarAheadOfPartition)
        .map(record -> describeMisdatedRecord(record, jobName))
        .findFirst()
        .orElse(null);
  }

  private boolean isFarAheadOfPartition(WaitingRecordReport record) {
    return streamTasks()
        .filter(task -> getVertex(task).id().equals(record.sourceId()))
        .flatMap(task -> task.partitions().stream())
        .filter(partition -> partition.partition() == record.partition())
        .anyMatch(
            partition ->
                partition.logTime() != Long.MIN_VALUE
                    && record.isFarAheadOf(partition.logTime())
                    && record.logTime() - partition.logTime() > partition.maxLeadMillis());
  }

  private static String describeMisdatedRecord(WaitingRecordReport record, String jobName) {
    return "ordered output waits in operator %s for the record at source=%s partition=%d offset=%d, whose time=%s is far ahead of its partition. If it is misdated, run `%s --partition %d --offset %d`"
        .formatted(
            record.joinId(),
            record.sourceId(),
            record.partition(),
            record.offset(),
            Instant.ofEpochMilli(record.logTime()),
            Repair.Action.RESET_TIME.formatCommand(jobName, record.sourceId()),
            record.partition(),
            record.offset());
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

  public Stream<AttemptReport.TaskReport> streamTasks() {
    return reports.stream().filter(Objects::nonNull).flatMap(report -> report.tasks().stream());
  }

  public JobPlan.Vertex getVertex(AttemptReport.TaskReport task) {
    return plan.vertices().get(task.vertexIndex());
  }
}
