package io.weir.http.status;

import io.weir.protocol.job.AttemptReport.PartitionReport;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the input partition that holds back a job's event time. */
final class WatermarkSearch {
  /** Smaller differences between partitions are ordinary. */
  private static final long MIN_LAG_MILLIS = 5000;

  private static final long MIN_SILENCE_MILLIS = 5000;

  /** Leaves room for a producer's start and for a usual idle timeout. */
  private static final long STALL_SILENCE_MILLIS = 30_000;

  private record Candidate(TaskStatus task, PartitionReport partition) {}

  private WatermarkSearch() {}

  /**
   * Returns the unfinished partition with the oldest log time if it is well behind the newest, or
   * has an undecided jump. {@code tasks} is indexed by vertex, then by task.
   */
  static JobStatus.@Nullable WatermarkHolder findHolder(
      JobPlan plan, List<List<TaskStatus>> tasks) {
    List<Candidate> candidates =
        IntStream.range(0, tasks.size())
            .filter(vertexIndex -> affectsEventTime(plan, vertexIndex))
            .mapToObj(tasks::get)
            .flatMap(List::stream)
            .filter(TaskStatus::reporting)
            .flatMap(
                task ->
                    task.partitions().stream()
                        .filter(partition -> partition.logTime() != Long.MAX_VALUE)
                        .map(partition -> new Candidate(task, partition)))
            .sorted(
                Comparator.comparing(
                    Candidate::partition,
                    Comparator.comparingLong(PartitionReport::logTime)
                        .thenComparingLong(PartitionReport::jumpTime)))
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    Candidate oldest = candidates.getFirst();
    PartitionReport partition = oldest.partition();
    boolean silent = partition.silenceMillis() >= MIN_SILENCE_MILLIS;
    Long lagMillis =
        partition.logTime() == Long.MIN_VALUE
            ? null
            : candidates.getLast().partition().logTime() - partition.logTime();
    boolean hasJump = partition.jumpTime() != Long.MAX_VALUE;
    boolean isBehind =
        lagMillis == null
            ? silent && candidates.getLast().partition().logTime() != Long.MIN_VALUE
            : lagMillis >= MIN_LAG_MILLIS;
    if (!hasJump && !isBehind) {
      return null;
    }
    String reason =
        hasJump
            ? "its jump to time=%s is undecided until further records confirm it. If too few will follow in a row, as in a short log or beside a stopped clock, declare withMaxJump or withoutJumpConfirmation"
                .formatted(Instant.ofEpochMilli(partition.jumpTime()))
            : lagMillis == null
                ? "it has had no record"
                : "it is "
                    + Units.formatMillis(lagMillis)
                    + " behind the newest partition"
                    + (silent
                        ? " and has not advanced for "
                            + Units.formatMillis(partition.silenceMillis())
                        : "");
    String source = plan.vertices().get(oldest.task().vertexIndex()).id();
    return new JobStatus.WatermarkHolder(
        source,
        partition.partition(),
        oldest.task().worker(),
        lagMillis,
        partition.silenceMillis(),
        "partition %d of %s on %s holds the watermark: %s"
            .formatted(partition.partition(), source, oldest.task().worker(), reason));
  }

  /** Returns a cause if an operator waits for a {@code holder} that has no log time. */
  static @Nullable String findStallCause(JobPlan plan, JobStatus.@Nullable WatermarkHolder holder) {
    if (holder == null
        || holder.lagMillis() != null
        || holder.silenceMillis() < STALL_SILENCE_MILLIS) {
      return null;
    }
    return plan.operators().stream()
        .filter(
            operator ->
                operator instanceof OperatorDescription.Keyed keyed
                    && keyed.usesEventTime()
                    && keyed.ports().stream()
                        .anyMatch(port -> port.upstreamIds().contains(holder.source())))
        .map(operator -> "operator " + operator.id() + " waits, since " + holder.description())
        .findFirst()
        .orElse(null);
  }

  /**
   * No operator waits for the event time of a source that feeds only sinks and has no broadcast
   * join.
   */
  private static boolean affectsEventTime(JobPlan plan, int vertexIndex) {
    return plan.edges().stream()
        .anyMatch(
            edge ->
                plan.vertices().get(edge.targetVertex()).kind() != JobPlan.VertexKind.SINK
                    && (edge.sourceVertex() == vertexIndex || edge.targetVertex() == vertexIndex));
  }
}
