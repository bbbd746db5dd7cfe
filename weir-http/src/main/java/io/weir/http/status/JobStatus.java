package io.weir.http.status;

import static java.util.Objects.requireNonNullElse;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobPlan;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The status document of a job. Its size does not depend on the task count, and it has no secrets.
 *
 * @param stallCause why a job that should be running, or one of its sinks, makes no progress
 * @param commitAgeMillis null if it is unknown, or the job should not be running
 * @param outputAgeMillis the time since the last visible output, or {@code outputDelayMillis} if
 *     that is longer; null if it is unknown, or the job has ended
 * @param outputDelayMillis the longest present wait of unread input, for a commit or for a
 *     publication. In a stalled or stopped job, it counts from the last visible output. Null if it
 *     is unknown, or the job has ended.
 * @param reporting true if all sources have recent reports. The rate omits the other tasks.
 * @param sourceLag unread offsets over all sources, or null if that is unknown
 * @param watermarkLagMillis that of the vertex with the oldest known watermark; null if a partition
 *     without any record holds it
 * @param regions the main one first
 * @param vertices those of all regions; the id of a further copy starts with its region and a slash
 * @param errors newest first
 * @param repairs newest first
 */
public record JobStatus(
    String id,
    String name,
    State state,
    @Nullable String stallCause,
    int attempt,
    long committedCheckpoint,
    @Nullable Long commitAgeMillis,
    @Nullable Long outputAgeMillis,
    @Nullable Long outputDelayMillis,
    int workerCount,
    int taskCount,
    boolean reporting,
    double recordsPerSecond,
    @Nullable Long sourceLag,
    @Nullable Long watermarkLagMillis,
    @Nullable Bottleneck bottleneck,
    @Nullable WatermarkHolder watermarkHolder,
    Map<String, String> parameters,
    List<Region> regions,
    List<Vertex> vertices,
    List<Edge> edges,
    List<Failure> errors,
    List<Repair> repairs) {
  /**
   * Returns this status with empty parameters, regions, vertices, edges, errors and repairs, for a
   * list of jobs.
   */
  public JobStatus omitDetails() {
    return new JobStatus(
        id,
        name,
        state,
        stallCause,
        attempt,
        committedCheckpoint,
        commitAgeMillis,
        outputAgeMillis,
        outputDelayMillis,
        workerCount,
        taskCount,
        reporting,
        recordsPerSecond,
        sourceLag,
        watermarkLagMillis,
        bottleneck,
        watermarkHolder,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * Returns how long output has waited for event time: what a partition holds back, or the
   * watermark lag while there is input. It is 0 for an idle job, whose watermark lag grows. It is
   * null while the sources do not report, or cannot tell whether there is input.
   */
  public @Nullable Long computeEventTimeDelayMillis() {
    if (!reporting || (recordsPerSecond == 0 && sourceLag == null)) {
      return null;
    }
    long heldMillis =
        watermarkHolder == null
            ? 0
            : requireNonNullElse(watermarkHolder.lagMillis(), watermarkHolder.silenceMillis());
    boolean hasInput = recordsPerSecond > 0 || requireNonNullElse(sourceLag, 0L) > 0;
    return Math.max(heldMillis, hasInput ? requireNonNullElse(watermarkLagMillis, 0L) : 0);
  }

  /** Returns null if the lag of any source is unknown. */
  static @Nullable Long sumSourceLags(Collection<Vertex> sources) {
    long sum = 0;
    for (Vertex source : sources) {
      if (source.sourceLag() == null) {
        return null;
      }
      sum += source.sourceLag();
    }
    return sum;
  }

  /** The observed state. {@code RUNNING} means that every task of the current attempt runs. */
  public enum State {
    STARTING,
    RUNNING,
    RESTARTING,
    STOPPED,
    FINISHED,
    CANCELLED;

    /** Returns true if the job should be running. */
    public boolean isDeployed() {
      return this == STARTING || this == RUNNING || this == RESTARTING;
    }
  }

  /**
   * One region, with the ids of its workers and vertices.
   *
   * @param recentFailureCount its failed attempts in the last 10 minutes, up to 8
   * @param standbys the workers that are prepared to replace one of {@code workers}
   * @param missingCores the cores that it lacks to keep up with its input, where no move would help
   */
  public record Region(
      String name,
      State state,
      int attempt,
      long committedCheckpoint,
      @Nullable Long commitAgeMillis,
      @Nullable Long sourceLag,
      int recentFailureCount,
      int missingCores,
      List<String> workers,
      List<String> standbys,
      List<String> vertices) {}

  /**
   * The totals of a vertex's tasks.
   *
   * @param reporting false unless all tasks have recent reports; the figures are then incomplete
   * @param busyRatio the maximum over the tasks
   * @param backpressuredRatio the maximum over the tasks
   * @param watermarkLagMillis the wall clock minus the oldest watermark; null if that is unknown or
   *     the input has ended, or has no times
   * @param sourceLag null while a task has no recent report, or cannot read its input
   * @param stalled true if one of its tasks has a stall cause
   */
  public record Vertex(
      String id,
      JobPlan.VertexKind kind,
      int parallelism,
      List<String> operatorNames,
      boolean reporting,
      long recordCount,
      double recordsPerSecond,
      double busyRatio,
      double backpressuredRatio,
      @Nullable Long watermarkLagMillis,
      @Nullable Long sourceLag,
      long stateBytes,
      long bufferedBytes,
      boolean stalled) {}

  /**
   * The totals of an edge's channels.
   *
   * @param blocked true if a task often waits for credit on it
   * @param fullestChannel null without a recent report
   */
  public record Edge(
      String name,
      int sourceVertex,
      int targetVertex,
      JobPlan.Routing routing,
      List<String> transports,
      double recordsPerSecond,
      double bytesPerSecond,
      long usedCreditBytes,
      long creditBytes,
      boolean blocked,
      @Nullable Channel fullestChannel) {}

  /** The channel between two tasks, and the share of its credit that is in use. */
  public record Channel(int sourceTask, int targetTask, double creditRatio) {}

  /**
   * The task that limits the job's throughput.
   *
   * @param description one sentence for display
   */
  public record Bottleneck(
      String vertex,
      List<String> operatorNames,
      int taskIndex,
      String worker,
      double busyRatio,
      String description) {}

  /**
   * The input partition that holds back event time.
   *
   * @param lagMillis its log time's distance from that of the newest partition; null if it has
   *     never had a record
   * @param silenceMillis the time since its last record
   * @param description one sentence for display
   */
  public record WatermarkHolder(
      String source,
      int partition,
      String worker,
      @Nullable Long lagMillis,
      long silenceMillis,
      String description) {
    /** Returns true if {@code holder} has never had a record, so that there is no watermark. */
    static boolean preventsWatermark(@Nullable WatermarkHolder holder) {
      return holder != null && holder.lagMillis() == null;
    }
  }

  /** Why an attempt ended. The last three components are empty if they do not apply. */
  public record Failure(
      int attempt,
      long epochMillis,
      String message,
      boolean causedByJob,
      String operator,
      String inputPosition,
      String stackTrace) {}

  /** A requested repair. {@code reason} is that of a refusal, or empty. */
  public record Repair(
      int id, long epochMillis, String command, RegionRecord.RepairState state, String reason) {
    public static Repair describeEntry(RegionRecord.RepairEntry entry, String jobName) {
      return new Repair(
          entry.repair().id(),
          entry.epochMillis(),
          entry.repair().formatCommand(jobName),
          entry.state(),
          entry.reason());
    }

    Repair mergeWith(Repair other) {
      RegionRecord.RepairResult merged =
          new RegionRecord.RepairResult(state, reason)
              .mergeWith(new RegionRecord.RepairResult(other.state, other.reason));
      return new Repair(id, epochMillis, command, merged.state(), merged.reason());
    }
  }
}
