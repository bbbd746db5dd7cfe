package io.weir.http.status;

import io.weir.protocol.job.AttemptReport.EdgeReport;
import io.weir.protocol.job.AttemptReport.TaskReport;
import io.weir.protocol.job.SecretMask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Turns one task's cumulative counters into rates. Their time base is the task's own elapsed time,
 * so delayed reports do not distort them.
 */
final class TaskSampler {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Workers report once per second. */
  private static final long REPORT_TIMEOUT_MILLIS = 4000;

  private final int vertexIndex;
  private final int taskIndex;
  private final String worker;
  private final ArrayDeque<TaskReport> reports = new ArrayDeque<>(8);
  private long lastReportMillis;

  TaskSampler(int vertexIndex, int taskIndex, String worker) {
    this.vertexIndex = vertexIndex;
    this.taskIndex = taskIndex;
    this.worker = worker;
    reports.add(
        new TaskReport(
            vertexIndex,
            taskIndex,
            0,
            0,
            0,
            0,
            Long.MIN_VALUE,
            0,
            0,
            0,
            List.of(),
            List.of(),
            null));
  }

  /** Returns the preceding report, or null if {@code report} is not new. */
  @Nullable TaskReport addReport(TaskReport report, long nowMillis) {
    TaskReport previous = reports.getLast();
    if (report.elapsedNanos() <= previous.elapsedNanos()) {
      return null;
    }
    lastReportMillis = nowMillis;
    // The previous report always stays, as the start of the window.
    while (reports.size() > 1
        && report.elapsedNanos() - reports.getFirst().elapsedNanos() > WINDOW_NANOS) {
      reports.removeFirst();
    }
    reports.add(report);
    return previous;
  }

  TaskStatus createStatus(SecretMask mask, long nowMillis) {
    TaskReport first = reports.getFirst();
    TaskReport last = reports.getLast();
    boolean reporting = reports.size() > 1 && nowMillis - lastReportMillis < REPORT_TIMEOUT_MILLIS;
    double perNano = reporting ? 1.0 / (last.elapsedNanos() - first.elapsedNanos()) : 0;
    double perSecond = perNano * 1e9;
    double backpressuredRatio =
        roundRatio((last.backpressuredNanos() - first.backpressuredNanos()) * perNano);
    String stallCause = last.stallCause() == null ? last.fullBuffer() : last.stallCause();
    return new TaskStatus(
        vertexIndex,
        taskIndex,
        worker,
        reporting,
        last.stallCause() != null,
        stallCause == null ? null : mask.maskText(stallCause),
        last.recordsIn(),
        Math.rint((last.recordsIn() - first.recordsIn()) * perSecond * 10) / 10,
        roundRatio((last.busyNanos() - first.busyNanos()) * perNano),
        backpressuredRatio,
        last.watermark(),
        last.sourceLag(),
        last.stateBytes(),
        last.bufferedBytes(),
        last.outputs().stream().map(output -> createOutput(output, perSecond)).toList(),
        last.partitions());
  }

  private TaskStatus.Output createOutput(EdgeReport last, double perSecond) {
    long recordCount = last.recordCount();
    long byteCount = last.byteCount();
    for (EdgeReport first : reports.getFirst().outputs()) {
      if (first.edgeIndex() == last.edgeIndex()) {
        recordCount -= first.recordCount();
        byteCount -= first.byteCount();
      }
    }
    // A report shows one instant, at which a backpressured task may just have received credit.
    int blockingTaskIndex = -1;
    for (TaskReport report : reports) {
      for (EdgeReport output : report.outputs()) {
        if (output.edgeIndex() == last.edgeIndex() && output.blockingTaskIndex() >= 0) {
          blockingTaskIndex = output.blockingTaskIndex();
        }
      }
    }
    return new TaskStatus.Output(
        last.edgeIndex(),
        last.transports(),
        Math.rint(recordCount * perSecond * 10) / 10,
        Math.rint(byteCount * perSecond),
        last.usedCreditBytes(),
        last.creditBytes(),
        blockingTaskIndex,
        new JobStatus.Channel(
            taskIndex, last.fullestTaskIndex(), roundRatio(last.maxCreditRatio())));
  }

  private static double roundRatio(double ratio) {
    return Math.rint(Math.clamp(ratio, 0, 1) * 1000) / 1000;
  }
}
