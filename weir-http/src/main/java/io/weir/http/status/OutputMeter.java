package io.weir.http.status;

import static java.util.Objects.requireNonNullElse;

import io.weir.protocol.job.AttemptReport.PartitionReport;
import io.weir.protocol.job.AttemptReport.SinkReport;
import io.weir.protocol.job.AttemptReport.TaskReport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures a region's output age and delay from its tasks' reports. Not thread-safe. */
final class OutputMeter {
  /** See the components of {@link JobStatus}. Null is unknown. */
  record Measurement(@Nullable Long ageMillis, @Nullable Long delayMillis) {}

  private record TaskKey(int vertexIndex, int taskIndex) {}

  private static final class TaskState {
    final Map<Integer, PartitionBacklog> backlogs = new HashMap<>();
    @Nullable Long publicationMillis;

    /** That of its oldest unread record or unpublished commit; null if it is unknown. */
    @Nullable Long waitMillis;
  }

  /** The sources and sinks of the current attempt. */
  private final Map<TaskKey, TaskState> tasks = new HashMap<>();

  /** The last publication of the earlier attempts, if this leader has seen it. */
  private @Nullable Long earlierPublicationMillis;

  private @Nullable Long stallStartMillis;

  /** Keeps only the time of the last publication. */
  void finishAttempt() {
    earlierPublicationMillis = findPublicationMillis();
    tasks.clear();
  }

  /** Forgets all, since the region may publish while this coordinator does not lead. */
  void clearHistory() {
    tasks.clear();
    earlierPublicationMillis = null;
    stallStartMillis = null;
  }

  /** Takes each report once. */
  void addReport(TaskReport report, long nowMillis) {
    SinkReport sink = report.sink();
    if (sink == null && report.partitions().isEmpty()) {
      return;
    }
    TaskState task =
        tasks.computeIfAbsent(
            new TaskKey(report.vertexIndex(), report.taskIndex()), _ -> new TaskState());
    task.waitMillis = sink == null ? 0 : sink.waitMillis();
    if (sink != null && sink.publicationAgeMillis() instanceof Long ageMillis) {
      task.publicationMillis = nowMillis - ageMillis;
    }
    for (PartitionReport partition : report.partitions()) {
      Long backlogMillis =
          task.backlogs
              .computeIfAbsent(partition.partition(), _ -> new PartitionBacklog())
              .addReport(
                  partition, requireNonNullElse(partition.lag(), report.sourceLag()), nowMillis);
      task.waitMillis = findLongerDuration(task.waitMillis, backlogMillis);
    }
  }

  /**
   * A stall is noticed only after a timeout. So the delay of a stalled region, and of one without a
   * known {@code commitAgeMillis}, counts from its last visible output.
   */
  Measurement measureOutput(boolean stalled, @Nullable Long commitAgeMillis, long nowMillis) {
    stallStartMillis = stalled ? requireNonNullElse(stallStartMillis, nowMillis) : null;
    Long publicationMillis = findPublicationMillis();
    Long ageMillis = publicationMillis == null ? null : Math.max(0, nowMillis - publicationMillis);
    Long delayMillis = commitAgeMillis == null ? ageMillis : commitAgeMillis;
    if (stallStartMillis != null) {
      // Another sink may still publish.
      delayMillis =
          findLongerDuration(
              findLongerDuration(delayMillis, ageMillis), nowMillis - stallStartMillis);
    }
    for (TaskState task : tasks.values()) {
      delayMillis = findLongerDuration(delayMillis, task.waitMillis);
    }
    return new Measurement(findLongerDuration(ageMillis, delayMillis), delayMillis);
  }

  /** Returns null if either is unknown, since that one may exceed any other. */
  static @Nullable Long findLongerDuration(@Nullable Long first, @Nullable Long second) {
    return first == null || second == null ? null : Math.max(first, second);
  }

  private @Nullable Long findPublicationMillis() {
    Long latestMillis = earlierPublicationMillis;
    for (TaskState task : tasks.values()) {
      if (task.publicationMillis instanceof Long millis
          && (latestMillis == null || millis > latestMillis)) {
        latestMillis = millis;
      }
    }
    return latestMillis;
  }
}
