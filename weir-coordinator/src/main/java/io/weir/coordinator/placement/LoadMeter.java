package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerLoad;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.AttemptReport.TaskReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the cumulative counters of an attempt into the {@link RegionLoad} of each window. */
final class LoadMeter {
  /** Exceeds the difference in age between the reports of two workers. */
  private static final int MIN_TRAILING_MILLIS = 2000;

  private record Sample(int threadCount, CpuTimes times, List<TaskReport> tasks) {}

  /** A task's report, and the earlier one with which it forms an interval. */
  private record Interval(TaskReport start, TaskReport end) {}

  private final WorkerTable workers;
  private final Deployment deployment;
  private final long windowMillis;
  private final Map<List<Integer>, Interval> intervalsByTask = new HashMap<>();
  private List<Sample> previousSamples = List.of();
  private long windowEndMillis = Long.MIN_VALUE;

  LoadMeter(WorkerTable workers, Deployment deployment, long windowMillis) {
    this.workers = workers;
    this.deployment = deployment;
    this.windowMillis = windowMillis;
  }

  /** Ends a window once it is due and every worker has reported again, or else returns null. */
  @Nullable RegionLoad measureWindow() {
    if (workers.getMillis() < windowEndMillis) {
      return null;
    }
    var samples = new ArrayList<Sample>();
    for (AttemptReport report : workers.listCurrentReports(deployment)) {
      int index = samples.size();
      WorkerTable.Worker worker = workers.getWorker(deployment.placement().workers().get(index));
      if (report == null || !report.running() || worker == null) {
        return null;
      }
      CpuTimes times = worker.getHeartbeat().cpuTimes();
      if (!previousSamples.isEmpty() && previousSamples.get(index).times().equals(times)) {
        return null;
      }
      samples.add(new Sample(worker.getHeartbeat().threadCount(), times, report.tasks()));
    }
    windowEndMillis = workers.getMillis() + windowMillis;
    List<Sample> starts = previousSamples;
    previousSamples = samples;
    List<TaskReport> reports = samples.stream().flatMap(each -> each.tasks().stream()).toList();
    Map<Integer, Long> minLogTimes = findMinLogTimes(reports);
    var loads = new ArrayList<RegionLoad.Worker>();
    for (Sample sample : samples) {
      List<RegionLoad.Task> tasks =
          sample.tasks().stream().map(task -> measureTask(task, minLogTimes)).toList();
      CpuTimes start = starts.isEmpty() ? sample.times() : starts.get(loads.size()).times();
      loads.add(
          new RegionLoad.Worker(
              sample.threadCount(), WorkerLoad.Usage.computeUsage(start, sample.times()), tasks));
    }
    return starts.isEmpty() ? null : new RegionLoad(loads);
  }

  /** Returns the lowest log time of each source, by vertex index. */
  static Map<Integer, Long> findMinLogTimes(List<TaskReport> tasks) {
    var times = new HashMap<Integer, Long>();
    for (TaskReport task : tasks) {
      task.partitions().forEach(each -> times.merge(task.vertexIndex(), each.logTime(), Math::min));
    }
    return times;
  }

  /** Returns false if {@code task} may be paused for the log time of another source. */
  static boolean trailsOtherSources(TaskReport task, Map<Integer, Long> minLogTimes) {
    var logTime = (double) findMinLogTimes(List.of(task)).getOrDefault(task.vertexIndex(), 0L);
    return minLogTimes.entrySet().stream()
        .filter(other -> other.getKey() != task.vertexIndex())
        .allMatch(other -> (double) other.getValue() - logTime > MIN_TRAILING_MILLIS);
  }

  /** A task whose report has not changed keeps its previous interval. */
  private RegionLoad.Task measureTask(TaskReport report, Map<Integer, Long> minLogTimes) {
    Interval interval =
        intervalsByTask.merge(
            List.of(report.vertexIndex(), report.taskIndex()),
            new Interval(report, report),
            (last, _) ->
                report.elapsedNanos() > last.end().elapsedNanos()
                    ? new Interval(last.end(), report)
                    : last);
    TaskReport start = interval.start();
    TaskReport end = interval.end();
    double elapsedNanos = (double) Math.max(1, end.elapsedNanos() - start.elapsedNanos());
    double elapsedSeconds = elapsedNanos / 1e9;
    double recordRate = (double) (end.recordsIn() - start.recordsIn()) / elapsedSeconds;
    // The lag of a source that a full buffer has paused is no lack of resources.
    boolean reads =
        deployment.plan().vertices().get(end.vertexIndex()).kind() == JobPlan.VertexKind.SOURCE
            && end.fullBuffer() == null;
    return new RegionLoad.Task(
        end.vertexIndex(),
        end.taskIndex(),
        Math.clamp((double) (end.busyNanos() - start.busyNanos()) / elapsedNanos, 0, 1),
        (double) (end.backpressuredNanos() - start.backpressuredNanos()) / elapsedNanos,
        recordRate,
        (double) (sumOutputBytes(end) - sumOutputBytes(start)) / elapsedSeconds,
        end.stateBytes(),
        reads
            ? new RegionLoad.Input(
                recordRate,
                end.readableLag(),
                (double) (end.readableLag() - start.readableLag()) / elapsedSeconds,
                trailsOtherSources(end, minLogTimes))
            : RegionLoad.Input.NONE);
  }

  private static long sumOutputBytes(TaskReport task) {
    return task.outputs().stream().mapToLong(AttemptReport.EdgeReport::byteCount).sum();
  }
}
